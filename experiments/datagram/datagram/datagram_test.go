package datagram

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// shelf is a Store of one item, whose proofs are too long for a narrow datagram.
type shelf struct {
	id    mesh.ItemID
	item  content.Item
	data  []byte
	err   error         // given instead of a proof
	spoil bool          // flips a bit of each proof
	disk  chan struct{} // if set, every read waits until it is closed
	reads atomic.Int32
}

func newShelf() *shelf {
	s := &shelf{data: make([]byte, 1<<20)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.data)
	s.id, s.item = content.InMemory(s.data)
	return s
}

func (s *shelf) AppendChunkProof(dst []byte, _ mesh.ItemID, chunk uint64) ([]byte, error) {
	if s.disk != nil {
		return dst, content.ErrWouldBlock
	}
	s.reads.Add(1)
	return s.prove(dst, chunk)
}

func (s *shelf) AwaitChunkProof(ctx context.Context, dst []byte, _ mesh.ItemID, chunk uint64) ([]byte, error) {
	s.reads.Add(1)
	select {
	case <-s.disk:
	case <-ctx.Done():
	}
	return s.prove(dst, chunk)
}

func (s *shelf) prove(dst []byte, chunk uint64) ([]byte, error) {
	proof, err := s.item.AppendChunkProof(dst, chunk)
	if s.spoil {
		proof[len(proof)-1] ^= 1
	}
	return proof, errors.Join(err, s.err)
}

