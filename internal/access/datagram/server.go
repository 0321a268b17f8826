package datagram

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Store proves chunks. An absent item is fs.ErrNotExist, and a damaged one
// content.ErrMismatch.
type Store interface {
	// AppendChunkProof never waits, and gives content.ErrWouldBlock instead.
	AppendChunkProof(dst []byte, id mesh.ItemID, chunk uint64) ([]byte, error)
	// AwaitChunkProof waits for the disk until ctx ends.
	AwaitChunkProof(ctx context.Context, dst []byte, id mesh.ItemID, chunk uint64) ([]byte, error)
}

// Server answers requests on one socket.
type Server struct {
	// Store returns the store that is served under a base path, or nil to ignore the request.
	Store func(base []byte) Store
	// MaxWaiting caps the requests that wait for the disk. Further ones are
	// ignored, so their readers turn to connections.
	MaxWaiting int
	// Patience is how long one may wait.
	Patience time.Duration
	// Lose, if set, is asked of every datagram in either direction. It lets a
	// laboratory stand in for the network.
	Lose func(store Store, length int) bool

	socket  *net.UDPConn
	cookies cookies
	workers sync.WaitGroup

	mu      sync.Mutex
	waiting map[readName]bool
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

// Serve answers until ctx ends or the socket fails, and closes the socket. Call it once.
func (s *Server) Serve(ctx context.Context, socket *net.UDPConn) error {
	s.socket, s.waiting = socket, map[readName]bool{}
	defer s.workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	closed := make(chan struct{})
	context.AfterFunc(ctx, func() { _ = socket.Close(); close(closed) })
	in, control, out := make([]byte, requestHead+mesh.MaxAddress*3), make([]byte, 64), make([]byte, 0, wide)
	for {
		n, controlLength, _, from, err := socket.ReadMsgUDPAddrPort(in, control)
		if ctx.Err() != nil {
			<-closed
			return nil
		} else if err != nil {
			return err
		}
		s.take(ctx, in[:n], caller{from: from, control: replyControl(control[:controlLength])}, out)
	}
}

// caller is where a request's answers go.
type caller struct {
	from    netip.AddrPort
	control []byte // makes them leave from the address that was asked
	store   Store
}

// take answers one datagram, with out as scratch space, and never waits.
func (s *Server) take(ctx context.Context, in []byte, c caller, out []byte) {
	req, ok := parseRequest(in)
	if !ok {
		return
	}
	if c.store = s.Store(req.base); c.store == nil || s.Lose != nil && s.Lose(c.store, len(in)) {
		return
	}
	// Until the address is proven, the only answer is shorter than the request.
	if req.cookie, ok = s.cookies.check(time.Now(), c.from.Addr(), req.cookie); !ok {
		_ = s.send(c, appendHead(out, kindCookie, req.tag, req.cookie))
		return
	}
	name := readName{c.from.Addr(), req.tag}
	s.mu.Lock()
	repeated, full := s.waiting[name], len(s.waiting) >= s.MaxWaiting
	s.mu.Unlock()
	if repeated {
		_ = s.send(c, appendHead(out, kindWorking, req.tag, req.cookie))
		return
	}
	whole, err := c.store.AppendChunkProof(out[:pieceHead], req.item, req.chunk)
	if !errors.Is(err, content.ErrWouldBlock) {
		s.reply(c, req, whole, err)
	} else if !full {
		s.await(ctx, name, c, req)
	}
}

// await answers once the disk has. Until then the request is not served again.
func (s *Server) await(ctx context.Context, name readName, c caller, req request) {
	c.control, req.base = slices.Clone(c.control), nil
	s.mu.Lock()
	s.waiting[name] = true
	s.mu.Unlock()
	s.workers.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, s.Patience)
		defer cancel()
		if whole, err := c.store.AwaitChunkProof(ctx, make([]byte, pieceHead), req.item, req.chunk); ctx.Err() == nil {
			s.reply(c, req, whole, err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.waiting, name)
	})
}

// reply sends the store's result. Whole is room for a piece's head, and then the proof.
func (s *Server) reply(c caller, req request, whole []byte, err error) {
	if err != nil {
		kind := byte(kindUnavailable)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, content.ErrMismatch) {
			kind = kindMissing
		}
		_ = s.send(c, appendHead(whole[:0], kind, req.tag, req.cookie))
		return
	}
	head := answer{kind: kindPiece, tag: req.tag, cookie: req.cookie}
	head.append(whole[:0])
	// The system refuses what it knows to be too long for the path.
	if len(whole) <= max(int(req.room), Narrow) && !errors.Is(s.send(c, whole), syscall.EMSGSIZE) || len(whole) <= Narrow {
		return
	}
	_ = s.send(c, whole[:Narrow])
	head.offset = firstPiece
	head.append(whole[firstPiece:firstPiece]) // over the end of what has just gone
	_ = s.send(c, whole[firstPiece:])
}

// send's failures are like the network's: the reader asks again.
func (s *Server) send(c caller, b []byte) error {
	if s.Lose != nil && s.Lose(c.store, len(b)) {
		return nil
	}
	_, _, err := s.socket.WriteMsgUDPAddrPort(b, c.control, c.from)
	return err
}
