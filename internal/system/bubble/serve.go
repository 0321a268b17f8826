package bubble

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"
)

// Serve runs a handler inside a bubble until the test ends, and returns a dialer that reaches it at any address.
func Serve(t *testing.T, handler http.HandlerFunc) (dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	l := pipes{make(chan net.Conn), make(chan struct{})}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Hour, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
	go func() { _ = server.Serve(l) }() // it ends when it is closed
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Hour) // for the answers that nobody waits for
	})
	return func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		select {
		case l.conns <- far:
			return near, nil
		case <-l.closed:
			return nil, net.ErrClosed
		}
	}
}

type pipes struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l pipes) Close() error   { close(l.closed); return nil }
func (l pipes) Addr() net.Addr { return new(net.TCPAddr) }
