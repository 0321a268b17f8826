package datagram

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// prepare makes a server's socket report the address that each request was sent
// to, and refuse to send what would have to go in fragments, which many paths drop.
func prepare(network, _ string, raw syscall.RawConn) (err error) {
	reached := raw.Control(func(fd uintptr) {
		set := func(level, option, value int) {
			err = errors.Join(err, unix.SetsockoptInt(int(fd), level, option, value))
		}
		set(unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO)
		if network == "udp4" {
			set(unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
		} else {
			set(unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
			set(unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, 1)
		}
	})
	return errors.Join(reached, err)
}

// replyControl turns a request's control message, in place, into its answer's. It
// keeps the local address and clears the interface, which is left to the routes.
func replyControl(control []byte) []byte {
	info := control[min(unix.CmsgLen(0), len(control)):]
	if len(info) >= unix.SizeofInet6Pktinfo {
		clear(info[16:20])
	} else if len(info) >= unix.SizeofInet4Pktinfo {
		clear(info[:4])
	}
	return control
}
