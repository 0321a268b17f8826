package datagram

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The chunks of a twoDisks.
const (
	hangsAtOnce = iota // even when asked not to wait
	hangsLater
	isSound // though not in memory
)

// twoDisks is a Store with some chunks on a disk that hangs until back is closed.
type twoDisks struct{ back <-chan struct{} }

func (d twoDisks) AppendChunkProof(dst []byte, _ mesh.ItemID, chunk uint64) ([]byte, error) {
	if chunk == hangsAtOnce {
		<-d.back
	}
	return dst, content.ErrWouldBlock
}

func (d twoDisks) AwaitChunkProof(ctx context.Context, dst []byte, _ mesh.ItemID, chunk uint64) ([]byte, error) {
	if chunk != isSound {
		<-ctx.Done()
	}
	return append(dst, "proof"...), nil
}

func TestRequestsForAHungDiskKeepOutNoOthers(t *testing.T) {
	socket, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &Server{Store: func([]byte) Store { return twoDisks{t.Context().Done()} }, MaxWaiting: 8, Patience: time.Hour}
	runServer(t, server, socket)
	conn, err := net.Dial("udp", socket.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	var req request
	ask := func(chunk uint64) {
		req.tag, req.chunk = req.tag+1, chunk
		_, _ = conn.Write(req.append(nil))
	}
	expect := func(kind byte) {
		t.Helper()
		in := make([]byte, wide)
		n, err := conn.Read(in)
		a, _ := parseAnswer(in[:n])
		if req.cookie = a.cookie; a.kind != kind || a.tag != req.tag {
			t.Fatalf("request %d got kind %#x for request %d: %v", req.tag, a.kind, a.tag, err)
		}
	}
	ask(isSound)
	expect(kindCookie)
	ask(hangsAtOnce)
	ask(isSound)
	expect(kindPiece)
	for range 2 * server.MaxWaiting {
		ask(hangsLater)
	}
	ask(isSound)
	expect(kindPiece)
}

// runServer serves until the test ends.
func runServer(t testing.TB, server *Server, socket *net.UDPConn) {
	done := make(chan error, 1)
	go func() { done <- server.Serve(t.Context(), socket) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
}
