package pace

import (
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

type tcpSocket struct{ syscall.RawConn }

// socketOf returns nil for a connection that is not the system's.
func socketOf(conn net.Conn) socket {
	if system, ok := conn.(syscall.Conn); ok {
		if raw, err := system.SyscallConn(); err == nil {
			return tcpSocket{raw}
		}
	}
	return nil
}

func (s tcpSocket) sending() (_ sendState, known bool) {
	var info *unix.TCPInfo
	var underWay int
	var err error
	if s.Control(func(fd uintptr) {
		if info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			underWay, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		}
	}) != nil || err != nil {
		return sendState{}, false
	}
	return sendState{
		acknowledged: info.Bytes_acked, resent: sentInVain(info), underWay: underWay, segment: int(info.Snd_mss),
		least: leastRoundTrip(info), recent: time.Duration(info.Rtt) * time.Microsecond,
	}, info.Snd_mss > 0
}

func (s tcpSocket) receiving() (_ sendState, known bool) {
	var info *unix.TCPInfo
	var err error
	if s.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }) != nil || err != nil {
		return sendState{}, false
	}
	least, recent := leastRoundTrip(info), time.Duration(info.Rcv_rtt)*time.Microsecond
	if recent > 0 { // or it is not yet measured
		least = min(least, recent)
	}
	return sendState{acknowledged: info.Bytes_received, segment: int(info.Advmss), least: least, recent: max(recent, least)}, info.Advmss > 0
}

func (s tcpSocket) offer(bytes int) {
	_ = s.Control(func(fd uintptr) { // a connection that has broken needs no window
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, min(bytes, math.MaxInt32))
	})
}

// leastRoundTrip allows for a Min_rtt that is huge until it is measured.
func leastRoundTrip(info *unix.TCPInfo) time.Duration {
	return time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
}

// sentInVain also counts what this machine's own queue has dropped, as where it shapes its traffic or is the router.
// Linux sends that again as if for the first time, so it shows only as bytes that are neither acknowledged nor in flight.
func sentInVain(info *unix.TCPInfo) uint64 {
	accounted := info.Bytes_acked + uint64(info.Unacked)*uint64(info.Snd_mss)
	return max(info.Bytes_retrans, info.Bytes_sent-min(accounted, info.Bytes_sent))
}
