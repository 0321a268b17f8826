package relay

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/pace"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// An uplink is a home's line of 2 Mbit/s, in virtual time. An answer that is queued is sent, even if its reader has gone.
// The relays are modelled by their limit on each reader's requests.
type uplink struct {
	data []byte
	line *pace.Line // the daemon's

	mu     sync.Mutex
	free   time.Time          // when the queue will be empty
	relays map[string]*tenant // by address
}

func (u *uplink) queue(bytes int) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	takes := max(time.Until(u.free), 0) + time.Duration(bytes)*time.Second/250_000
	u.free = time.Now().Add(takes)
	return takes
}

func (u *uplink) answer(conn net.Conn, relay *tenant, reader netip.Prefix) {
	defer conn.Close()
	request, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil {
		return
	}
	ctx, hungUp := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, conn)
		hungUp()
	}()
	_, want, err := content.ParseRead(request.URL.Path[strings.Index(request.URL.Path, "/v1/"):], request.URL.RawQuery)
	_, item := content.InMemory(u.data)
	var body bytes.Buffer
	must(0, errors.Join(err, item.WriteSlice(&body, want)))
	write := func() {
		if wait.For(ctx, u.queue(body.Len()+300)) { // with its headers
			_, _ = fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s", body.Len(), &body)
		}
	}
	send := func() {
		_ = u.line.InTurn(request.WithContext(pace.WithConnection(ctx, connFrom{conn, reader.Addr()})), int(want.Length), write)
	}
	if relay == nil {
		send()
	} else {
		relay.inTurn(ctx, reader, send)
	}
}

type connFrom struct {
	net.Conn
	reader netip.Addr
}

func (c connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.reader.AsSlice()} }

func (u *uplink) fetcher(user byte) *fetch.Fetcher {
	return fetch.New(fetch.Config{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
		near, far := net.Pipe()
		go u.answer(far, u.relays[address], netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 51, 100, user}), 32))
		return near, nil
	}})
}

// A read tries a further way each second, and all ways share the home's uplink. So a queue multiplies the load.
func TestRestoresOfSmallFilesFailNoChallengeOfAThinProvider(t *testing.T) {
	hosts := []string{"203.0.113.1:7700", "203.0.113.2:7700", "203.0.113.3:7700"}
	missed := func(url string) int32 {
		var failures atomic.Int32
		bubble.Test(t, func(t *testing.T) {
			u, daemon := &uplink{data: randomBytes(4000), line: pace.NewLine(pace.Config{}), relays: map[string]*tenant{}}, fetch.Source{URL: url}
			defer u.line.Close()
			for _, host := range hosts {
				u.relays[host] = newTenant(nil)
			}
			var reading sync.WaitGroup
			defer reading.Wait()
			ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
			defer stop()
			for i := range byte(3 * 64) {
				reading.Go(func() {
					for user := u.fetcher(i % 3); ctx.Err() == nil; {
						_, _ = user.Read(ctx, io.Discard, daemon, content.ID(u.data), 4000, 0, 4000)
					}
				})
			}
			for wait.For(ctx, time.Second) {
				reading.Go(func() {
					if _, outcome, _ := u.fetcher(3).Challenge(t.Context(), daemon, content.ID(u.data), 4000, 0, 1024); outcome != mesh.Pass {
						failures.Add(1)
					}
				})
			}
		})
		return failures.Load()
	}
	if failures := missed("http://203.0.113.9:7500"); failures > 0 {
		t.Fatalf("at its own port it fails %d challenges", failures)
	}
	if failures := missed(relayed.Address{Key: daemonKey, Relays: hosts}.String()); failures > 0 {
		t.Errorf("through relays it fails %d challenges in 20 s", failures)
	}
}
