package farm

import (
	"net"

	"golang.org/x/sys/unix"
)

// saveAcknowledgements makes a listener offer a caller only once its request is
// there, and leave acknowledging that to the answer. A read is then five packets.
func saveAcknowledgements(listener *net.TCPListener) {
	if socket, err := listener.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { // without these, a read only takes more
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		})
	}
}
