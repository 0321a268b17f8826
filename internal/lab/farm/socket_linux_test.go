package farm

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestCallersThatAFullQueueTurnsAwayAreCounted(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := listener.SyscallConn()
	if err != nil || socket.Control(func(fd uintptr) { err = unix.Listen(int(fd), 1) }) != nil || err != nil {
		t.Fatal("cannot shorten the queue:", err)
	}
	before := droppedPackets(listener)
	for range 6 {
		if conn, err := net.DialTimeout("tcp", listener.Addr().String(), 200*time.Millisecond); err == nil {
			t.Cleanup(func() { conn.Close() })
		}
	}
	if after := droppedPackets(listener); before != 0 || after == 0 {
		t.Errorf("the count went from %d to %d", before, after)
	}
}
