package pace

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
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

// Flood has a handler answer 500 requests over 2 Mbit/s, and returns the longest wait in the router.
func Flood(t *testing.T, d http.Handler, path string) time.Duration {
	r, _ := withRush(t, 2, time.Minute, time.Minute, func(r *rush) {
		for range 500 {
			s := &routedSocket{router: r.router, state: sendState{segment: testSegment}}
			conn := &connection{socket: s}
			ctx := context.WithValue(r.ctx, connectionKey{}, func() *connection { return conn })
			d.ServeHTTP(routedAnswer{httptest.NewRecorder(), s}, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
		}
	})
	return r.router.longest
}
