package agree

import (
	"container/heap"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// A world runs Instances over a virtual network, and fails its test as soon as
// an honest one breaks a rule. Seats below liars belong to the adversary.
type world struct {
	t     testing.TB
	rng   *rand.Rand
	mesh  *meshtest.Mesh
	epoch mesh.Epoch
	liars int
	nodes []*node

	now    time.Duration
	queue  events
	serial int
	// delay returns a message's travel time, or false to lose it.
	delay func(from, to int) (time.Duration, bool)
	// overhear is told of every honest message.
	overhear func(from int, m message)
	// heavy has the time that is added to each fetch of some values.
	heavy map[mesh.Hash]time.Duration

	cast     map[ballot]mesh.Hash
	decision *mesh.Hash
	lastAt   time.Duration // when the latest decision was made
}

type ballot struct {
	seat int
	at   position
}

type node struct {
	in      *Instance // nil while down
	disk    []byte
	held    map[mesh.Hash]bool
	offer   *mesh.Hash
	wake    time.Duration
	decided bool
	bytesIn int
	slowBy  time.Duration // added to each of its fetches
}

func value(i int) mesh.Hash { return mesh.Hash{1, byte(i), byte(i >> 8)} }

// valid tells the values that a host would accept from junk.
func valid(v mesh.Hash) bool { return v[0] == 1 }

func newWorld(t testing.TB, seed uint64, n, liars int) *world {
	w := &world{
		t: t, rng: rand.New(rand.NewPCG(seed, 0)), mesh: meshtest.New(n), epoch: mesh.Epoch(seed + 1),
		liars: liars, cast: map[ballot]mesh.Hash{}, heavy: map[mesh.Hash]time.Duration{},
		delay:    func(int, int) (time.Duration, bool) { return 100 * time.Millisecond, true },
		overhear: func(int, message) {},
	}
	for range n {
		w.nodes = append(w.nodes, &node{held: map[mesh.Hash]bool{}})
	}
	return w
}

func (w *world) instance(seat int) *Instance {
	return New(Config{
		Epoch: w.epoch, Roster: w.mesh.Genesis.Charter.Roster, Seat: seat, Secret: w.mesh.Auditors[seat],
		Holds: func(v mesh.Hash) bool { return w.nodes[seat].held[v] },
	})
}

// boot starts a seat from its disk.
func (w *world) boot(seat int) {
	nd := w.nodes[seat]
	nd.in, nd.wake = w.instance(seat), never
	if nd.disk != nil {
		if err := nd.in.Restore(nd.disk); err != nil {
			w.t.Fatal(err)
		}
	}
	w.apply(seat, nd.in.Start(w.now))
	if nd.offer != nil {
		w.apply(seat, nd.in.Offer(w.now, *nd.offer))
	}
}

func (w *world) offer(seat int, v mesh.Hash) {
	nd := w.nodes[seat]
	nd.held[v], nd.offer = true, &v
	if nd.in != nil {
		w.apply(seat, nd.in.Offer(w.now, v))
	}
}

// launch boots every honest seat and gives it an offer.
func (w *world) launch(offer func(seat int) mesh.Hash) {
	for seat := w.liars; seat < len(w.nodes); seat++ {
		w.boot(seat)
		w.offer(seat, offer(seat))
	}
}

func (w *world) apply(seat int, fx Effects) {
	nd := w.nodes[seat]
	if fx.Save != nil {
		nd.disk = fx.Save
	}
	for _, e := range fx.Send {
		w.inspect(seat, e.Data)
		for to := range w.nodes {
			if to != seat && (e.To == Everyone || e.To == to) {
				w.post(seat, to, e.Data)
			}
		}
	}
	for _, want := range fx.Want {
		w.fetch(seat, want)
	}
	w.noteDecision(seat)
	if at, ok := nd.in.Wake(); ok && at < nd.wake {
		in := nd.in
		nd.wake = at
		w.at(at, func() {
			if nd.in == in && nd.wake == at {
				nd.wake = never
				w.apply(seat, in.Tick(w.now))
			}
		})
	}
}

func (w *world) inspect(seat int, data []byte) {
	m, err := decodeMessage(data, len(w.nodes))
	if err != nil || len(data) > maxMessage(len(w.nodes)) {
		w.t.Fatalf("seat %d sent a bad message of %d bytes: %v", seat, len(data), err)
	}
	if s, ok := m.(*status); ok {
		for _, v := range []*vote{s.prevote, s.precommit} {
			if v == nil {
				continue
			}
			b := ballot{seat, v.position()}
			if earlier, ok := w.cast[b]; ok && earlier != v.value {
				w.t.Fatalf("seat %d voted twice at %v", seat, b.at)
			}
			if !w.nodes[seat].held[v.value] && w.holders(v.value) < mesh.Quorum(len(w.nodes)) {
				w.t.Fatalf("seat %d voted for a value that neither it nor a quorum holds", seat)
			}
			w.cast[b] = v.value
		}
	}
	w.overhear(seat, m)
}

// holders counts the honest seats that hold a value, and the liars.
func (w *world) holders(v mesh.Hash) int {
	count := w.liars
	for _, nd := range w.nodes[w.liars:] {
		if nd.held[v] {
			count++
		}
	}
	return count
}

func (w *world) noteDecision(seat int) {
	nd := w.nodes[seat]
	v, ok := nd.in.Decision()
	if !ok {
		return
	}
	if !valid(v) {
		w.t.Fatalf("seat %d decided on junk", seat)
	}
	if w.decision != nil && *w.decision != v {
		w.t.Fatalf("two values were decided: %s and, at seat %d, %s", w.decision.Short(), seat, v.Short())
	}
	if w.decision = &v; !nd.decided && nd.held[v] {
		nd.decided, w.lastAt = true, w.now
	}
}

func (w *world) post(from, to int, data []byte) {
	if d, ok := w.delay(from, to); ok && to >= w.liars {
		w.at(w.now+d, func() { w.deliver(from, to, data) })
	}
}

func (w *world) deliver(from, to int, data []byte) {
	nd := w.nodes[to]
	if nd.in == nil {
		return
	}
	nd.bytesIn += len(data)
	fx, err := nd.in.Receive(w.now, from, data)
	if err != nil && from >= w.liars {
		w.t.Fatalf("seat %d refused an honest message: %v", to, err)
	}
	w.apply(to, fx)
}

// fetch plays the host: a round trip to a seat that has the value. Liars have
// every valid value, and serve it half the time, unless it is bait.
func (w *world) fetch(seat int, want Want) {
	out, ok1 := w.delay(seat, want.From)
	back, ok2 := w.delay(want.From, seat)
	from := w.nodes[want.From]
	serves := from.in != nil && from.held[want.Value] || want.From < w.liars && valid(want.Value) && !isBait(want.Value) && w.rng.IntN(2) == 0
	if !ok1 || !ok2 || !serves {
		return
	}
	w.at(w.now+out+back+w.nodes[seat].slowBy+w.heavy[want.Value], func() {
		if nd := w.nodes[seat]; nd.in != nil {
			nd.held[want.Value] = true
			w.apply(seat, nd.in.Tick(w.now))
		}
	})
}

// finish runs until every honest seat holds the decision, and returns when
// that was. It fails the test at the deadline.
func (w *world) finish(deadline time.Duration) time.Duration {
	w.t.Helper()
	if seat, late := w.undecidedAt(deadline); late {
		w.t.Fatalf("seat %d has not decided after %v, at %v", seat, w.now, w.nodes[seat].in.at)
	}
	return w.lastAt
}

// undecidedAt runs until every honest seat holds the decision, or returns one
// that does not at the deadline.
func (w *world) undecidedAt(deadline time.Duration) (seat int, late bool) {
	for seat := w.liars; seat < len(w.nodes); seat++ {
		for !w.nodes[seat].decided {
			if len(w.queue) == 0 || w.now > deadline {
				return seat, true
			}
			w.step()
		}
	}
	return 0, false
}

func (w *world) runUntil(t time.Duration) {
	for len(w.queue) > 0 && w.queue[0].at <= t {
		w.step()
	}
	w.now = t
}

func (w *world) step() {
	e := heap.Pop(&w.queue).(event)
	w.now = e.at
	e.do()
}

func (w *world) at(t time.Duration, do func()) {
	w.serial++
	heap.Push(&w.queue, event{max(t, w.now), w.serial, do})
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d))) }

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type events []event

func (q events) Len() int { return len(q) }
func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(event)) }
func (q *events) Pop() any {
	e := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return e
}

// maxMessage returns the size that no message, record or Show exceeds in a
// roster of n.
func maxMessage(n int) int {
	return 512 + max(mesh.Quorum(n)*(len(keys.Signature{})+2), (maxHeld+maxAvailable)*len(mesh.Hash{}))
}

// seeds returns how many of a test's seeds to run: all, or a sixth under -short.
func seeds(all uint64) uint64 {
	if testing.Short() {
		return all / 6
	}
	return all
}
