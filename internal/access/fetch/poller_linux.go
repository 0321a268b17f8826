package fetch

import (
	"context"
	"io"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Poller lets reads go on only when it is told to look at their sockets. Go's own wakes the
// process for each packet, which costs more than the packet. Each round trip then takes
// until the next look, so this suits a caller that wakes often anyway. The zero value is ready.
type Poller struct {
	mu      sync.Mutex
	waiting []waiter
	fds     []unix.PollFd // one for each waiter
}

type waiter struct {
	file     *polledFile
	deadline time.Time
}

type pollerKey struct{}

// Attach returns a context under which new connections belong to p, for all their life.
func (p *Poller) Attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, pollerKey{}, p)
}

// Look lets the reads go on whose sockets are ready, or whose time is up. It never waits.
func (p *Poller) Look(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.fds) == 0 {
		return
	}
	// A descriptor that has been closed, and perhaps used again, can only wake its old file.
	var noWait unix.Timespec
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&p.fds[0])), uintptr(len(p.fds)), uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	left := 0
	for i, w := range p.waiting {
		if p.fds[i].Revents != 0 || passed(w.deadline, now) {
			w.file.wake()
		} else {
			p.waiting[left], p.fds[left] = w, p.fds[i]
			left++
		}
	}
	clear(p.waiting[left:])
	p.waiting, p.fds = p.waiting[:left], p.fds[:left]
}

func passed(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

// file is a descriptor that never blocks, with a way to wait for it.
type file interface {
	io.ReadWriteCloser
	syscall.Conn
	SetDeadline(time.Time) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

func newFile(ctx context.Context, fd int) file {
	if p, ok := ctx.Value(pollerKey{}).(*Poller); ok {
		return &polledFile{poller: p, fd: fd, woken: make(chan struct{}, 1)}
	}
	return os.NewFile(uintptr(fd), "socket")
}

// polledFile is a file that waits on a Poller. Only Close may be called during another call.
type polledFile struct {
	poller          *Poller
	woken           chan struct{}
	readBy, writeBy time.Time

	mu     sync.Mutex // held while fd is in use
	fd     int
	closed bool
}

func (f *polledFile) wake() {
	select {
	case f.woken <- struct{}{}:
	default:
	}
}

// try calls step until it is done, and waits for the events in between. What has
// arrived by the first look after the deadline still counts.
func (f *polledFile) try(events int16, deadline time.Time, step func(fd uintptr) (done bool)) error {
	for {
		done := false
		if err := f.control(func(fd uintptr) { done = step(fd) }); done || err != nil {
			return err
		} else if passed(deadline, time.Now()) {
			return os.ErrDeadlineExceeded
		}
		p := f.poller
		p.mu.Lock()
		p.waiting, p.fds = append(p.waiting, waiter{f, deadline}), append(p.fds, unix.PollFd{Fd: int32(f.fd), Events: events})
		p.mu.Unlock()
		<-f.woken
	}
}

func (f *polledFile) control(use func(fd uintptr)) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return os.ErrClosed
	}
	use(uintptr(f.fd))
	return nil
}

func (f *polledFile) Read(b []byte) (n int, err error) {
	if waited := f.try(unix.POLLIN, f.readBy, func(fd uintptr) bool {
		n, err = unix.Read(int(fd), b)
		return !again(err)
	}); waited != nil {
		return 0, waited
	} else if n == 0 && len(b) > 0 {
		return 0, io.EOF
	}
	return max(n, 0), err
}

func (f *polledFile) Write(b []byte) (written int, err error) {
	if waited := f.try(unix.POLLOUT, f.writeBy, func(fd uintptr) bool {
		var n int
		if n, err = unix.Write(int(fd), b[written:]); err != nil {
			return !again(err)
		}
		written += n
		return written == len(b)
	}); waited != nil {
		return written, waited
	}
	return written, err
}

func again(err error) bool { return err == unix.EAGAIN || err == unix.EINTR } //nolint:errorlint // from a system call

func (f *polledFile) Close() (err error) {
	defer f.wake()
	if closed := f.control(func(fd uintptr) { f.closed, err = true, unix.Close(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

func (f *polledFile) SetDeadline(t time.Time) error      { f.readBy, f.writeBy = t, t; return nil }
func (f *polledFile) SetReadDeadline(t time.Time) error  { f.readBy = t; return nil }
func (f *polledFile) SetWriteDeadline(t time.Time) error { f.writeBy = t; return nil }

func (f *polledFile) SyscallConn() (syscall.RawConn, error) { return rawFile{f}, nil }

type rawFile struct{ f *polledFile }

func (r rawFile) Control(use func(uintptr)) error    { return r.f.control(use) }
func (r rawFile) Read(step func(uintptr) bool) error { return r.f.try(unix.POLLIN, r.f.readBy, step) }
func (r rawFile) Write(step func(uintptr) bool) error {
	return r.f.try(unix.POLLOUT, r.f.writeBy, step)
}
