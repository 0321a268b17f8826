package load

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sinceReceived returns how long ago the kernel last got bytes on one of a client's connections.
func sinceReceived(conn net.Conn) (since time.Duration, open bool) {
	counted, ok := conn.(interface{ NetConn() net.Conn })
	if !ok {
		return 0, false
	}
	socket, ok := counted.NetConn().(syscall.Conn)
	if !ok {
		return 0, false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails if the connection is closed
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				since, open = time.Duration(info.Last_data_recv)*time.Millisecond, true
			}
		})
	}
	return since, open
}
