//go:build unix

package crowd

import (
	"net"
	"syscall"
	"testing"
)

func TestARoomLeavesDescriptorsForItsGuestsFiles(t *testing.T) {
	const descriptors = 200
	var was syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptors, Max: was.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was) //nolint:errcheck // the same limit was just in force
	room := NewRoom(2048)
	for range descriptors {
		conn, _ := net.Pipe()
		room.Admit(conn)
	}
	if room.size == 0 || 3*room.size >= descriptors {
		t.Errorf("%d guests share %d descriptors", room.size, descriptors)
	}
}
