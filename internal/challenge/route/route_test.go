package route

import (
	"bytes"
	"context"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// host is one provider of one item, on both paths. Each switch may be thrown at any time.
type host struct {
	id   mesh.ItemID
	item content.Item
	data []byte

	blocked, refusing, missing, stuck atomic.Bool // datagrams are lost; connections are refused; the store's answers to datagrams
	wiped                             atomic.Bool
	delay                             atomic.Int64
	packets, requests, connections    atomic.Int32
}

func (h *host) AppendChunkProof(dst []byte, _ mesh.ItemID, chunk uint64) ([]byte, error) {
	switch {
	case h.stuck.Load():
		return dst, content.ErrWouldBlock
	case h.wiped.Load():
		return dst, content.ErrNoStore
	case h.missing.Load():
		return dst, fs.ErrNotExist
	}
	return h.item.AppendChunkProof(dst, chunk)
}

func (h *host) AwaitChunkProof(ctx context.Context, dst []byte, _ mesh.ItemID, _ uint64) ([]byte, error) {
	<-ctx.Done()
	return dst, ctx.Err()
}

func (h *host) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if h.requests.Add(1); h.refusing.Load() {
		panic(http.ErrAbortHandler)
	}
	if h.wiped.Load() {
		w.Header().Set(content.NoStoreHeader, "1")
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	time.Sleep(time.Duration(h.delay.Load()))
	_, want, _ := content.ParseRead(r.URL.Path, r.URL.RawQuery)
	_ = h.item.WriteSlice(w, want)
}

// rig is a Router and its one provider.
type rig struct {
	*Router
	*host
	t        *testing.T
	view     audit.View
	patience time.Duration
}

func newRig(t *testing.T, secure bool, edit func(config *fetch.Config, url *string)) *rig {
	h := &host{data: make([]byte, 1<<20)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(h.data)
	h.id, h.item = content.InMemory(h.data)
	var server *httptest.Server
	var socket *net.UDPConn
	for socket == nil { // until a port is free for both
		server = httptest.NewUnstartedServer(h)
		t.Cleanup(server.Close)
		socket, _ = datagram.Listen(t.Context(), server.Listener.Addr().String())
	}
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			h.connections.Add(1)
		}
	}
	config := fetch.Config{Allow: fetch.Loopback}
	if secure {
		server.StartTLS()
		config.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	} else {
		server.Start()
	}
	datagrams := &datagram.Server{
		Store: func([]byte) datagram.Store { return h }, MaxWaiting: 8, Patience: time.Hour,
		Lose: func(datagram.Store, int) bool { h.packets.Add(1); return h.blocked.Load() },
	}
	go func() { _ = datagrams.Serve(t.Context(), socket) }()

	providers := catalogtest.Providers(1)
	if providers[0].URL = server.URL; edit != nil {
		edit(&config, &providers[0].URL)
	}
	version := found(t, 4, 3, providers, []catalog.Item{{ID: h.id, Size: h.item.Size, Holders: []catalog.Holder{{}}}})
	router := New(Config{Network: &Network{Fetch: config}, Schedule: every(time.Hour), Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(router.Close)
	router.suspicion.schedule = every(time.Second) // a rate that calls for cheap paths
	router.Open(0, must(challenge.NewPlan(version, 1)), noneFailed)
	return &rig{router, h, t, audit.View{Catalog: version, Charter: version.Charter()}, time.Minute}
}

// fixed is a source of randomness that makes every challenge a sample, or none.
type fixed uint64

func (f fixed) Uint64() uint64 { return uint64(f) }

const (
	sampling fixed = 1 << 32
	thrifty  fixed = 1<<63 + 1<<32
)

func (r *rig) expect(kind audit.Kind, luck fixed, want mesh.Outcome) {
	r.t.Helper()
	r.suspicion.random = rand.New(luck)
	target := batch.Target{Item: r.id, Size: r.item.Size}.Around(700<<10, 1)
	r.Begin(r.t.Context(), []audit.Read{{ID: 7, Kind: kind, View: &r.view, Target: target, Patience: r.patience}})
	for answers := 0; answers == 0; {
		r.Wait(r.t.Context(), time.Millisecond, func(id audit.ReadID, got mesh.Outcome, data []byte) {
			if answers++; answers > 1 || id != 7 || got != want || got == mesh.Pass && !bytes.Equal(data, r.data[700<<10:][:1<<10]) {
				r.t.Errorf("answer %d was %v with %d bytes, want %v", answers, got, len(data), want)
			}
		})
	}
}

func (r *rig) challenge(want mesh.Outcome) {
	r.t.Helper()
	r.expect(audit.Planned, thrifty, want)
}

func (r *rig) made(requests int32) {
	r.t.Helper()
	if got := r.requests.Load(); got != requests {
		r.t.Errorf("%d requests came over connections, want %d", got, requests)
	}
}

func TestSamplesRechecksAndSuspectsThatFailTakeTheOrdinaryPath(t *testing.T) {
	r := newRig(t, false, nil)
	r.refusing.Store(true)
	r.challenge(mesh.Pass)
	r.expect(audit.Recheck, thrifty, mesh.NoAnswer)
	if r.Suspects().Len() != 0 {
		t.Error("a provider was reported without a sample")
	}
	if r.expect(audit.Planned, sampling, mesh.NoAnswer); r.Suspects().Len() != 1 {
		t.Error("a failed sample was not reported")
	}
	failed := []verdict.ProviderRow{{Standing: verdict.FailedRate}}
	r.Learn(failed)
	r.expect(audit.FollowUp, sampling, mesh.Pass) // failing alone is no ground for suspicion
	for range enoughReports {
		report := new(batch.Batch)
		report.Epoch, report.Suspects = 1, batch.NewSet([]int{0})
		r.Hear(report)
	}
	r.Open(1, r.suspicion.plan, noneFailed)
	r.Learn(failed)
	r.Open(0, must(challenge.NewPlan(r.view.Catalog, 9)), noneFailed)
	r.Learn(failed)
	r.challenge(mesh.NoAnswer)
	r.Learn([]verdict.ProviderRow{{Standing: verdict.Passing}})
	r.challenge(mesh.Pass)
	r.made(3)
}

func TestADaemonsOwnRefusalOrSilenceGetsNoSecondChance(t *testing.T) {
	r := newRig(t, false, nil)
	r.challenge(mesh.Pass)
	r.missing.Store(true)
	r.challenge(mesh.BadData)
	r.stuck.Store(true)
	r.patience = 3 * time.Second
	r.challenge(mesh.NoAnswer)
	r.made(0)
}

func TestBlockedDatagramsCostNoStanding(t *testing.T) {
	r := newRig(t, false, nil)
	r.blocked.Store(true)
	r.patience = 3 * time.Second
	r.challenge(mesh.Pass)
	sent := r.Stats().Datagram
	if r.challenge(mesh.Pass); r.Stats().Datagram != sent {
		t.Error("datagrams were tried again at once")
	}
	r.made(2)
}

func TestAFirstTryOfDatagramsTakesNoneOfASlowProvidersTime(t *testing.T) {
	r := newRig(t, false, nil)
	r.blocked.Store(true)
	r.patience = 4 * time.Second
	r.delay.Store(int64(r.patience*3/4 + time.Millisecond))
	r.challenge(mesh.Pass)
}

func TestARefusalByDatagramIsNotBelievedOfAStrangerOrOverHTTPS(t *testing.T) {
	for _, secure := range []bool{false, true} {
		r := newRig(t, secure, nil)
		if secure {
			r.challenge(mesh.Pass)
		}
		r.missing.Store(true)
		r.challenge(mesh.Pass)
		r.made(1)
		sent := r.Stats().Datagram
		if r.challenge(mesh.Pass); r.Stats().Datagram != sent {
			t.Error("the next read was made on both paths too")
		}
	}
}

func TestDatagramsFollowNamesAndObeyTheGuard(t *testing.T) {
	for _, named := range []bool{false, true} {
		for _, allowed := range []bool{false, true} {
			r := newRig(t, false, func(config *fetch.Config, url *string) {
				if !allowed {
					config.Allow = nil
				}
				if named {
					*url = strings.Replace(*url, "127.0.0.1", "provider.invalid", 1)
					config.Resolve = func(context.Context, string) ([]netip.Addr, error) {
						return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
					}
				}
			})
			r.challenge(map[bool]mesh.Outcome{false: mesh.NoAnswer, true: mesh.Pass}[allowed])
			if r.made(0); (r.packets.Load() > 0) != allowed {
				t.Errorf("named %v, allowed %v: %d datagrams", named, allowed, r.packets.Load())
			}
		}
	}
}

func TestDaemonsAreGreetedBeforeTheFirstEpoch(t *testing.T) {
	r := newRig(t, false, nil)
	r.config.Schedule = mesh.NewSchedule(time.Now().Add(4*time.Minute), 10*time.Minute)
	r.config.View = func(mesh.Epoch, uint64) (audit.View, error) { return r.view, nil }
	r.greet(t.Context(), time.Now().Add(-time.Minute+time.Second))
	for !r.expects(&r.daemons[0]) {
		r.Wait(t.Context(), time.Millisecond, nil)
	}
	before := r.packets.Load()
	if r.challenge(mesh.Pass); r.packets.Load() != before+2 {
		t.Errorf("the first challenge took %d packets", r.packets.Load()-before)
	}
}

func TestNoStoreIsBadDataOnlyForAChallenge(t *testing.T) {
	r := newRig(t, false, nil)
	r.challenge(mesh.Pass)
	r.wiped.Store(true)
	r.challenge(mesh.BadData)
	r.expect(audit.FollowUp, thrifty, mesh.NoAnswer)
	r.made(0)
	r.expect(audit.Planned, sampling, mesh.BadData)
	r.expect(audit.Recheck, thrifty, mesh.NoAnswer)
	r.made(2)
}
