package peer

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/rawtcp"
)

// Listen opens a TCP listener whose connections suit the two lanes.
func Listen(ctx context.Context, addr string) (net.Listener, error) {
	return (&net.ListenConfig{Control: limitUnsent, KeepAlive: -1}).Listen(ctx, "tcp", addr)
}

// Dialer returns a DialFunc whose TCP connections suit the two lanes. The
// archive writes the roster, so it reaches only public addresses and allow.
func Dialer(allow []netip.Prefix) DialFunc {
	dialer := &net.Dialer{KeepAlive: -1, Control: func(network, address string, c syscall.RawConn) error {
		if target, err := netip.ParseAddrPort(address); err != nil || !fetch.Permitted(target.Addr(), allow) {
			return fetch.ErrForbidden
		}
		return limitUnsent(network, address, c)
	}}
	return func(ctx context.Context, _ mesh.AuditorID, addr string) (net.Conn, error) {
		host, port, err := net.SplitHostPort(addr)
		if err != nil {
			return nil, err
		}
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(fetch.Absolute(host), port))
	}
}

// limitUnsent is an optimisation: a kernel without the option only makes
// urgent messages wait longer, so its error is dropped.
func limitUnsent(_, _ string, c syscall.RawConn) error {
	return rawtcp.LimitUnsent(c, unsentLimit)
}

var errLongHandshake = errors.New("handshake is too long")

// socket is the connection under TLS. It counts bytes and notes signs of life.
type socket struct {
	net.Conn
	tcp     *rawtcp.Conn // beneath Conn, or nil if that is not the system's TCP
	network *Network
	heard   atomic.Bool
	// trusted is set when the handshake ends; until then, unproven counts what
	// was read. Only the reading goroutine touches them.
	trusted  bool
	unproven int
}

func (n *Network) newSocket(conn net.Conn) *socket {
	s := &socket{Conn: rawtcp.Wrap(conn), network: n}
	s.tcp, _ = s.Conn.(*rawtcp.Conn)
	return s
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.trusted && s.unproven > handshakeBytes {
		return 0, errLongHandshake
	}
	n, err := s.Conn.Read(p)
	if n > 0 {
		s.heard.Store(true)
		s.unproven += n
		s.network.got.Add(uint64(n))
	}
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	s.network.sent.Add(uint64(n))
	return n, err
}
