package exchange

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxOwed bounds the hashes and the proofs remembered for one peer. It exceeds
// what an honest one can have been asked for and not yet sent.
const maxOwed = 4 * maxWanted

// maxRepeats is how many repeated requests are remembered for one peer.
const maxRepeats = 2 * window

// Debts are what each peer is due to send in an epoch: its own batches,
// acknowledgements of ours, and what it has been asked for. An answer may come
// late, or after another peer's copy, through no fault of its sender. All else
// that an honest peer sends is small and slow, so the caller can hold it to a low rate.
//
// Debts are small, and can be kept after their Pool for the answers still on their way.
type Debts struct {
	Scope
	peers []debt
}

type debt struct {
	pushed  bitset.BitSet      // by slot
	acked   bitset.BitSet      // by slot
	batches bitset.BitSet      // by position
	hashes  map[mesh.Hash]bool // of listings, spares and proposals
	proofs  int
	repeats []thing // asked for again while still owed, oldest first
}

// A thing is asked for by its hash, or else by its position.
type thing struct {
	hash mesh.Hash
	pos  uint
}

// Debts returns the pool's debts.
func (p *Pool) Debts() *Debts { return p.debts }

// note records what an outgoing message asks a seat for. A slow peer answers
// every repeat of a request, so those count too once we have sealed. Before
// that they are rare, and a liar could save them up for a whole epoch.
func (all *Debts) note(to int, msg Message, sealed bool) {
	owe := func(t thing) {
		if d := &all.peers[to]; !d.add(t) && sealed {
			d.repeats = append(d.repeats[max(0, len(d.repeats)+1-maxRepeats):], t)
		}
	}
	switch m := msg.(type) {
	case *Query:
		owe(thing{hash: m.Digest})
	case *Want:
		d := &all.peers[to]
		// A request for a forker's batch is answered with the proof.
		d.proofs = min(d.proofs+len(m.Headers)+len(m.Batches), maxOwed)
		for _, pos := range m.Batches {
			owe(thing{pos: pos})
		}
		for _, v := range m.Spares {
			owe(thing{hash: v.ID})
		}
		for _, value := range m.Proposals {
			owe(thing{hash: value})
		}
	}
}

// Awaited reports whether a seat was due to send this message, and strikes it off.
func (all *Debts) Awaited(from int, msg Message) bool {
	d := &all.peers[from]
	switch m := msg.(type) {
	case *Batch:
		header, pos, ok := all.peek(m.Raw)
		return ok && (all.seatAt(pos) == from && first(&d.pushed, header.Slot) || d.pay(thing{pos: pos}))
	case *Ack:
		return first(&d.acked, m.Slot)
	case *Spare:
		header, _, ok := all.peek(m.Raw)
		return ok && d.pay(thing{hash: header.ID(all.Mesh)})
	case *Listing:
		return len(m.Explicit) <= all.Positions() && d.pay(thing{hash: m.Digest})
	case *Proposal:
		return len(m.Seals) <= all.Seats() && len(m.Forks) <= all.Seats() && d.pay(thing{hash: m.Value})
	case *Headers:
		owed := 2*d.proofs >= len(m.Signed) && len(m.Signed) > 0
		d.proofs = max(d.proofs-(len(m.Signed)+1)/2, 0)
		return owed
	}
	return false
}

func (all *Debts) peek(raw []byte) (header batch.Signed, pos uint, ok bool) {
	header, err := batch.Peek(raw)
	if err == nil {
		pos, err = all.locate(&header.Header)
	}
	return header, pos, err == nil && len(raw) <= batch.Limit(all.Charter)
}

// first adds a slot to those seen, and reports whether it is new.
func first(seen *bitset.BitSet, slot mesh.Slot) bool {
	isNew := !seen.Test(uint(slot))
	seen.Set(uint(slot))
	return isNew
}

// add reports whether t was not owed already.
func (d *debt) add(t thing) (isNew bool) {
	if isNew = !d.owes(t); t.hash == (mesh.Hash{}) {
		d.batches.Set(t.pos)
		return isNew
	}
	if d.hashes == nil || len(d.hashes) == maxOwed {
		d.hashes = map[mesh.Hash]bool{}
	}
	d.hashes[t.hash] = true
	return isNew
}

func (d *debt) owes(t thing) bool {
	return d.hashes[t.hash] || t.hash == mesh.Hash{} && d.batches.Test(t.pos)
}

// pay strikes off one request for t, and reports whether there was any.
func (d *debt) pay(t thing) bool {
	if i := slices.Index(d.repeats, t); i >= 0 {
		d.repeats = slices.Delete(d.repeats, i, i+1)
		return true
	}
	owed := d.owes(t)
	if delete(d.hashes, t.hash); t.hash == (mesh.Hash{}) {
		d.batches.Clear(t.pos)
	}
	return owed
}
