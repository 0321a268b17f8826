package auditsim

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// set is a set of auditors or of providers, by ID.
type set uint64

const everyone = ^set(0)

func one[ID ~uint32](id ID) set          { return 1 << id }
func (s set) has(id mesh.AuditorID) bool { return s&one(id) != 0 }
func (s set) size() int                  { return bits.OnesCount64(uint64(s)) }

func seats(roster mesh.Roster) (s set) {
	for i := range roster {
		s |= one(roster[i].ID)
	}
	return s
}

// reach is whom an auditor can exchange packets with. A cut in one direction is
// one in both, since a ping, a read and a batch each need an answer.
type reach struct{ peers, providers set }

// A fault takes some reach from some auditors for a time.
type fault struct {
	from, to time.Duration
	of       set
	loses    reach
}

// network is every auditor's reach through a whole run.
type network struct {
	faults  []fault
	changes []time.Duration // rising
	reaches [][]reach       // from each change on, by auditor
	// refuses makes a read across a cut fail at once, and not after the time to answer.
	refuses bool
}

// cut parts two sets of auditors, and the first from some providers.
func (n *network) cut(from, to time.Duration, these, those, providers set) {
	n.faults = append(n.faults, fault{from, to, these, reach{those, providers}}, fault{from, to, those, reach{peers: these}})
}

// build works out the reaches from the faults.
func (n *network) build(auditors int) {
	n.changes = []time.Duration{-forever}
	for _, f := range n.faults {
		n.changes = append(n.changes, f.from, f.to)
	}
	slices.Sort(n.changes)
	n.changes = slices.Compact(n.changes)
	for _, t := range n.changes {
		reaches := slices.Repeat([]reach{{everyone, everyone}}, auditors)
		for _, f := range n.faults {
			for a := 0; f.from <= t && t < f.to && a < auditors; a++ {
				if self := mesh.AuditorID(a); f.of.has(self) {
					reaches[a].peers &^= f.loses.peers &^ one(self)
					reaches[a].providers &^= f.loses.providers
				}
			}
		}
		n.reaches = append(n.reaches, reaches)
	}
}

// between yields each reach that an auditor has from from to to.
func (n *network) between(a mesh.AuditorID, from, to time.Duration) iter.Seq[reach] {
	return func(yield func(reach) bool) {
		i, exact := slices.BinarySearch(n.changes, from)
		if !exact {
			i--
		}
		for i < len(n.changes) && n.changes[i] <= to && yield(n.reaches[i][a]) {
			i++
		}
	}
}

// during returns whom an auditor reaches at some time from from to to.
func (n *network) during(a mesh.AuditorID, from, to time.Duration) (ever reach) {
	for r := range n.between(a, from, to) {
		ever = reach{ever.peers | r.peers, ever.providers | r.providers}
	}
	return ever
}

// pickFaults sets up to three faults, which may overlap.
func (w *world) pickFaults() {
	w.net.refuses = w.chance(0.3)
	calm := w.start(epochs) - 2*w.schedule.SlotLength()
	for range w.rand.IntN(4) {
		if w.faultless || w.Lines {
			break
		}
		from := w.between(0, calm-time.Second)
		lasts := []time.Duration{w.between(time.Second/10, answerTime), w.between(answerTime, w.start(2)), w.between(w.start(2), w.start(4))}
		w.addFault(from, min(from+lasts[w.rand.IntN(len(lasts))], calm), calm)
	}
	w.net.build(len(w.auditors))
	for _, t := range w.net.changes[1:] {
		w.at(t, w.spread)
	}
}

func (w *world) addFault(from, to, calm time.Duration) {
	side, far := set(w.rand.Uint64()), set(w.rand.Uint64())
	if w.chance(0.3) {
		side &= set(w.rand.Uint64())
	}
	other := ^side
	if w.chance(0.5) { // the liars have machines on both sides
		side, other = side&^w.liars, other&^w.liars
	}
	split := func(from, to time.Duration) {
		w.net.cut(from, to, side, other, far)
		w.net.cut(from, to, other, side, ^far)
	}
	victim := w.auditors[w.rand.IntN(len(w.auditors))]
	kind := []string{"split", "flapping", "bridged", "one-way", "providers return late", "stall", "crash"}[w.rand.IntN(7)]
	switch kind {
	case "split":
		split(from, to)
	case "flapping":
		for t := from; t < to; t += w.between(time.Second, 3*answerTime) {
			end := min(t+w.between(time.Second/10, 2*answerTime), calm)
			split(t, end)
			t = end
		}
	case "bridged":
		side, other = side&^one(victim.id), other&^one(victim.id)
		split(from, to)
	case "one-way": // what one side sends is lost, so only it loses providers
		w.net.cut(from, to, side, other, far)
	case "providers return late":
		side = one(victim.id) | side&set(w.rand.Uint64())
		w.net.cut(from, to, side, ^side, everyone)
		if far%3 == 0 { // as after a power cut at every site
			side = everyone
			w.net.cut(from, to, everyone, everyone, everyone)
		}
		w.net.cut(to, min(to+w.between(0, 3*w.schedule.SlotLength()), calm), side, 0, everyone)
	default:
		side = one(victim.id)
		w.net.cut(from, to, side, everyone, 0)
		w.at(from, func() { victim.halt(to, kind == "crash") })
	}
	w.trace("%s from %v to %v: auditors %b, providers %06b", kind, from, to, side&(1<<len(w.auditors)-1), far&(1<<providerCount-1))
}
