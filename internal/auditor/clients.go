package auditor

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/link"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

// Limits on clients. There is no time limit on a response, since a catalog
// takes long to download; a slow reader only holds a few of MaxClients places.
const (
	maxHeaderBytes = 8 << 10
	headerTimeout  = 10 * time.Second
	idleTimeout    = 2 * time.Minute
	// closingRate is the requests a second that are served while an epoch is
	// being closed, for at most closingWindow after its cutoff.
	closingRate   = 1000
	closingWindow = 10 * time.Second
	// Clients are slowed, to no less than leastRate requests a second, while they make
	// the process late by more than one in toleranceShares of the link's tolerance.
	leastRate       = 500
	toleranceShares = 8
)

// meter counts bytes.
type meter struct{ received, sent atomic.Uint64 }

func (m *meter) total() Bytes { return Bytes{Received: m.received.Load(), Sent: m.sent.Load()} }

// meteredListener counts the bytes of the connections that it accepts.
type meteredListener struct {
	net.Listener
	meter *meter
}

func (l meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &meteredConn{conn, l.meter}, nil
}

type meteredConn struct {
	net.Conn
	meter *meter
}

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.meter.received.Add(uint64(n))
	return n, err
}

func (c *meteredConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.meter.sent.Add(uint64(n))
	return n, err
}

// CloseWrite lets net/http finish a refusal before it drops an unread body.
func (c *meteredConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// governed keeps clients from making the auditor so late that its reads do not count.
func (n *node) governed(start func(func(context.Context)), next http.Handler) http.Handler {
	governor := crowd.NewGovernor(leastRate)
	start(func(ctx context.Context) {
		governor.Run(ctx, func() time.Duration { return link.Tolerance(n.latest.Load().next) / toleranceShares })
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if governor.Pass(r.Context(), r.RemoteAddr) != nil {
			busy(w, "this auditor is overloaded; ask another")
			return
		}
		next.ServeHTTP(w, r)
	})
}

// brake slows clients down while the auditor closes an epoch. Go has no thread
// priorities, so a flood of cheap requests would otherwise put thousands of
// goroutines ahead of every vote.
type brake struct {
	turnstile *crowd.Turnstile
	on        atomic.Pointer[braking] // nil while the brake is off
}

// braking ends when the brake is let off.
type braking struct {
	context.Context
	release context.CancelFunc
}

func newBrake() *brake { return &brake{turnstile: crowd.NewTurnstile(closingRate, closingRate/10)} }

// set must be called from one goroutine only.
func (b *brake) set(on bool) {
	switch current := b.on.Load(); {
	case on && current == nil:
		ctx, release := context.WithCancel(context.Background())
		b.on.Store(&braking{ctx, release})
	case !on && current != nil:
		b.on.Store(nil)
		current.release()
	}
}

func (b *brake) wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if current := b.on.Load(); current != nil && !b.hold(current, r) {
			busy(w, "this auditor is closing an epoch; ask another")
			return
		}
		next.ServeHTTP(w, r)
	})
}

// hold waits for the request's turn or the brake's release, and reports false
// if the request has ended meanwhile.
func (b *brake) hold(current *braking, r *http.Request) bool {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(current, cancel)()
	return b.turnstile.Pass(ctx, r.RemoteAddr) == nil || r.Context().Err() == nil
}

// wait returns once the brake is off.
func (b *brake) wait(ctx context.Context) {
	if current := b.on.Load(); current != nil {
		select {
		case <-current.Done():
		case <-ctx.Done():
		}
	}
}
