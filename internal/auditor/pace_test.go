package auditor

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A slowSender is a connection that brings so many bytes each second, until its deadline.
type slowSender struct {
	http.ResponseWriter
	rate     int
	deadline time.Time
}

func (s *slowSender) SetReadDeadline(at time.Time) error {
	s.deadline = at
	return nil
}

func (s *slowSender) Read(buf []byte) (int, error) {
	if time.Sleep(time.Second); time.Now().After(s.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return min(len(buf), s.rate), nil
}

func TestAnUploadOverASlowLineIsTakenAndADripIsNot(t *testing.T) {
	for rate, taken := range map[int]bool{8000: true, 4000: true, 3000: false, 1: false} {
		synctest.Test(t, func(t *testing.T) {
			sender := &slowSender{rate: rate}
			body := paced(sender, httptest.NewRequest(http.MethodPost, "/", sender))
			if _, err := io.CopyN(io.Discard, body, 1<<20); (err == nil) != taken {
				t.Errorf("at %d bytes a second: %v", rate, err)
			}
		})
	}
}

// oneCall is a listener with one connection.
type oneCall struct{ conns chan net.Conn }

func (l oneCall) Close() error   { return nil }
func (l oneCall) Addr() net.Addr { return &net.TCPAddr{} }

func (l oneCall) Accept() (net.Conn, error) {
	if conn, ok := <-l.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func TestAStalledBodyThatNobodyReadsIsCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer ours.Close()
		listener := oneCall{make(chan net.Conn, 1)}
		listener.conns <- theirs
		close(listener.conns)
		n := &node{log: slog.New(slog.DiscardHandler), fail: func(error) {}}
		var serving sync.WaitGroup
		serving.Go(func() { n.server(listener, 4, http.NotFoundHandler())(t.Context()) })
		t.Cleanup(serving.Wait) // its shutdown may sleep, and time stops with the test
		must(io.WriteString(ours, "POST /v1/jobs HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\n1"))
		must(0, ours.SetReadDeadline(time.Now().Add(time.Minute)))
		if answer, err := io.ReadAll(ours); err != nil || !bytes.Contains(answer, []byte("404")) {
			t.Errorf("after a minute: %q, %v", answer, err)
		}
	})
}
