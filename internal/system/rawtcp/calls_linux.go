package rawtcp

import (
	"errors"
	"io"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	var n int
	var errno unix.Errno
	err := c.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_READ, fd, p)
		return errno != unix.EAGAIN
	})
	if err = c.failed("read", err, errno); err == nil && n == 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (written int, err error) {
	var errno unix.Errno
	err = c.raw.Write(func(fd uintptr) bool {
		var n int
		for errno = 0; errno == 0 && written < len(p); written += n {
			n, errno = transfer(unix.SYS_WRITE, fd, p[written:])
		}
		return errno != unix.EAGAIN
	})
	return written, c.failed("write", err, errno)
}

// transfer makes one read or write of p, which must not be empty.
func transfer(call, fd uintptr, p []byte) (int, unix.Errno) {
	for {
		n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		if errno == 0 {
			return int(n), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// failed returns the error that the net package gives for a failed wait or a failed call, or nil.
func (c *Conn) failed(op string, waited error, errno unix.Errno) error {
	if failure, ok := errors.AsType[*net.OpError](waited); ok {
		failure.Op = op
	}
	if waited != nil || errno == 0 {
		return waited
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}

// ExpectRequest acknowledges what has been read, and makes the next acknowledgement wait to leave
// with a reply. On a connection that has been idle, Linux would send it in a packet of its own.
// If no reply follows, it leaves after the system's usual delay, which also ends the setting.
func (c *Conn) ExpectRequest() {
	_ = c.raw.Control(func(fd uintptr) { // a failure costs only that packet
		for _, quick := range [...]int32{1, 0} {
			_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&quick)), unsafe.Sizeof(quick), 0)
		}
	})
}

// WakeMonitor wakes the runtime's monitor thread, by making an ordinary system call.
func WakeMonitor() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }
