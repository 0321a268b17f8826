package peer

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestBothEndsWillAcknowledgeAPingWithItsAnswer(t *testing.T) {
	for end := range 2 {
		a, b := pair(t, func(cfg *Config) { cfg.Heartbeat = time.Hour })
		n := []node{a, b}[end]
		tcp := n.links()[0].sock.tcp
		if tcp == nil {
			t.Fatalf("end %d has an ordinary connection", end)
		}
		time.Sleep(300 * time.Millisecond) // an idle connection goes back to acknowledging at once
		n.Ping(1)
		eventually(t, "the peer answers", func() bool { return n.Answers(1, time.Hour, everyone) == 1 })
		raw, err := tcp.SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		eventually(t, "the next acknowledgement will wait", func() (waits bool) {
			_ = raw.Control(func(fd uintptr) {
				quick, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
				waits = err == nil && quick == 0
			})
			return waits
		})
	}
}
