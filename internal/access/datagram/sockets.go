package datagram

import (
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxSockets bounds the sockets that make up for a small limit on buffers.
const maxSockets = 16

// sockets are a Reader's for one address family. They stay outside Go's poller,
// which would wake the process for each packet; that costs more than the packet.
type sockets struct {
	fds  []int
	next int
	v4   unix.SockaddrInet4
	v6   unix.SockaddrInet6
}

// open makes as many sockets at source as give socketBuffer between them.
func (s *sockets) open(source netip.Addr) error {
	family := unix.AF_INET6
	if source.Is4() {
		family = unix.AF_INET
	}
	for room := 0; room < socketBuffer && len(s.fds) < maxSockets; {
		syscall.ForkLock.RLock()
		fd, err := unix.Socket(family, unix.SOCK_DGRAM, 0)
		if err == nil {
			unix.CloseOnExec(fd)
			s.fds = append(s.fds, fd)
		}
		syscall.ForkLock.RUnlock()
		if err == nil {
			err = unix.SetNonblock(fd, true)
		}
		if err == nil {
			err = unix.Bind(fd, s.address(netip.AddrPortFrom(source, 0)))
		}
		if err != nil {
			s.close()
			return err
		}
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer) // the system may allow less
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer)
		granted, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		room += granted
	}
	return nil
}

func (s *sockets) close() {
	for _, fd := range s.fds {
		_ = unix.Close(fd)
	}
	s.fds = nil
}

// pick returns each socket in turn.
func (s *sockets) pick() int {
	s.next = (s.next + 1) % len(s.fds)
	return s.fds[s.next]
}

// address returns at in the system's form, which is good until the next call.
func (s *sockets) address(at netip.AddrPort) unix.Sockaddr {
	if at.Addr().Is4() {
		s.v4.Addr, s.v4.Port = at.Addr().As4(), int(at.Port())
		return &s.v4
	}
	s.v6.Addr, s.v6.Port = at.Addr().As16(), int(at.Port())
	return &s.v6
}
