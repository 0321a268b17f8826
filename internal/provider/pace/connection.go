package pace

import (
	"context"
	"net"
	"net/netip"

	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

// A socket is the system's side of a TCP connection.
type socket interface {
	sending() (_ sendState, known bool)
	// receiving is the other end's sending, as far as it shows here. It has nothing under way.
	receiving() (_ sendState, known bool)
	// offer limits what the other end may have under way. What was offered before stands.
	offer(bytes int)
}

// connection is what transfers keep about their connection, between requests too.
type connection struct {
	socket          socket
	source          netip.Prefix
	outward, inward window
	timing          timing
}

type connectionKey struct{}

// WithConnection is an http.Server.ConnContext, without which nothing is paced.
// It puts off the work until a transfer needs it, which a challenge never does.
func WithConnection(ctx context.Context, conn net.Conn) context.Context {
	var c *connection
	return context.WithValue(ctx, connectionKey{}, func() *connection {
		if c == nil {
			if s := socketOf(conn); s != nil {
				c = &connection{socket: s, source: crowd.Source(conn.RemoteAddr().String())}
			}
		}
		return c
	})
}

// connectionOf returns a request's connection. It is nil without
// WithConnection, or if the system says nothing about it.
func connectionOf(ctx context.Context) *connection {
	if get, ok := ctx.Value(connectionKey{}).(func() *connection); ok {
		return get()
	}
	return nil
}
