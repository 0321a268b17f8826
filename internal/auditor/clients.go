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

// braked slows clients down while the auditor closes an epoch.
func (n *node) braked(next http.Handler) http.Handler {
	return n.brake.Wrap(next, func(w http.ResponseWriter) { busy(w, "this auditor is closing an epoch; ask another") })
}
