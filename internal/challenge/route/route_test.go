package route

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const (
	siteChunks   = 10
	sitePatience = 5 * time.Second
	siteTick     = 4 * time.Millisecond // between reads
	siteReads    = 2500
	// dropped, in place of an answer, has the request arrive again after the lag.
	dropped = "dropped"
)

// site is one provider in virtual time, which only connections can reach, and a Router that asks it.
type site struct {
	*Router
	view audit.View
	id   mesh.ItemID
	item content.Item
	data []byte
	// conduct returns how long the answer for a chunk takes, and any to give in place of the proof.
	conduct func(chunk uint64) (lag time.Duration, instead string)
	mu      sync.Mutex // of conduct
}

func withSite(t *testing.T, test func(*testing.T, *site)) {
	s := &site{data: make([]byte, siteChunks*content.ChunkSize)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.data)
	s.id, s.item = content.InMemory(s.data)
	providers := catalogtest.Providers(1)
	providers[0].URL = "http://192.0.2.1"
	version := catalogtest.Found(t, meshtest.New(4), providers, []catalog.Item{{ID: s.id, Size: s.item.Size, Holders: []catalog.Holder{{}}}}).Version
	s.view = audit.View{Catalog: version, Charter: version.Charter()}
	bubble.Test(t, func(t *testing.T) {
		dial := func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go s.serve(t.Context(), far)
			return near, nil
		}
		s.Router = New(&Network{Fetch: fetch.Config{Dial: dial, Allow: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}}, slog.New(slog.DiscardHandler))
		t.Cleanup(func() { s.Close() })
		test(t, s)
	})
}

func (s *site) serve(ctx context.Context, conn net.Conn) {
	deadline := time.Now().Add(sitePatience)
	request, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil {
		return
	}
	_, want, _ := content.ParseRead(request.URL.Path, request.URL.RawQuery)
	lag, reply := time.Duration(0), dropped
	for reply == dropped {
		if !wait.For(ctx, lag) || time.Now().After(deadline) {
			return
		}
		s.mu.Lock()
		lag, reply = s.conduct(want.Offset / content.ChunkSize)
		s.mu.Unlock()
	}
	if reply == "" {
		var body bytes.Buffer
		_ = s.item.WriteSlice(&body, want)
		reply = fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", body.Len(), &body)
	}
	if wait.For(ctx, lag) {
		_, _ = conn.Write([]byte(reply))
	}
}

func (s *site) readOf(id int, kind audit.Kind) audit.Read {
	target := batch.Target{Item: s.id, Size: s.item.Size}.Around(uint64(id%siteChunks)*content.ChunkSize, 1)
	return audit.Read{ID: audit.ReadID(id), Kind: kind, View: &s.view, Target: target, Patience: sitePatience}
}

// expect makes n reads, 250 a second and of each chunk in turn, and checks the outcome of each.
func (s *site) expect(t *testing.T, kind audit.Kind, n int, want func(chunk int) mesh.Outcome) {
	t.Helper()
	for begun, ended := 0, 0; ended < n; begun++ {
		if begun < n {
			s.Begin(t.Context(), []audit.Read{s.readOf(begun, kind)})
		}
		s.Wait(t.Context(), siteTick, func(id audit.ReadID, got mesh.Outcome, data []byte, _ audit.Ways) {
			chunk := int(id) % siteChunks
			if ended++; got != want(chunk) || got == mesh.Pass && !bytes.Equal(data, s.data[chunk*content.ChunkSize:][:content.ChunkSize]) {
				t.Fatalf("read %d ended as %v with %d bytes, want %v", id, got, len(data), want(chunk))
			}
		})
	}
}

func all(outcome mesh.Outcome) func(int) mesh.Outcome {
	return func(int) mesh.Outcome { return outcome }
}

func TestAProviderPassesEveryReadThatItAnswersInTime(t *testing.T) {
	for _, lag := range []time.Duration{0, 1300 * time.Millisecond, 2 * time.Second, 3 * time.Second, 4 * time.Second, 4800 * time.Millisecond} {
		withSite(t, func(t *testing.T, s *site) {
			s.conduct = func(uint64) (time.Duration, string) { return lag, "" }
			s.expect(t, audit.Planned, siteReads, all(mesh.Pass))
		})
	}
}

func TestEveryReadThatAProviderIgnoresOverAConnectionFails(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		s.conduct = func(chunk uint64) (time.Duration, string) { return map[uint64]time.Duration{0: time.Hour}[chunk], "" }
		s.expect(t, audit.Planned, siteReads, func(chunk int) mesh.Outcome {
			return map[bool]mesh.Outcome{true: mesh.NoAnswer, false: mesh.Pass}[chunk == 0]
		})
	})
}

func TestNoStoreIsBadDataOnlyForAChallenge(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		s.conduct = func(uint64) (time.Duration, string) {
			return 0, "HTTP/1.1 503 Service Unavailable\r\n" + content.NoStoreHeader + ": 1\r\nContent-Length: 0\r\n\r\n"
		}
		s.expect(t, audit.Planned, 1, all(mesh.BadData))
		s.expect(t, audit.FollowUp, 1, all(mesh.NoAnswer))
		s.expect(t, audit.Recheck, 1, all(mesh.NoAnswer))
	})
}

func TestOnlyADaemonsOwnTextDeclinesACopy(t *testing.T) {
	for text, want := range map[string]bool{content.MissingText: true, "Not Found": false} {
		withSite(t, func(t *testing.T, s *site) {
			s.conduct = func(uint64) (time.Duration, string) {
				return 0, fmt.Sprintf("HTTP/1.1 404 Not Found\r\nContent-Length: %d\r\n\r\n%s\n", len(text)+1, text)
			}
			var outcome mesh.Outcome
			var ways audit.Ways
			s.Begin(t.Context(), []audit.Read{s.readOf(0, audit.Planned)})
			s.Wait(t.Context(), sitePatience, func(_ audit.ReadID, o mesh.Outcome, _ []byte, w audit.Ways) { outcome, ways = o, w })
			if outcome != mesh.NoAnswer || ways.Declined != want {
				t.Errorf("%q gave %v, %+v", text, outcome, ways)
			}
		})
	}
}

func TestAWorkersPanicReachesTheRunnerAndResetMendsTheRouter(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		s.conduct = func(uint64) (time.Duration, string) { return 0, "" }
		ctx, stop := context.WithCancel(t.Context())
		s.Begin(ctx, []audit.Read{{Kind: audit.Recheck, View: &s.view, Target: batch.Target{Provider: 5}, Patience: sitePatience}})
		for audit.Guard(func() {
			s.Wait(ctx, time.Millisecond, func(audit.ReadID, mesh.Outcome, []byte, audit.Ways) { t.Fatal("it was answered") })
		}) == nil {
		}
		stop()
		s.Reset()
		s.expect(t, audit.Planned, 1, all(mesh.Pass))
	})
}
