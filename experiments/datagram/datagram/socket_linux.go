package datagram

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"syscall"
	"unsafe"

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

// The next two never wait, so they do not tell Go's scheduler of their calls. That
// would wake its monitor thread, which then looks in every 20 µs until the burst is over.

// sendAtOnce sends a datagram, or loses it.
func sendAtOnce(fd int, datagram []byte, to netip.AddrPort) {
	var address [unix.SizeofSockaddrInet6]byte // the family, the port, and then the host
	family, length := uint16(unix.AF_INET6), len(address)
	if to.Addr().Is4() {
		family, length, *(*[4]byte)(address[4:]) = unix.AF_INET, unix.SizeofSockaddrInet4, to.Addr().As4()
	} else {
		*(*[16]byte)(address[8:]) = to.Addr().As16()
	}
	binary.NativeEndian.PutUint16(address[:], family)
	binary.BigEndian.PutUint16(address[2:], to.Port())
	_, _, _ = syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&datagram[0])), uintptr(len(datagram)), 0,
		uintptr(unsafe.Pointer(&address)), uintptr(length))
}

// receiveAtOnce reads a datagram, if one has arrived.
func receiveAtOnce(fd int, into []byte) (length int, ok bool) {
	n, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(&into[0])), uintptr(len(into)), 0, 0, 0)
	return int(n), errno == 0
}
