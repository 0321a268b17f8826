package datagram

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"net/netip"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// Turns is how many equal parts a read's patience has. A request is sent at most once in each.
	Turns = 8
	// narrowReads is for how many reads a daemon is asked for pieces, once a whole proof has gone missing.
	narrowReads = 64
)

// Network carries a Reader's datagrams. No call may wait.
type Network interface {
	// Send fails only if this machine has no socket to send from. Any other trouble is a lost datagram.
	Send(to netip.AddrPort, datagram []byte) error
	// Receive hands over datagrams that have arrived, each good only during its call.
	Receive(take func(datagram []byte))
	Close()
}

// Peer is what a Reader remembers of one provider between reads.
type Peer struct {
	// Addr is where its daemon listens. The caller must have put it through the address guard.
	Addr netip.AddrPort
	// Base is the path of its URL, with no final slash.
	Base []byte
	// Surplus counts the proofs that came for a read that already had one, since
	// the request was sent again needlessly. The caller may reset it.
	Surplus int

	cookie uint64
	narrow int // reads that are still to ask for pieces
}

// Event is what a Reader has to tell of a read. All but Unheard end it.
type Event uint8

// The events.
const (
	// Proved comes with the chunk's bytes, which hash up to the item's ID.
	Proved Event = iota
	// Wrong means a proof that does not, or that the daemon lacks the item.
	Wrong
	// Unavailable means that the daemon's store failed.
	Unavailable
	// Unheard means that datagrams do not seem to get through. The read goes on,
	// and it comes again only if UnheardAfter is raised.
	Unheard
	// Greeted ends a Greeting: a daemon is there, and its cookie is known.
	Greeted
	// Expired means that the read's patience has run out.
	Expired
)

// Read asks for one chunk. Note is the caller's own.
type Read[T any] struct {
	Peer        *Peer
	Item        mesh.ItemID
	Size, Chunk uint64
	Patience    time.Duration
	// Resends is how many times the request may be sent again into silence. Answers to
	// a cookie, and to a daemon that says it is working, are not counted.
	Resends int
	// UnheardAfter is how many turns may bring neither the proof nor word of it before
	// that is reported. It is never reported if this is 0.
	UnheardAfter int
	// Greeting asks for nothing but a cookie, of a daemon that has given none.
	Greeting bool
	Note     T

	// The Reader sets the rest. Resent is how many of the Resends were made.
	Resent int
	// Heard says that the daemon has sent something.
	Heard bool
	// Working says that it has the request, so a connection would be a second chance.
	Working bool

	renewed  bool // a cookie has been answered in this turn
	ended    bool
	pieces   uint8 // a bit for each that is in proof
	turn     int
	tag      uint64
	to       netip.AddrPort
	deadline time.Time
	proof    *[content.MaxChunkProof]byte
}

// A tag's low seatBits are its read's seat, and the other 44 are random.
const (
	seatBits = 20
	seatMask = 1<<seatBits - 1
)

// seat holds a read until it ends. One that was resent keeps it until its deadline, in case of
// surplus proofs. Its timer is kept here, so that looking through thousands touches no read.
type seat[T any] struct {
	due  time.Duration // from Reader.origin
	read *Read[T]      // nil if the seat is free
}

// Reader makes many reads at once on its caller's goroutine, with no timer or
// goroutine of its own. It is not safe for concurrent use.
type Reader[T any] struct {
	network Network
	tags    *mathrand.ChaCha8
	seats   []seat[T]
	free    []int
	open    int
	origin  time.Time
	spare   []*[content.MaxChunkProof]byte
	out     []byte

	// Received and Sent count the bytes of datagrams.
	Received, Sent uint64
}

// NewReader returns a Reader on the system's sockets, which must be closed. If there
// are sources, it sends only from the first of each family, and so gives no other away.
func NewReader[T any](sources []netip.Addr) *Reader[T] { return NewReaderOn[T](newSystem(sources)) }

// NewReaderOn returns a Reader on any network.
func NewReaderOn[T any](network Network) *Reader[T] {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // never fails
	return &Reader[T]{network: network, origin: time.Now(), tags: mathrand.NewChaCha8(seed)}
}

// Close closes the network. Open reads get no further event.
func (r *Reader[T]) Close() { r.network.Close() }

// Open returns the number of reads that have not ended.
func (r *Reader[T]) Open() int { return r.open }

// Begin sends a read. It fails only if this machine has no socket to send it from. At most
// a million may be open. The Reader keeps no read that has ended without a resend.
func (r *Reader[T]) Begin(now time.Time, read *Read[T]) error {
	if len(r.free) == 0 {
		r.free, r.seats = append(r.free, len(r.seats)), append(r.seats, seat[T]{})
	}
	at := r.free[len(r.free)-1]
	read.to, read.tag, read.deadline = read.Peer.Addr, r.tags.Uint64()<<seatBits|uint64(at), now.Add(read.Patience)
	read.Peer.narrow = max(read.Peer.narrow-1, 0)
	if err := r.send(read); err != nil {
		return err
	}
	r.seats[at], r.free, r.open = seat[T]{read.turnEnd(now).Sub(r.origin), read}, r.free[:len(r.free)-1], r.open+1
	return nil
}

