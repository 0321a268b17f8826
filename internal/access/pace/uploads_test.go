package pace

import (
	"context"
	"net"
	"testing"
	"time"
)

type routedConn struct {
	net.Conn
	socket *routedSocket
}

func (c routedConn) Write(p []byte) (int, error) { return c.socket.Write(p) }
func (c routedConn) Close() error                { return nil }

func TestASenderKeepsTheQueueBeforeAProxyShort(t *testing.T) {
	r, used := withRush(t, 2, time.Hour, 30*time.Second, func(r *rush) {
		var uploads Uploads
		for range 8 {
			s := r.router.dial(50 * time.Millisecond)
			conn := uploads.pace(routedConn{socket: s}, &connection{socket: s, peer: public})
			context.AfterFunc(r.ctx, func() { conn.Close() })
			r.readers.Go(func() { n, _ := conn.Write(make([]byte, 4<<20)); r.count(n) })
		}
	})
	if r.router.longest > time.Second || used < 0.8 {
		t.Errorf("a wait of %v, and %.2f of the link used", r.router.longest, used)
	}
}
