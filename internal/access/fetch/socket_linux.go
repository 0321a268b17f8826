package fetch

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// socket is a TCP connection made without net.Dialer, whose contexts, lookups
// and deep stack were an eighth of an auditor's work.
type socket struct {
	*os.File
	raw    syscall.RawConn
	target netip.AddrPort
}

// connect opens a connection, from source if that is valid. A zero deadline is none.
func connect(ctx context.Context, source, target netip.AddrPort, deadline time.Time) (Socket, error) {
	s := &socket{target: target}
	family, to := sockaddr(target)
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, s.failed("dial", err)
	}
	s.File = os.NewFile(uintptr(fd), "socket")
	s.raw, err = s.SyscallConn()
	if err = errors.Join(err, tune(fd, source), s.SetWriteDeadline(deadline), ctx.Err()); err != nil {
		err = local(err)
	} else {
		err = s.handshake(ctx, to)
	}
	if err != nil {
		_ = s.Close()
		return nil, s.failed("dial", err)
	}
	return s, nil
}

// tune makes acknowledgements wait to go with the request and the reset, which
// saves two packets of a short read's seven. It binds without reserving a port:
// that would need one that no socket on the machine uses, to any target.
func tune(fd int, source netip.AddrPort) error {
	err := errors.Join(
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	if !source.IsValid() {
		return err
	}
	_, from := sockaddr(source)
	return errors.Join(err, unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1), unix.Bind(fd, from))
}

// begin starts a handshake, and marks as this machine's own what stops it before
// a packet could come back. The same errors later may be anyone's ICMP message.
func begin(fd int, to unix.Sockaddr) error {
	err := unix.Connect(fd, to)
	if !errors.Is(err, unix.EINPROGRESS) {
		if err == nil || exhausted(err) || errors.Is(err, unix.ECONNREFUSED) {
			return err
		}
		return refusedHere(err)
	}
	pending, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
	if pending == 0 {
		return err
	}
	// A firewall here rejects with an ICMP message, which arrives during the call
	// and so leaves the handshake going. Any refusal from elsewhere ends it.
	if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.State == unix.BPF_TCP_SYN_SENT {
		return refusedHere(unix.Errno(pending))
	}
	return unix.Errno(pending)
}

// handshake connects. Linux answers a repeated call with the result of the first.
func (s *socket) handshake(ctx context.Context, to unix.Sockaddr) (err error) {
	stop := context.AfterFunc(ctx, func() { _ = s.Close() })
	step := begin
	waited := s.raw.Write(func(fd uintptr) (done bool) {
		err, step = step(int(fd), to), unix.Connect
		return !errors.Is(err, unix.EINPROGRESS) && !errors.Is(err, unix.EALREADY)
	})
	if !stop() {
		return ctx.Err()
	}
	return cmp.Or(waited, err, s.SetWriteDeadline(time.Time{}))
}

func sockaddr(at netip.AddrPort) (family int, address unix.Sockaddr) {
	if at.Addr().Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}
	}
	v6 := &unix.SockaddrInet6{Addr: at.Addr().As16(), Port: int(at.Port())}
	if at.Addr().IsLinkLocalUnicast() {
		if link, err := net.InterfaceByName(at.Addr().Zone()); err == nil { // otherwise the kernel refuses it
			v6.ZoneId = uint32(link.Index)
		}
	}
	return unix.AF_INET6, v6
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.File.Read(p)
	return n, s.failed("read", err)
}

func (s *socket) Write(p []byte) (int, error) {
	n, err := s.File.Write(p)
	return n, s.failed("write", err)
}

// failed makes an error read as the network's, and not as a file's.
func (s *socket) failed(op string, err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	if file, ok := errors.AsType[*os.PathError](err); ok {
		err = file.Err
	}
	return &net.OpError{Op: op, Net: "tcp", Addr: s.RemoteAddr(), Err: err}
}

func (s *socket) SetLinger(seconds int) (err error) {
	reached := s.raw.Control(func(fd uintptr) {
		err = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: int32(seconds)})
	})
	return cmp.Or(reached, err)
}

// limitUnacknowledged makes the connection fail if what it sends is not acknowledged in time.
func (s *socket) limitUnacknowledged(limit time.Duration) {
	_ = s.raw.Control(func(fd uintptr) { // a closed socket fails its next write
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}

func (s *socket) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.target) }

// LocalAddr is unspecified: nothing that reads from providers needs it.
func (s *socket) LocalAddr() net.Addr { return new(net.TCPAddr) }
