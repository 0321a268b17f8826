package datagram

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestAServerThatIsBehindServesEachRequestOnce(t *testing.T) {
	const reads, tries = 7, 4 // which one look takes
	socket, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := newShelf()
	server := &Server{Store: func([]byte) Store { return s }, MaxWaiting: 8, Patience: time.Hour, AnswerTime: time.Hour}
	conn, err := net.Dial("udp", socket.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	cookie, _ := server.cookies.check(time.Now(), netip.MustParseAddr("127.0.0.1"), 0)
	ask := func(tag uint64) {
		_, _ = conn.Write((&request{tag: tag, cookie: cookie, room: wide, item: s.id}).append(nil))
	}
	for i := range uint64(reads * tries) {
		ask(i % reads)
	}
	ask(reads)
	runServer(t, server, socket)
	for tag := range uint64(reads + 1) {
		in := make([]byte, wide)
		n, err := conn.Read(in)
		if a, _ := parseAnswer(in[:n]); a.kind != kindPiece || a.tag != tag {
			t.Fatalf("answer %d was of kind %#x, to request %d: %v", tag, a.kind, a.tag, err)
		}
	}
}

func TestABacklogIsBoundedAndDropsWhatIsStale(t *testing.T) {
	var b backlog
	now := time.Now()
	for tag := range uint64(maxBacklog + 1) {
		b.push(admitted{request: request{tag: tag}, arrived: now.Add(time.Duration(tag))})
	}
	if a, ok := b.pop(now.Add(stalePercent*time.Second+maxBacklog-2), 100*time.Second); !ok || a.request.tag != maxBacklog-1 || !b.empty() {
		t.Errorf("request %d came next, and %d are left", a.request.tag, len(b.names))
	}
	if b.push(admitted{arrived: now}); b.empty() {
		t.Error("a request that had been dropped was taken for a repeat")
	}
}
