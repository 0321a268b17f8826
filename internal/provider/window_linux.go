package provider

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sendStateOf asks the system about a TCP connection.
func sendStateOf(conn net.Conn) (_ sendState, known bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return sendState{}, false
	}
	var info *unix.TCPInfo
	var underWay int
	raw, err := socket.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) {
		if info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			underWay, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		}
	}) != nil || err != nil {
		return sendState{}, false
	}
	return sendState{
		acknowledged: info.Bytes_acked, underWay: underWay, segment: int(info.Snd_mss),
		least:  time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond, // Min_rtt is huge until it is measured
		recent: time.Duration(info.Rtt) * time.Microsecond,
	}, info.Snd_mss > 0
}