// find returns the read that has a tag and a seat, or nil.
func (r *Reader[T]) find(tag uint64) *Read[T] {
	if at := int(tag & seatMask); at < len(r.seats) && r.seats[at].read != nil && r.seats[at].read.tag == tag {
		return r.seats[at].read
	}
	return nil
}

func (r *Reader[T]) vacate(at int) { r.seats[at].read, r.free = nil, append(r.free, at) }

func (read *Read[T]) turnEnd(now time.Time) time.Time {
	return now.Add(min(read.Patience/Turns, read.deadline.Sub(now)))
}

// End stops a read, if it has begun and not ended, with no event.
func (r *Reader[T]) End(read *Read[T]) {
	if read.ended || r.find(read.tag) != read {
		return
	}
	if read.proof != nil {
		r.spare = append(r.spare, read.proof)
	}
	if read.ended, read.proof, r.open = true, nil, r.open-1; read.Resent == 0 {
		r.vacate(int(read.tag & seatMask))
	}
}

func (r *Reader[T]) send(read *Read[T]) error {
	req := request{tag: read.tag, cookie: read.Peer.cookie, room: wide, item: read.Item, chunk: read.Chunk, base: read.Peer.Base}
	if read.Peer.narrow > 0 {
		req.room = Narrow
	}
	r.out = req.append(r.out[:0])
	r.Sent += uint64(len(r.out))
	return r.network.Send(read.to, r.out)
}

// Poll takes the answers that have arrived, and then acts on the timers that are
// due. It never waits. The data given to tell is good only during that call, in
// which reads may be ended but not begun.
func (r *Reader[T]) Poll(now time.Time, tell func(read *Read[T], event Event, data []byte)) {
	r.network.Receive(func(b []byte) {
		r.Received += uint64(len(b))
		r.take(b, tell)
	})
	elapsed := now.Sub(r.origin)
	for at := range r.seats {
		s := &r.seats[at]
		if s.read == nil || s.due > elapsed {
			continue
		}
		if s.due = s.read.turnEnd(now).Sub(r.origin); !s.read.ended {
			r.ring(now, s.read, tell)
		} else if !now.Before(s.read.deadline) {
			r.vacate(at)
		}
	}
}

// ring ends a read's turn.
func (r *Reader[T]) ring(now time.Time, read *Read[T], tell func(*Read[T], Event, []byte)) {
	// A long datagram may be what went missing.
	if read.turn++; read.turn == 1 && content.ChunkProofSize(read.Size, read.Chunk) > firstPiece {
		read.Peer.narrow = narrowReads
	}
	switch read.renewed = false; {
	case !now.Before(read.deadline):
		r.End(read)
		tell(read, Expired, nil)
	case read.Working:
		if read.turn%2 == 0 { // the proof may yet be lost
			_ = r.send(read) // it had a socket the first time
		}
	case read.turn == read.UnheardAfter:
		tell(read, Unheard, nil)
	case read.Resent < read.Resends:
		read.Resent++
		_ = r.send(read)
	}
}

// take acts on one datagram. Its sender is not checked: only the daemon knows the tag.
func (r *Reader[T]) take(b []byte, tell func(*Read[T], Event, []byte)) {
	a, ok := parseAnswer(b)
	read := r.find(a.tag)
	if !ok || read == nil {
		return
	} else if read.ended {
		if a.kind == kindPiece && a.offset == 0 {
			read.Peer.Surplus++
		}
		return
	}
	read.Peer.cookie, read.Heard = a.cookie, true
	event, data := Wrong, []byte(nil)
	switch a.kind {
	case kindCookie:
		if read.Greeting {
			event = Greeted
			break
		}
		if !read.renewed {
			read.renewed = true
			_ = r.send(read)
		}
		return
	case kindWorking:
		read.Working = true
		return
	case kindUnavailable:
		event = Unavailable
	case kindPiece:
		proof, whole := r.join(read, a)
		if !whole {
			return
		}
		var err error
		if data, err = content.VerifyChunkProof(proof, read.Item, read.Size, read.Chunk); err == nil {
			event = Proved
		}
	}
	r.End(read)
	tell(read, event, data)
}

// join returns the proof once it is whole. What is neither of the two pieces
// counts as whole, for the verifier to judge.
func (r *Reader[T]) join(read *Read[T], a answer) (proof []byte, whole bool) {
	length := content.ChunkProofSize(read.Size, read.Chunk)
	switch {
	case length > firstPiece && a.offset == 0 && len(a.piece) == firstPiece:
		read.pieces |= 1
	case length > firstPiece && a.offset == firstPiece && len(a.piece) == length-firstPiece:
		read.pieces |= 2
	default:
		return a.piece, true
	}
	if last := len(r.spare) - 1; read.proof == nil && last >= 0 {
		read.proof, r.spare = r.spare[last], r.spare[:last]
	} else if read.proof == nil {
		read.proof = new([content.MaxChunkProof]byte)
	}
	copy(read.proof[a.offset:], a.piece)
	return read.proof[:length], read.pieces == 1|2
}
