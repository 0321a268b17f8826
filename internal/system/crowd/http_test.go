package crowd

import (
	"net"
	"testing"
)

// chatty always has the same request to read, and takes any answer.
type chatty struct{ net.Conn }

func (chatty) Read(p []byte) (int, error) {
	return copy(p, "GET /v1/epochs/1/proof?provider=0 HTTP/1.1\r\nHost: 192.0.2.1:7401\r\nUser-Agent: Go-http-client/1.1\r\n\r\n"), nil
}

func (chatty) Write(p []byte) (int, error) { return len(p), nil }

// BenchmarkWeighing is what ListenHTTP adds to a request.
func BenchmarkWeighing(b *testing.B) {
	conn, buf := &weighed{seated: seated{Conn: &watched{Conn: chatty{}}}, places: 1}, make([]byte, 4096)
	for b.Loop() {
		_, _ = conn.Read(buf)
		_, _ = conn.Write(buf)
	}
}
