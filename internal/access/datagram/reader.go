package datagram

import (
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// triesPerAnswer is how many times a request may be sent, evenly spaced, within its patience.
	triesPerAnswer = 8
	// unheardAfter is how many tries may bring neither the proof nor word of it before
	// that is reported. An Expected read has one more.
	unheardAfter = 2
	// narrowReads is for how many reads a daemon is asked for pieces, once a whole proof has gone missing.
	narrowReads = 64
	// maxPerPoll bounds the datagrams that one Poll takes from a socket, so that a flood cannot hold it.
	maxPerPoll = 4096
)

// ErrNoSource means that none of the Reader's source addresses is of the daemon's family.
var ErrNoSource = errors.New("no source address can reach it")

// Peer is what a Reader remembers of one provider between reads.
type Peer struct {
	// Addr is where its daemon listens. The caller must have put it through the address guard.
	Addr netip.AddrPort
	// Base is the path of its URL, with no final slash.
	Base []byte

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
	// Unheard means that datagrams do not seem to get through. It comes at most
	// once. The read goes on, at half the pace.
	Unheard
	// Greeted ends a Greeting: a daemon is there, and its cookie is known.
	Greeted
	// Expired means that the read's patience has run out.
	Expired
)

// Read asks for one chunk. The caller sets the exported fields, and Note is its own.
type Read[T any] struct {
	Peer        *Peer
	Item        mesh.ItemID
	Size, Chunk uint64
	Patience    time.Duration
	// Expected says that the daemon has answered before.
	Expected bool
	// Greeting asks for nothing but a cookie, of a daemon that has given none.
	Greeting bool
	Note     T

	tag      uint64
	socket   int
	to       netip.AddrPort
	deadline time.Time
	sent     uint8 // tries on a timer
	renewed  bool  // a cookie has been answered since the last of those
	working  bool  // the daemon has the request, so a connection would be a second chance
	unheard  bool
	ended    bool
	pieces   uint8 // a bit for each that is in proof
	proof    *[content.MaxChunkProof]byte
}

// timer is kept apart from its read, so that looking through thousands touches none.
type timer[T any] struct {
	due  time.Duration // from Reader.origin
	read *Read[T]
}

// Reader makes many reads at once on its caller's goroutine, with no timer or
// goroutine of its own. It is not safe for concurrent use.
type Reader[T any] struct {
	sources  []netip.Addr
	families [2]sockets // IPv4 and IPv6, opened when first needed
	tags     *mathrand.ChaCha8
	byTag    map[uint64]*Read[T]
	timers   []timer[T] // of open reads, and of those that ended before their timer was due
	origin   time.Time
	spare    []*[content.MaxChunkProof]byte
	in, out  []byte

	// Received and Sent count the bytes of datagrams.
	Received, Sent uint64
}

// NewReader returns a Reader, which must be closed. If there are sources, it
// sends only from the first of each family, and so gives no other away.
func NewReader[T any](sources []netip.Addr) *Reader[T] {
	if len(sources) == 0 {
		sources = []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()}
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // never fails
	return &Reader[T]{sources: sources, origin: time.Now(), tags: mathrand.NewChaCha8(seed), byTag: map[uint64]*Read[T]{}, in: make([]byte, wide+1)}
}

// Close releases the sockets. Open reads get no further event.
func (r *Reader[T]) Close() {
	r.families[0].close()
	r.families[1].close()
}

// Open returns the number of reads that have not ended.
func (r *Reader[T]) Open() int { return len(r.byTag) }

func (r *Reader[T]) family(addr netip.Addr) *sockets {
	if addr.Is4() {
		return &r.families[0]
	}
	return &r.families[1]
}

