package pace

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"strings"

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
	socket          socket // nil if the system says nothing about it
	source          netip.Prefix
	peer            scope
	dialled         bool // by the daemon, so the peer is no reverse proxy of its own
	forDistant      bool // the peer is a proxy that passes the present answer on to a reader who may be anywhere
	outward, inward window
	timing          timing
}

func newConnection(conn net.Conn) *connection {
	c := &connection{socket: socketOf(conn), source: crowd.Source(conn.RemoteAddr().String())}
	if peer := addressOf(conn.RemoteAddr()); peer != addressOf(conn.LocalAddr()) {
		c.peer = scopeOf(peer)
	}
	return c
}

// noteReader looks for the signs of a reverse proxy in a request from the provider's own machine or network.
func (c *connection) noteReader(r *http.Request) {
	if c.peer == public {
		return
	}
	// Unless it is told otherwise, nginx speaks HTTP/1.0 and adds no header.
	distant := !r.ProtoAtLeast(1, 1) || r.Header["Via"] != nil || r.Header["Forwarded"] != nil || r.Header["X-Real-Ip"] != nil
	hops := strings.Join(r.Header["X-Forwarded-For"], ",")
	if hops != "" {
		reader, _ := netip.ParseAddr(strings.TrimSpace(hops[strings.LastIndexByte(hops, ',')+1:]))
		c.source, distant = crowd.Source(netip.AddrPortFrom(reader, 0).String()), scopeOf(reader) == public
	}
	// Such a proxy may have taken a whole upload already, so pacing that at a guessed rate would only cost time.
	c.forDistant = distant && r.Method == http.MethodGet
}

func addressOf(end net.Addr) netip.Addr {
	tcp, _ := end.(*net.TCPAddr)
	return tcp.AddrPort().Addr().Unmap()
}

type connectionKey struct{}

// WithConnection is an http.Server.ConnContext, without which nothing is paced.
// It puts off the work until a request needs it, since the server accepts no other connection meanwhile.
func WithConnection(ctx context.Context, conn net.Conn) context.Context {
	var c *connection
	return context.WithValue(ctx, connectionKey{}, func() *connection {
		if c == nil {
			c = newConnection(conn)
		}
		return c
	})
}

// connectionOf returns a request's connection. It is nil without WithConnection.
func connectionOf(ctx context.Context) *connection {
	if get, ok := ctx.Value(connectionKey{}).(func() *connection); ok {
		return get()
	}
	return nil
}
