package pace

import (
	"context"
	"errors"
	"net"
	"sync"
)

// Uploads keeps a sender from filling the queues before providers' downlinks. A daemon does that itself, unless
// a reverse proxy takes each upload whole before passing it on. It is safe for concurrent use.
type Uploads struct {
	lines sync.Map // an *Uplink for each public address
}

// Pace returns a connection to a provider whose writes keep to a window, as a daemon's answers do.
func (u *Uploads) Pace(conn net.Conn) net.Conn { return u.pace(conn, newConnection(conn)) }

func (u *Uploads) pace(conn net.Conn, known *connection) net.Conn {
	if known.peer != public {
		return conn
	}
	line, _ := u.lines.LoadOrStore(known.source, new(Uplink))
	open, closed := context.WithCancel(context.Background())
	return &uploadingConn{Conn: conn, out: download{ctx: open, uplink: line.(*Uplink), w: conn, conn: known}, closed: closed}
}

type uploadingConn struct {
	net.Conn
	out    download
	closed context.CancelFunc
}

// Write waits for a stalled provider until the connection is closed, since the sender has its own limit for that.
func (c *uploadingConn) Write(p []byte) (sent int, err error) {
	for err = errStalled; errors.Is(err, errStalled); {
		var n int
		n, err = c.out.Write(p[sent:])
		sent += n
	}
	if err != nil && c.out.ctx.Err() != nil {
		err = net.ErrClosed
	}
	return sent, err
}

func (c *uploadingConn) Close() error {
	c.closed()
	return c.Conn.Close()
}
