package datagram

import (
	"errors"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxSockets bounds the sockets that make up for a small limit on buffers.
	maxSockets = 16
	// maxPerPoll bounds the datagrams that one Receive takes from a socket, so that a flood cannot hold it.
	maxPerPoll = 4096
)

// ErrNoSource means that none of the Reader's source addresses is of the daemon's family.
var ErrNoSource = errors.New("no source address can reach it")

// system is the Network of real sockets.
type system struct {
	sources  []netip.Addr
	families [2]sockets // IPv4 and IPv6, opened when first needed
	in       []byte
}

func newSystem(sources []netip.Addr) *system {
	if len(sources) == 0 {
		sources = []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()}
	}
	return &system{sources: sources, in: make([]byte, wide+1)}
}

func (s *system) Send(to netip.AddrPort, datagram []byte) error {
	family := &s.families[1]
	if to.Addr().Is4() {
		family = &s.families[0]
	}
	if len(family.fds) == 0 {
		i := slices.IndexFunc(s.sources, func(source netip.Addr) bool { return source.Is4() == to.Addr().Is4() })
		if i < 0 {
			return ErrNoSource
		}
		if err := family.open(s.sources[i]); err != nil {
			return err
		}
	}
	sendAtOnce(family.pick(), datagram, to)
	return nil
}

func (s *system) Receive(take func([]byte)) {
	for f := range s.families {
		for _, fd := range s.families[f].fds {
			for range maxPerPoll {
				n, ok := receiveAtOnce(fd, s.in)
				if !ok {
					break
				}
				take(s.in[:n])
			}
		}
	}
}

func (s *system) Close() {
	s.families[0].close()
	s.families[1].close()
}

// sockets are a Reader's for one address family. They stay outside Go's poller,
// which would wake the process for each packet; that costs more than the packet.
type sockets struct {
	fds  []int
	next int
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
			err = unix.Bind(fd, systemAddress(netip.AddrPortFrom(source, 0)))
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

func systemAddress(at netip.AddrPort) unix.Sockaddr {
	if at.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}
	}
	return &unix.SockaddrInet6{Addr: at.Addr().As16(), Port: int(at.Port())}
}
