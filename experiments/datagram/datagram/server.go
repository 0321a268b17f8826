package datagram

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Store proves chunks. An absent item is fs.ErrNotExist, and a damaged one
// content.ErrMismatch.
type Store interface {
	// AppendChunkProof gives content.ErrWouldBlock rather than wait. If it waits all
	// the same, it holds up other requests for a second at most.
	AppendChunkProof(dst []byte, id mesh.ItemID, chunk uint64) ([]byte, error)
	// AwaitChunkProof waits for the disk until ctx ends.
	AwaitChunkProof(ctx context.Context, dst []byte, id mesh.ItemID, chunk uint64) ([]byte, error)
}

// Server answers requests on one socket.
type Server struct {
	// Store returns the store that is served under a base path, or nil to ignore the request.
	Store func(base []byte) Store
	// MaxWaiting caps the requests that wait for the disk. A further one ends
	// the oldest unanswered, so those for a hung disk cannot keep out the rest.
	MaxWaiting int
	// Patience is how long one may wait.
	Patience time.Duration
	// AnswerTime is how long readers wait. If it is 0, it is the default of a mesh.
	AnswerTime time.Duration
	// Lose, if set, is asked of every datagram in either direction. It lets a
	// laboratory stand in for the network.
	Lose func(store Store, length int) bool

	socket  *port
	cookies cookies
	backlog backlog // belongs to the reading goroutine
	workers sync.WaitGroup
	// steps counts the reading goroutine's calls of the store and their returns, so
	// it is odd during a call. Whoever makes it even again reads the socket from then on.
	steps atomic.Uint64

	mu      sync.Mutex
	waiting map[readName]*list.Element
	line    list.List // of waiter, oldest first
}

type waiter struct {
	name   readName
	cancel context.CancelFunc
}

type readName struct {
	from netip.Addr
	tag  uint64
}

// socketBuffer is asked for on every socket. It holds a fifth of a second of a
// minute's epoch, for a process that is busy with something else.
const socketBuffer = 4 << 20

// Listen opens a socket for a Server. A daemon's has the address of its listener.
func Listen(ctx context.Context, address string) (*net.UDPConn, error) {
	conn, err := (&net.ListenConfig{Control: prepare}).ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	socket := conn.(*net.UDPConn)
	_, _ = socket.SetReadBuffer(socketBuffer), socket.SetWriteBuffer(socketBuffer) // the system may allow less
	return socket, nil
}

// stuckAfter is how often a Server looks whether a call of the store has hung.
const stuckAfter = 500 * time.Millisecond

// Serve answers until ctx ends or the socket fails, and closes the socket. Call it once.
func (s *Server) Serve(ctx context.Context, socket *net.UDPConn) (err error) {
	if s.socket, err = newPort(socket); err != nil {
		return err
	}
	s.waiting = map[readName]*list.Element{}
	defer s.workers.Wait()
	defer s.socket.Close()
	serving, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	read := func() {
		if err := s.read(serving); err != nil {
			fail(err)
		}
	}
	s.workers.Go(read)
	for before, looks := uint64(0), time.Tick(stuckAfter); ; {
		select {
		case <-serving.Done():
			if ctx.Err() != nil {
				return nil
			}
			return context.Cause(serving)
		case <-looks:
		}
		if before%2 == 1 && s.steps.CompareAndSwap(before, before+1) {
			s.workers.Go(read)
		}
		before = s.steps.Load()
	}
}

// read answers requests until the socket fails, or another goroutine has taken it over.
// It empties the socket before it serves, so that it knows a repeat from a new request.
func (s *Server) read(ctx context.Context) error {
	in, out := newIntake(s.socket), make([]byte, 0, wide)
	defer in.removeBell()
	for {
		full, err := in.receive(ctx, s.backlog.empty(), func(b []byte, c caller) { s.admit(ctx, in.now, b, c, out) })
		if err != nil {
			return err
		}
		turn := servedPerLook
		if full { // there is more, but a flood must not stop all answers
			turn = 1
		}
		for range turn {
			next, ok := s.backlog.pop(in.now, cmp.Or(s.AnswerTime, usualAnswerTime))
			if !ok {
				break
			} else if !s.serve(ctx, next, out) {
				return nil
			}
		}
	}
}