// serve starts a server, and returns its address.
func serve(t testing.TB, s *shelf, listen string, lose func(length int) bool) netip.AddrPort {
	socket, err := Listen(t.Context(), listen)
	if err != nil {
		plain, lacking := net.ListenPacket("udp", listen)
		if lacking != nil {
			t.Skip("this machine lacks the address:", lacking)
		}
		_ = plain.Close()
		t.Fatal(err)
	}
	server := &Server{Store: func([]byte) Store { return s }, MaxWaiting: 8, Patience: time.Hour}
	if lose != nil {
		server.Lose = func(_ Store, length int) bool { return lose(length) }
	}
	runServer(t, server, socket)
	return socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

// trial is one Reader on a clock that moves only when the test says.
type trial struct {
	*Reader[int]
	t      *testing.T
	shelf  *shelf
	peer   Peer
	now    time.Time
	events []Event
}

const gap = time.Second

func newTrial(t *testing.T, s *shelf, at netip.AddrPort) *trial {
	r := &trial{Reader: NewReader[int](nil), t: t, shelf: s, peer: Peer{Addr: at}, now: time.Now()}
	t.Cleanup(r.Close)
	return r
}

func (r *trial) begin() *Read[int] {
	read := &Read[int]{Peer: &r.peer, Item: r.shelf.id, Size: r.shelf.item.Size, Chunk: 700, Patience: Turns * gap, Resends: Turns, UnheardAfter: 2}
	if err := r.Begin(r.now, read); err != nil {
		r.t.Fatal(err)
	}
	r.events = nil
	return read
}

func (r *trial) pass(d time.Duration) {
	r.now = r.now.Add(d)
	r.Poll(r.now, func(_ *Read[int], event Event, data []byte) {
		if r.events = append(r.events, event); event == Proved && !bytes.Equal(data, r.shelf.data[700<<10:][:1<<10]) {
			r.t.Error("other bytes were proved")
		}
	})
}

func (r *trial) until(done func() bool) {
	r.t.Helper()
	for limit := time.Now().Add(time.Minute); !done(); time.Sleep(200 * time.Microsecond) {
		if r.pass(0); time.Now().After(limit) {
			r.t.Fatalf("stuck after the events %v", r.events)
		}
	}
}

func (r *trial) expect(want ...Event) {
	r.t.Helper()
	r.until(func() bool { return r.Open() == 0 })
	if !slices.Equal(r.events, want) {
		r.t.Errorf("the events were %v, want %v", r.events, want)
	}
}

func TestEachAnswerGivesItsEvent(t *testing.T) {
	ready := make(chan struct{})
	close(ready)
	for _, listen := range []string{"127.0.0.1:0", "[::1]:0"} {
		for _, c := range []struct {
			err   error
			spoil bool
			want  Event
		}{{want: Proved}, {spoil: true, want: Wrong}, {err: fs.ErrNotExist, want: Wrong}, {err: content.ErrMismatch, want: Wrong}, {err: fs.ErrPermission, want: Unavailable}, {err: content.ErrNoStore, want: Unavailable}} {
			for _, disk := range []chan struct{}{nil, ready} {
				for _, narrow := range []int{0, narrowReads} {
					s := newShelf()
					s.err, s.spoil, s.disk = c.err, c.spoil, disk
					r := newTrial(t, s, serve(t, s, listen, nil))
					r.peer.narrow = narrow
					r.begin()
					r.expect(c.want)
				}
			}
		}
	}
}

func TestAPathThatDropsLongDatagramsIsAskedForPieces(t *testing.T) {
	s := newShelf()
	var dropped atomic.Int32
	r := newTrial(t, s, serve(t, s, "127.0.0.1:0", func(length int) bool { return length > Narrow && dropped.Add(1) > 0 }))
	r.begin()
	r.until(func() bool { return dropped.Load() == 1 })
	r.pass(gap)
	r.expect(Proved)
	r.begin()
	if r.expect(Proved); dropped.Load() != 1 {
		t.Error("the next read asked for a whole proof again")
	}
}

func TestAnyOneLostDatagramIsMadeUpFor(t *testing.T) {
	for lost := range int32(5) { // request, cookie, request, and two pieces
		s := newShelf()
		var seen atomic.Int32
		r := newTrial(t, s, serve(t, s, "127.0.0.1:0", func(int) bool { return seen.Add(1) == lost+1 }))
		r.peer.narrow = narrowReads
		r.begin()
		r.until(func() bool { return seen.Load() > lost })
		r.pass(gap)
		r.expect(Proved)
	}
}

// Otherwise a provider that leaves 12% of requests unanswered would seem to leave 1%.
func TestARequestThatArrivedGetsNoSecondChance(t *testing.T) {
	s := newShelf()
	s.disk = make(chan struct{})
	r := newTrial(t, s, serve(t, s, "127.0.0.1:0", nil))
	read := r.begin()
	r.until(func() bool { return s.reads.Load() == 1 })
	r.pass(gap)
	r.until(func() bool { return read.Working })
	for range Turns - 1 {
		r.pass(gap)
	}
	if r.expect(Expired); s.reads.Load() != 1 {
		t.Errorf("the store was asked %d times", s.reads.Load())
	}
}

func TestSilenceIsReportedOnceAndALateProofStillCounts(t *testing.T) {
	s := newShelf()
	s.disk = make(chan struct{})
	var blocked atomic.Bool
	r := newTrial(t, s, serve(t, s, "127.0.0.1:0", func(length int) bool { return blocked.Load() && length <= requestHead }))
	r.begin()
	r.until(func() bool { return s.reads.Load() == 1 })
	blocked.Store(true)
	for range Turns - 1 {
		r.pass(gap)
	}
	close(s.disk)
	r.expect(Unheard, Proved)
}

func TestAnUnprovenAddressGetsFewerBytesThanItSent(t *testing.T) {
	s := newShelf()
	at := serve(t, s, "127.0.0.1:0", nil)
	ask := func(from string, cookie uint64) answer {
		conn, err := net.DialUDP("udp", &net.UDPAddr{IP: net.ParseIP(from)}, net.UDPAddrFromAddrPort(at))
		if err != nil {
			t.Skip(err)
		}
		defer conn.Close()
		sent, _ := conn.Write((&request{cookie: cookie, room: wide, item: s.id}).append(nil))
		got := make([]byte, wide)
		n, _ := conn.Read(got)
		a, _ := parseAnswer(got[:n])
		if a.kind == kindCookie && n > sent {
			t.Errorf("%d bytes brought %d", sent, n)
		}
		return a
	}
	first := ask("127.0.0.1", 0)
	if other := ask("127.0.0.2", first.cookie); first.kind != kindCookie || other.kind != kindCookie || s.reads.Load() != 0 {
		t.Errorf("no cookie brought %#x, and another's %#x", first.kind, other.kind)
	}
	if own := ask("127.0.0.1", first.cookie); own.kind != kindPiece {
		t.Errorf("its own cookie brought %#x", own.kind)
	}
}

func TestCookiesExpire(t *testing.T) {
	for age, want := range map[time.Duration]bool{cookieLife / 2: true, cookieLife * 3 / 2: true, 2 * cookieLife: false} {
		var c cookies
		now, addr := time.Now(), netip.MustParseAddr("203.0.113.1")
		cookie, _ := c.check(now, addr, 0)
		c.check(now.Add(age*3/4), addr, 0)
		if _, ok := c.check(now.Add(age), addr, cookie); ok != want {
			t.Errorf("after %v: accepted is %v", age, ok)
		}
	}
}

func FuzzDatagramsDecodeExactlyAndProveNoOtherBytes(f *testing.F) {
	s := newShelf()
	proof, _ := s.prove(nil, 700)
	f.Add((&request{item: s.id, base: []byte("/7")}).append(nil), (&answer{kind: kindWorking}).append(nil))
	f.Add((&answer{kind: kindPiece, piece: proof}).append(nil), []byte{kindPiece})
	f.Add((&answer{kind: kindPiece, offset: firstPiece, piece: proof[firstPiece:]}).append(nil), (&answer{kind: kindPiece, piece: proof[:firstPiece]}).append(nil))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := NewReader[int](nil)
		r.seats = []seat[int]{{read: &Read[int]{Peer: new(Peer), Item: s.id, Size: s.item.Size, Chunk: 700, renewed: true}}}
		for _, b := range [][]byte{first, second} {
			req, isRequest := parseRequest(b)
			a, isAnswer := parseAnswer(b)
			if isRequest && (isAnswer || !bytes.Equal(req.append(nil), b)) || isAnswer && !bytes.Equal(a.append(nil), b) {
				t.Fatal("a datagram has two readings")
			}
			r.take(b, func(_ *Read[int], event Event, data []byte) {
				if event == Proved && !bytes.Equal(data, s.data[700<<10:][:1<<10]) {
					t.Fatal("other bytes were proved")
				}
			})
		}
	})
}
