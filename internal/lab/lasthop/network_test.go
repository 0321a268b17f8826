package lasthop

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const oneWay = 100 * time.Millisecond

// A network has one server at every address. Opening a connection takes a round trip.
type network struct {
	accepted chan net.Conn
	closed   chan struct{}
	// What the server has been given and has sent.
	connections, sent atomic.Int64
}

func newNetwork(t *testing.T, handler http.Handler) *network {
	n := &network{accepted: make(chan net.Conn), closed: make(chan struct{})}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
	go func() { _ = server.Serve(n) }() // it ends when it is closed
	t.Cleanup(func() { _ = server.Close() })
	return n
}

func (n *network) Accept() (net.Conn, error) {
	select {
	case conn := <-n.accepted:
		return conn, nil
	case <-n.closed:
		return nil, net.ErrClosed
	}
}

func (n *network) Close() error   { close(n.closed); return nil }
func (n *network) Addr() net.Addr { return new(net.TCPAddr) }

func (n *network) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	if !wait.For(ctx, 2*oneWay) {
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	select {
	case n.accepted <- &delayed{Conn: far, sent: &n.sent}:
		n.connections.Add(1)
		return &delayed{Conn: near, sent: new(atomic.Int64)}, nil
	case <-n.closed:
		return nil, net.ErrClosed
	}
}

// delayed delivers each write after oneWay, in order.
type delayed struct {
	net.Conn
	sent *atomic.Int64

	mu   sync.Mutex
	last chan struct{} // closed when the last write has been delivered
}

func (d *delayed) Write(p []byte) (int, error) {
	d.sent.Add(int64(len(p)))
	d.mu.Lock()
	defer d.mu.Unlock()
	data, before, done := bytes.Clone(p), d.last, make(chan struct{})
	d.last = done
	time.AfterFunc(oneWay, func() {
		defer close(done)
		if before != nil {
			<-before
		}
		_, _ = d.Conn.Write(data) // the other end may have gone
	})
	return len(p), nil
}