// Begin sends a read. It fails only if this machine has no socket to send it from.
func (r *Reader[T]) Begin(now time.Time, read *Read[T]) error {
	read.to = read.Peer.Addr
	family := r.family(read.to.Addr())
	if len(family.fds) == 0 {
		i := slices.IndexFunc(r.sources, func(source netip.Addr) bool { return source.Is4() == read.to.Addr().Is4() })
		if i < 0 {
			return ErrNoSource
		}
		if err := family.open(r.sources[i]); err != nil {
			return err
		}
	}
	read.tag, read.socket, read.deadline = r.tags.Uint64(), family.pick(), now.Add(read.Patience)
	read.Peer.narrow = max(read.Peer.narrow-1, 0)
	r.byTag[read.tag] = read
	r.timers = append(r.timers, timer[T]{r.try(now, read).Sub(r.origin), read})
	return nil
}

// End stops a read, unless it has ended, with no event.
func (r *Reader[T]) End(read *Read[T]) {
	if read.proof != nil {
		r.spare = append(r.spare, read.proof)
	}
	read.ended, read.proof = true, nil
	delete(r.byTag, read.tag)
}

// try sends a read and returns when its timer is next due. A long datagram may be
// what went missing, so every try but the first asks for pieces.
func (r *Reader[T]) try(now time.Time, read *Read[T]) (due time.Time) {
	if read.sent == 1 && content.ChunkProofSize(read.Size, read.Chunk) > firstPiece {
		read.Peer.narrow = narrowReads
	}
	read.sent, read.renewed = read.sent+1, false
	r.send(read)
	return now.Add(min(read.Patience/triesPerAnswer, read.deadline.Sub(now)))
}

func (r *Reader[T]) send(read *Read[T]) {
	req := request{tag: read.tag, cookie: read.Peer.cookie, room: wide, item: read.Item, chunk: read.Chunk, base: read.Peer.Base}
	if read.Peer.narrow > 0 {
		req.room = Narrow
	}
	r.out = req.append(r.out[:0])
	if unix.Sendto(read.socket, r.out, 0, r.family(read.to.Addr()).address(read.to)) == nil { // otherwise it is as if lost
		r.Sent += uint64(len(r.out))
	}
}

// Poll takes the answers that have arrived, and then acts on the timers that are
// due. It never waits. The data given to tell is good only during that call, in
// which reads may be ended but not begun.
func (r *Reader[T]) Poll(now time.Time, tell func(read *Read[T], event Event, data []byte)) {
	for f := range r.families {
		for _, fd := range r.families[f].fds {
			for range maxPerPoll {
				n, err := unix.Read(fd, r.in)
				if err != nil {
					break
				}
				r.Received += uint64(n)
				r.take(r.in[:n], tell)
			}
		}
	}
	left, elapsed := r.timers[:0], now.Sub(r.origin)
	for _, t := range r.timers {
		if t.due <= elapsed {
			if t.due = r.ring(now, t.read, tell).Sub(r.origin); t.read.ended {
				continue
			}
		}
		left = append(left, t)
	}
	clear(r.timers[len(left):])
	r.timers = left
}

// ring acts on a timer that is due, and returns when it is due again.
func (r *Reader[T]) ring(now time.Time, read *Read[T], tell func(*Read[T], Event, []byte)) (due time.Time) {
	switch {
	case read.ended:
	case !now.Before(read.deadline):
		r.End(read)
		tell(read, Expired, nil)
	case read.working || read.sent < unheardAfter || read.sent == unheardAfter && read.Expected:
		return r.try(now, read)
	case read.unheard:
		read.renewed = false
		r.send(read)
	default:
		read.unheard = true
		tell(read, Unheard, nil)
	}
	return now.Add(min(2*read.Patience/triesPerAnswer, read.deadline.Sub(now)))
}

// take acts on one datagram. Its sender is not checked: only the daemon knows the tag.
func (r *Reader[T]) take(b []byte, tell func(*Read[T], Event, []byte)) {
	a, ok := parseAnswer(b)
	read := r.byTag[a.tag]
	if !ok || read == nil {
		return
	}
	read.Peer.cookie = a.cookie
	event, data := Wrong, []byte(nil)
	switch a.kind {
	case kindCookie:
		if read.Greeting {
			event = Greeted
			break
		}
		if !read.renewed {
			read.renewed = true
			r.send(read)
		}
		return
	case kindWorking:
		read.working = true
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
