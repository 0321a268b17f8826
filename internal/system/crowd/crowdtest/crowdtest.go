// Package crowdtest checks that an HTTP server tells its Room which connections are idle.
package crowdtest

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
)

// IdlersGoFirst fails if a request that is under way loses its place to connections that are then left idle.
func IdlersGoFirst(t *testing.T, address string, places int) {
	t.Helper()
	begin := func() net.Conn {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = io.WriteString(conn, "GET /healthz HTTP/1.1\r\n") // finish reports a broken connection
		return conn
	}
	finish := func(conn net.Conn) error {
		_, _ = io.WriteString(conn, "Host: "+address+"\r\n\r\n") // so does the read
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}
	slow := begin()
	for range places + 8 {
		if err := finish(begin()); err != nil {
			t.Fatal(err)
		}
	}
	if err := finish(slow); err != nil {
		t.Errorf("the request that was under way was cut off: %v", err)
	}
}
