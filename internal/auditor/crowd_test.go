package auditor

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// strangers is a listener each of whose connections comes from an address of its own.
type strangers struct {
	conns  chan net.Conn
	closed chan struct{}
	close  sync.Once
	count  int
}

type strangerConn struct {
	net.Conn
	from net.Addr
}

func (c strangerConn) RemoteAddr() net.Addr { return c.from }

func (s *strangers) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *strangers) Close() error   { s.close.Do(func() { close(s.closed) }); return nil }
func (s *strangers) Addr() net.Addr { return new(net.TCPAddr) }

// send opens a connection, and writes the start of a request to it.
func (s *strangers) send(t *testing.T, request string) net.Conn {
	near, far := net.Pipe()
	t.Cleanup(func() { _ = near.Close() })
	s.count++
	s.conns <- strangerConn{far, &net.TCPAddr{IP: net.IPv4(10, 0, byte(s.count>>8), byte(s.count))}}
	must(io.WriteString(near, request))
	return near
}

func TestFollowersOfVerdictsCutOffNoSlowTransfer(t *testing.T) {
	const places, steps, stepBytes = 64, 40, 32 << 10
	for name, path := range map[string]string{
		"daemons leave their connections idle": layout.Latest,
		"clients wait for the next verdict":    layout.Latest + "?after=1000000",
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				m := publishtest.New(t, catalogtest.New(t, 4, catalogtest.Providers(3), nil))
				m.Close(publishtest.Epoch{})
				routes := http.NewServeMux()
				routes.Handle("/", m.Handler())
				routes.HandleFunc("POST /up", func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
				routes.HandleFunc("GET /down", func(w http.ResponseWriter, _ *http.Request) {
					for range steps + 1 {
						_, _ = w.Write(make([]byte, stepBytes))
					}
				})
				l, n := &strangers{conns: make(chan net.Conn), closed: make(chan struct{})}, &node{log: slog.New(slog.DiscardHandler)}
				ctx, stop := context.WithCancel(t.Context())
				go n.server(l, places, routes)(ctx)
				defer time.Sleep(time.Minute) // for the server's timers
				defer stop()

				upload := l.send(t, fmt.Sprintf("POST /up HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n", steps*stepBytes))
				download := l.send(t, "GET /down HTTP/1.1\r\nHost: x\r\n\r\n")
				for step := range steps {
					for range 10 {
						go io.Copy(io.Discard, l.send(t, "GET /"+path+" HTTP/1.1\r\nHost: x\r\n\r\n")) //nolint:errcheck // most are closed
						synctest.Wait()
					}
					if _, err := upload.Write(make([]byte, stepBytes)); err != nil {
						t.Fatalf("the upload was cut off in step %d", step)
					}
					if _, err := io.CopyN(io.Discard, download, stepBytes); err != nil {
						t.Fatalf("the download was cut off in step %d", step)
					}
				}
				if status, err := bufio.NewReader(upload).ReadString('\n'); status != "HTTP/1.1 200 OK\r\n" {
					t.Errorf("the upload got %q: %v", status, err)
				}
			})
		})
	}
}
