package datagram

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// port is a Server's socket. Go's poller would wake a thread for each datagram in
// and each one out, at a third of the cost of the answer. So the poller has the
// socket only while there is a bell on it.
type port struct {
	*net.UDPConn          // closed; it lends the methods by which x/net knows a UDP socket
	file         *os.File // the socket, which never blocks
	raw          syscall.RawConn
}

// newPort takes over a socket, and closes the original.
func newPort(socket *net.UDPConn) (*port, error) {
	defer socket.Close()
	fd, err := duplicate(socket)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(fd, false) // or NewFile would give it to the poller
	file := os.NewFile(uintptr(fd), "socket")
	raw, noRaw := file.SyscallConn()
	if err = errors.Join(err, noRaw, unix.SetNonblock(fd, true)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &port{socket, file, raw}, nil
}

func duplicate(socket syscall.Conn) (fd int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return -1, err
	}
	reached := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(reached, err)
}

func (p *port) SyscallConn() (syscall.RawConn, error) { return p.raw, nil }

func (p *port) Close() error { return p.file.Close() }

// A bell is a second descriptor of a port, by which a goroutine can wait for it.
type bell struct {
	syscall.RawConn
	remove func()
}

// newBell fails if the process has no descriptor to spare. Waits end when ctx does.
func (p *port) newBell(ctx context.Context) (*bell, error) {
	fd, err := duplicate(p)
	if err != nil {
		return nil, err
	}
	polled := os.NewFile(uintptr(fd), "socket")
	raw, _ := polled.SyscallConn() // fails only for a nil file
	stop := context.AfterFunc(ctx, func() { _ = polled.Close() })
	return &bell{raw, func() { stop(); _ = polled.Close() }}, nil
}

// send sends one datagram, and waits if the socket's buffer is full.
func (p *port) send(ctx context.Context, b, control []byte, to netip.AddrPort) (err error) {
	try := func(fd uintptr) (over bool) {
		_, err = unix.SendmsgN(int(fd), b, control, socketAddress(to), 0)
		return !errors.Is(err, unix.EAGAIN)
	}
	if closed := p.raw.Control(func(fd uintptr) { try(fd) }); !errors.Is(err, unix.EAGAIN) {
		return cmp.Or(closed, err)
	}
	room, err := p.newBell(ctx)
	if err != nil {
		return err
	}
	defer room.remove()
	closed := room.Write(try)
	return cmp.Or(closed, err)
}

func socketAddress(at netip.AddrPort) unix.Sockaddr {
	if at.Addr().Is4() {
		return &unix.SockaddrInet4{Port: int(at.Port()), Addr: at.Addr().As4()}
	}
	address := &unix.SockaddrInet6{Port: int(at.Port()), Addr: at.Addr().As16()}
	if zone := at.Addr().Zone(); zone != "" {
		if link, err := net.InterfaceByName(zone); err == nil {
			address.ZoneId = uint32(link.Index)
		}
	}
	return address
}
