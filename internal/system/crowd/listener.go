package crowd

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"
)

// Listen returns a listener whose open connections share a Room of limit places.
// An HTTP server on it must have this package's ConnState.
func Listen(l net.Listener, limit int) net.Listener { return listener{l, NewRoom(limit)} }

type listener struct {
	net.Listener
	room *Room
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &seated{conn, l.room.Admit(conn)}, nil
}

type seated struct {
	net.Conn
	guest *Guest
}

// ConnState is an http.Server's, and tells the Room which connections are between requests.
// It ignores those that no listener of this package accepted.
func ConnState(conn net.Conn, state http.ConnState) {
	if s, ok := conn.(interface{ setIdle(bool) }); ok {
		s.setIdle(state == http.StateIdle)
	}
}

func (s *seated) setIdle(idle bool) { s.guest.SetIdle(idle) }

func (s *seated) Close() error {
	s.guest.Leave()
	return s.Conn.Close()
}

// CloseWrite lets net/http finish a refusal before it drops an unread body.
func (s *seated) CloseWrite() error { return closeWrite(s.Conn) }

// SyscallConn lets a server ask the system about the connection.
func (s *seated) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := s.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func closeWrite(conn net.Conn) error {
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// Watch wraps conn so that closing it, as a Room may, ends the returned context.
func Watch(ctx context.Context, conn net.Conn) (context.Context, net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	return ctx, &watched{conn, cancel}
}

type watched struct {
	net.Conn
	cancel context.CancelFunc
}

func (w *watched) Close() error {
	defer w.cancel()
	return w.Conn.Close()
}

func (w *watched) CloseWrite() error { return closeWrite(w.Conn) }