// caller is where a request's answers go.
type caller struct {
	from    netip.AddrPort
	control control // makes them leave from the address that was asked
	store   Store
}

// admit takes one datagram into the backlog, unless it needs no store. Out is scratch space.
func (s *Server) admit(ctx context.Context, now time.Time, in []byte, c caller, out []byte) {
	req, ok := parseRequest(in)
	if !ok {
		return
	}
	if c.store = s.Store(req.base); c.store == nil || s.Lose != nil && s.Lose(c.store, len(in)) {
		return
	}
	// Until the address is proven, the only answer is shorter than the request.
	if req.cookie, ok = s.cookies.check(now, c.from.Addr(), req.cookie); !ok {
		_ = s.send(ctx, c, appendHead(out, kindCookie, req.tag, req.cookie))
		return
	}
	s.mu.Lock()
	_, repeated := s.waiting[readName{c.from.Addr(), req.tag}]
	s.mu.Unlock()
	if req.base = nil; repeated {
		_ = s.send(ctx, c, appendHead(out, kindWorking, req.tag, req.cookie))
	} else {
		s.backlog.push(admitted{req, c, now})
	}
}

// serve answers one request, with out as scratch space. It reports false if the
// store took so long that another goroutine has taken over the socket.
func (s *Server) serve(ctx context.Context, a admitted, out []byte) (goOn bool) {
	c, req := a.caller, a.request
	step := s.steps.Add(1)
	whole, err := c.store.AppendChunkProof(out[:pieceHead], req.item, req.chunk)
	goOn = s.steps.CompareAndSwap(step, step+1)
	if errors.Is(err, content.ErrWouldBlock) {
		s.await(ctx, a.name(), c, req)
	} else {
		s.reply(ctx, c, req, whole, err)
	}
	return goOn
}

// await answers once the disk has. Until then the request is not served again.
func (s *Server) await(ctx context.Context, name readName, c caller, req request) {
	ctx, cancel := context.WithTimeout(ctx, s.Patience)
	s.mu.Lock()
	defer s.mu.Unlock()
	place := s.line.PushBack(waiter{name, cancel})
	if s.waiting[name] = place; s.line.Len() > s.MaxWaiting {
		s.dismiss(s.line.Front())
	}
	s.workers.Go(func() {
		if whole, err := c.store.AwaitChunkProof(ctx, make([]byte, pieceHead), req.item, req.chunk); ctx.Err() == nil {
			s.reply(ctx, c, req, whole, err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dismiss(place)
	})
}

// dismiss ends a request's wait, if it has not ended. The caller holds mu.
func (s *Server) dismiss(place *list.Element) {
	w := s.line.Remove(place).(waiter)
	if w.cancel(); s.waiting[w.name] == place {
		delete(s.waiting, w.name)
	}
}

// reply sends the store's result. Whole is room for a piece's head, and then the proof.
func (s *Server) reply(ctx context.Context, c caller, req request, whole []byte, err error) {
	if err != nil {
		kind := byte(kindUnavailable)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, content.ErrMismatch) {
			kind = kindMissing
		}
		_ = s.send(ctx, c, appendHead(whole[:0], kind, req.tag, req.cookie))
		return
	}
	head := answer{kind: kindPiece, tag: req.tag, cookie: req.cookie}
	head.append(whole[:0])
	// The system refuses what it knows to be too long for the path.
	if len(whole) <= max(int(req.room), Narrow) && !errors.Is(s.send(ctx, c, whole), syscall.EMSGSIZE) || len(whole) <= Narrow {
		return
	}
	_ = s.send(ctx, c, whole[:Narrow])
	head.offset = firstPiece
	head.append(whole[firstPiece:firstPiece]) // over the end of what has just gone
	_ = s.send(ctx, c, whole[firstPiece:])
}

// send's failures are like the network's: the reader asks again.
func (s *Server) send(ctx context.Context, c caller, b []byte) error {
	if s.Lose != nil && s.Lose(c.store, len(b)) {
		return nil
	}
	return s.socket.send(ctx, b, c.control.bytes[:c.control.length], c.from)
}
