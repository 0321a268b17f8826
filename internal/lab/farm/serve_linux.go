package farm

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/lab/world"
)

// A farm serves challenges by the thousand, so its sockets stay outside Go's
// poller. A usual read is four system calls on one goroutine. Only one that must
// wait gets a goroutine of its own.
const (
	// gatherTime lets callers queue up, since waking costs as much as answering.
	gatherTime = 2 * time.Millisecond
	// callersPerTurn is how many one door may take before the next has its turn.
	callersPerTurn = 128
	// An answered caller has lingerTime to hang up first, which saves a packet.
	// Beyond maxLingering the oldest goes early, so overload costs no descriptors.
	lingerTime   = time.Second
	maxLingering = 4096
)

// server is a farm's sockets.
type server struct {
	*farm
	doors []unix.PollFd

	mu        sync.Mutex
	lingering []answered // oldest first
}

type answered struct {
	fd int
	at time.Time
}

// serve answers on every door until ctx ends. While callers queue it takes more
// threads, without which it would starve on a crowded machine.
func (f *farm) serve(ctx context.Context, first world.Address) error {
	s := &server{farm: f}
	defer s.hangUp(0)
	for door := range f.Doors() {
		listener, err := listen(ctx, first.Plus(door).Listen())
		if err != nil {
			return err
		}
		defer unix.Close(listener)
		s.doors = append(s.doors, unix.PollFd{Fd: int32(listener), Events: unix.POLLIN})
	}
	threads, ctx := errgroup.WithContext(ctx)
	threads.SetLimit(runtime.GOMAXPROCS(0))
	threads.Go(func() (err error) {
		for nap := unix.NsecToTimespec(int64(gatherTime)); ctx.Err() == nil && err == nil; {
			// If either is cut short or fails, accepting finds nobody or says why.
			_ = unix.Nanosleep(&nap, nil)
			_, _ = unix.Poll(slices.Clone(s.doors), 100)
			err = s.drain(ctx, threads)
		}
		return err
	})
	return threads.Wait()
}

// drain takes callers until none is queued.
func (s *server) drain(ctx context.Context, threads *errgroup.Group) error {
	scratch := scratches.Get().(*scratch)
	defer scratches.Put(scratch)
	for queued := true; queued && ctx.Err() == nil; s.hangUp(lingerTime) {
		queued = false
		for door, listener := range s.doors {
			for taken := 1; taken <= callersPerTurn; taken++ {
				fd, _, err := syscall.Accept4(int(listener.Fd), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
				if err == nil {
					s.take(ctx, fd, world.Door(door), scratch)
				} else if errors.Is(err, unix.EAGAIN) {
					break
				} else if !errors.Is(err, unix.ECONNABORTED) {
					return fmt.Errorf("a farm cannot take connections, so the run would blame good providers: %w", err)
				}
				queued = queued || taken == callersPerTurn
			}
		}
		if queued {
			threads.TryGo(func() error { return s.drain(ctx, threads) })
		}
	}
	return nil
}

// scratch has room for a challenge and its answer.
type scratch struct {
	in  [1 << 10]byte
	out [8 << 10]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// listen returns a socket that offers a caller only once its request is there,
// and leaves acknowledging that to the answer.
func listen(ctx context.Context, address string) (fd int, err error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return 0, err
	}
	reached := socket.Control(func(polled uintptr) { fd, err = unix.FcntlInt(polled, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(reached, err); err != nil {
		return 0, err
	}
	return fd, errors.Join(
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
}

// take answers one caller without waiting for it.
func (s *server) take(ctx context.Context, fd int, door world.Door, scratch *scratch) {
	n, _ := syscall.Read(fd, scratch.in[:]) // takeSlowly meets any error again
	in := scratch.in[:max(n, 0)]
	line, isRead := bytes.CutPrefix(in, []byte("GET "))
	if !isRead || !bytes.HasSuffix(line, []byte("\r\n\r\n")) {
		go s.takeSlowly(ctx, fd, door, bytes.Clone(in))
		return
	}
	target, _, _ := bytes.Cut(line, []byte(" "))
	answer, delay := s.read(scratch.out[:0], string(target), door)
	if delay == 0 && len(answer) > 0 {
		n, _ = syscall.Write(fd, answer) // and so does finish
		if answer = answer[max(n, 0):]; len(answer) == 0 {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.lingering = append(s.lingering, answered{fd, time.Now()})
			return
		}
	}
	rest := bytes.Clone(answer)
	time.AfterFunc(delay, func() { finish(os.NewFile(uintptr(fd), "caller"), rest) })
}

// hangUp closes the sockets that were answered at least age ago, or are too many.
func (s *server) hangUp(age time.Duration) {
	s.mu.Lock()
	n, before := max(len(s.lingering)-maxLingering, 0), time.Now().Add(-age)
	for n < len(s.lingering) && !s.lingering[n].at.After(before) {
		n++
	}
	due := s.lingering[:n]
	s.lingering = s.lingering[n:]
	s.mu.Unlock()
	for _, caller := range due {
		_ = syscall.Close(caller.fd)
	}
}

// takeSlowly answers a job, or a read that came in pieces.
func (f *farm) takeSlowly(ctx context.Context, fd int, door world.Door, begun []byte) {
	conn := os.NewFile(uintptr(fd), "caller")
	_ = conn.SetReadDeadline(time.Now().Add(f.patience()))
	var answer []byte
	var delay time.Duration
	if req, err := http.ReadRequest(bufio.NewReader(io.MultiReader(bytes.NewReader(begun), conn))); err == nil && req.Method == http.MethodGet {
		answer, delay = f.read(nil, req.RequestURI, door)
	} else if err == nil {
		answer = f.runJob(ctx, req)
	}
	time.Sleep(delay)
	finish(conn, answer)
}

// finish sends the rest of an answer and hangs up. A caller may have left.
func finish(conn *os.File, rest []byte) {
	_ = conn.SetWriteDeadline(time.Now().Add(time.Minute))
	_, _ = conn.Write(rest)
	_ = conn.Close()
}
