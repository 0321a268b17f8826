package pace

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// The tests that need a whole daemon are in package pace_test, since package provider imports this one.

// FirstOffer is the window that an AskedSocket's sender starts with.
const FirstOffer = leastOffer * testSegment

// AskedSocket counts how often a connection is looked at, and keeps what it offers.
type AskedSocket struct {
	Looks  int
	Offers []int
}

func (s *AskedSocket) sending() (sendState, bool) { s.Looks++; return sendState{}, false }
func (s *AskedSocket) offer(bytes int)            { s.Offers = append(s.Offers, bytes) }
func (s *AskedSocket) receiving() (sendState, bool) {
	return sendState{segment: testSegment}, true
}

type overSocket struct {
	http.Handler
	socket socket
}

func (o overSocket) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, conn := httptest.NewRecorder(), &connection{socket: o.socket}
	o.ServeHTTP(answer, r.WithContext(context.WithValue(r.Context(), connectionKey{}, func() *connection { return conn })))
	return answer.Result(), nil
}

// Client returns a client whose requests reach a handler over the socket.
func (s *AskedSocket) Client(h http.Handler) *http.Client {
	return &http.Client{Transport: overSocket{h, s}}
}

// routedAnswer sends an answer's body through a router.
type routedAnswer struct {
	*httptest.ResponseRecorder
	socket *routedSocket
}

func (a routedAnswer) Write(p []byte) (int, error) { return a.socket.Write(p) }

// A Reader asks for a path from an address, or with none from a new one each time. Proxied has its requests come through a proxy that names it.
type Reader struct {
	From, Path string
	Proxied    bool
}

// ask has a handler answer on a new connection, and returns how long the whole answer took to arrive.
func (r *rush) ask(d http.Handler, reader Reader) time.Duration {
	began := time.Now()
	if reader.From == "" {
		reader.From = fmt.Sprintf("11.%d.%d.1", r.strangers.Add(1)/256%256, r.strangers.Load()%256)
	}
	s := r.router.dial(20 * time.Millisecond)
	conn := &connection{socket: s, peer: public, source: crowd.Source(reader.From + ":1")}
	ctx := context.WithValue(context.Background(), connectionKey{}, func() *connection { return conn })
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, reader.Path, nil)
	if reader.Proxied {
		conn = new(connection)
		request.Header.Set("X-Forwarded-For", fmt.Sprintf("10.0.0.%d, %s", began.UnixMicro()%251, reader.From))
	}
	d.ServeHTTP(routedAnswer{httptest.NewRecorder(), s}, request)
	for state, _ := s.sending(); state.underWay > 0; state, _ = s.sending() {
		time.Sleep(20 * time.Millisecond)
	}
	return time.Since(began)
}

// Flood has one reader keep 500 requests open for 30 s over 2 Mbit/s, while another asks once a second. It returns the longest
// wait in the router, and the other's slowest read. The daemon is made in virtual time, with a dialer that crosses the router.
func Flood(t *testing.T, daemon func(*testing.T, Dialer) http.Handler, flooder, other Reader) (queue, slowest time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
		defer stop()
		r := newRush(ctx, 2, time.Minute)
		d := daemon(t, r.router.handshake(20*time.Millisecond))
		for range 500 {
			r.readers.Go(func() {
				for ctx.Err() == nil {
					r.ask(d, flooder)
				}
			})
		}
		for wait.For(ctx, time.Second) {
			slowest = max(slowest, r.ask(d, other))
		}
		r.readers.Wait()
		r.router.mu.Lock() // the daemon still tests its line
		defer r.router.mu.Unlock()
		queue = r.router.longest
	})
	return queue, slowest
}
