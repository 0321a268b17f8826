package farm

import (
	"errors"
	"net"
	"syscall"
	"unsafe"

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

// mostSockets bounds those that listen on one port.
const mostSockets = 32

// sharePort lets several sockets listen on one port. The kernel spreads callers over them.
func sharePort(_, _ string, socket syscall.RawConn) error {
	var refused error
	err := socket.Control(func(fd uintptr) { refused = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	return errors.Join(err, refused)
}

// droppedPackets returns how many packets the kernel has dropped at a listener, or 0 if it does not say.
func droppedPackets(listener *net.TCPListener) int {
	var counts [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(counts))
	if socket, err := listener.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&counts)), uintptr(unsafe.Pointer(&size)), 0)
		})
	}
	return int(counts[unix.SK_MEMINFO_DROPS])
}
