//go:build !linux

package datagram

import (
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// Elsewhere the system picks an answer's address, and may send it in fragments.
// Where either loses it, the reader asks for pieces or turns to a connection.

func prepare(string, string, syscall.RawConn) error { return nil }

func replyControl([]byte) []byte { return nil }

func sendAtOnce(fd int, datagram []byte, to netip.AddrPort) {
	_ = unix.Sendto(fd, datagram, 0, systemAddress(to))
}

func receiveAtOnce(fd int, into []byte) (length int, ok bool) {
	n, err := unix.Read(fd, into)
	return n, err == nil
}
