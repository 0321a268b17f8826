package auditor

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// waitingRoom serves clients as an auditor does, and holds every request as if
// for the next verdict.
type waitingRoom struct {
	t             *testing.T
	addr          string
	arrived, held atomic.Int64
}

func newWaitingRoom(t *testing.T) *waitingRoom {
	listener := must(listenTCP(t.Context(), "127.0.0.1:0"))
	room := &waitingRoom{t: t, addr: listener.Addr().String()}
	n := &node{log: slog.New(slog.DiscardHandler)}
	serve := n.server(listener, DefaultMaxClients, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		room.held.Add(1)
		defer room.held.Add(-1)
		room.arrived.Add(1)
		<-r.Context().Done()
		runtime.KeepAlive(query)
	}))
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { serve(ctx) })
	t.Cleanup(func() { stop(); serving.Wait() })
	return room
}

// ask makes so many requests, each on a connection of its own.
func (w *waitingRoom) ask(count int, request string) {
	for range count {
		conn, want := must(net.Dial("tcp", w.addr)), w.arrived.Load()+1
		w.t.Cleanup(func() { _ = conn.Close() })
		must(io.WriteString(conn, request))
		for deadline := time.Now().Add(time.Minute); w.arrived.Load() < want; runtime.Gosched() {
			if time.Now().After(deadline) {
				w.t.Fatalf("request %d was not taken", want)
			}
		}
	}
}

func liveBytes() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc + m.StackInuse)
}

const waitRequest = "GET /v1/latest?after=9 HTTP/1.1\r\nHost: x\r\n"

func TestHeldRequestsTakeBoundedMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	var lines, fields strings.Builder
	for i := range 1200 {
		fmt.Fprintf(&lines, "%x:\r\n", i)
		fmt.Fprintf(&fields, "%x&", i)
	}
	for name, request := range map[string]string{
		"plain":          waitRequest + "\r\n",
		"a long header":  waitRequest + "X: " + strings.Repeat("x", 7000) + "\r\n\r\n",
		"many headers":   waitRequest + lines.String() + "\r\n",
		"many fields":    "GET /?" + fields.String() + " HTTP/1.1\r\nHost: x\r\n\r\n",
		"an unsent body": waitRequest + "Content-Length: 1\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			room, before := newWaitingRoom(t), liveBytes()
			room.ask(4000, request)
			grown := liveBytes() - before
			t.Logf("%d requests are held, in %d MB", room.held.Load(), grown/1e6)
			if grown > 40e6 { // with this test's own ends of the connections
				t.Error("that is too much")
			}
		})
	}
}

// Two thousand clients of four auditors are 500 each, with a second connection for proofs.
func TestAThousandOrdinaryRequestsAreAllHeld(t *testing.T) {
	room := newWaitingRoom(t)
	room.ask(1000, waitRequest+strings.Repeat("Accept-Something: "+strings.Repeat("x", 60)+"\r\n", 20)+"\r\n")
	if liveBytes(); room.held.Load() != 1000 {
		t.Errorf("only %d are", room.held.Load())
	}
}
