//go:build linux || darwin

package rawtcp

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsent asks the system to queue at most so many unsent bytes for a socket. It may decline.
func LimitUnsent(socket syscall.RawConn, limit int) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit)
	})
}
