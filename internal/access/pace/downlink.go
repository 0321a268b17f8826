package pace

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

// leastOffer is the window, in segments, that a sender always has. With
// fewer, the system would hold back its acknowledgements.
const leastOffer = spareSegments + 1

// Downlink keeps the queue before the provider's downlink short, since a challenge waits
// there twice. It offers each sender the window that a download would allow itself.
type Downlink struct {
	queue routerQueue
	limit *crowd.Turnstile // the operator's, or nil
	valve *valve
}

// Receive returns a request's body, paced.
func (d *Downlink) Receive(ctx context.Context, body io.Reader) io.Reader {
	return d.pace(ctx, connectionOf(ctx), body)
}

// pace returns a paced reader of what comes in on conn. That may be nil.
func (d *Downlink) pace(ctx context.Context, conn *connection, in io.Reader) io.Reader {
	if conn != nil && conn.socket != nil {
		in = &pacedBody{body: in, downlink: d, conn: conn}
	}
	if d.valve.governs(conn) {
		in = &limitedBody{ctx, in, d.valve.pass}
	}
	if d.limit != nil {
		in = &limitedBody{ctx, in, d.limit.PassN}
	}
	return in
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dialer returns a fetch.Config.Dial whose connections are paced as uploads are. A nil dial stands for the system's.
func (d *Downlink) Dialer(dial dialFunc) dialFunc {
	if dial == nil {
		dial = func(ctx context.Context, _, address string) (net.Conn, error) {
			target, err := netip.ParseAddrPort(address)
			if err != nil {
				return nil, err
			}
			return fetch.Connect(ctx, target)
		}
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		known := newConnection(conn)
		known.dialled = true
		open, closed := context.WithCancel(context.Background())
		return &pacedConn{Conn: conn, in: d.pace(open, known, conn), closed: closed}, nil
	}
}

// pacedConn is a connection to another provider.
type pacedConn struct {
	net.Conn
	in     io.Reader
	closed context.CancelFunc
}

func (c *pacedConn) Read(p []byte) (int, error) { return c.in.Read(p) }

// Close resets the connection, as package fetch does with its own.
func (c *pacedConn) Close() error {
	c.closed()
	if tcp, ok := c.Conn.(fetch.Socket); ok {
		_ = tcp.SetLinger(0) // it only frees the port sooner
	}
	return c.Conn.Close()
}

type limitedBody struct {
	ctx   context.Context
	body  io.Reader
	await func(ctx context.Context, source any, bytes int) error
}

func (b *limitedBody) Read(p []byte) (int, error) {
	n, err := b.body.Read(p[:min(len(p), Piece)])
	return n, cmp.Or(err, b.await(b.ctx, b, n))
}

type pacedBody struct {
	body     io.Reader
	downlink *Downlink
	conn     *connection
	offered  time.Time
}

func (b *pacedBody) Read(p []byte) (int, error) {
	if now := time.Now(); now.Sub(b.offered) >= pollEvery {
		b.offered = now
		if state, known := b.conn.socket.receiving(); known {
			b.conn.socket.offer(max(b.downlink.queue.room(now, &b.conn.inward, state), leastOffer*state.segment))
		}
	}
	return b.body.Read(p)
}
