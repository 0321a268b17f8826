package exchange

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Answers are far larger than questions, so each peer has allowances in each
// epoch. Questions past them are dropped, and an honest peer asks elsewhere.
//
// The allowances are shares of a total, because f liars can spend theirs at the
// same moment. Batches have the smaller one: everyone can supply those, while
// a listing or a proposal may have only one source. But liars can hand all their
// batches to one auditor, so it may at first serve what it holds a few times over.
const (
	serveBurst = 2 << 20  // bytes; the most for one peer, however small the roster
	batchBurst = 16 << 20 // bytes for all peers together
	otherBurst = 96 << 20
	// heldCopies is how often, by bytes, all peers together can have what we hold.
	heldCopies = 3
	// refillTime is how long a spent allowance takes to come back.
	refillTime = 6 * time.Second
	// itemCost is added to each thing served, for the signing and framing.
	itemCost = 512
)

// allowances are what a peer may still be served.
type allowances struct{ batches, other Allowance }

func newAllowances() allowances {
	return allowances{NewAllowance(refillTime), NewAllowance(refillTime)}
}

// afford charges a peer for an answer of size bytes, unless it is already in debt.
func (p *Pool) afford(seat, size int) bool {
	return p.charge(p.peers[seat].other, 0, otherBurst, size)
}

// inDebt reports whether afford would refuse, so that nothing is read from the overflow in vain.
func (p *Pool) inDebt(seat int) bool { return p.peers[seat].other.Balance(p.now) < 0 }

// affordBatch is afford for the answer to a request for a batch.
func (p *Pool) affordBatch(seat, size int) bool {
	credit := refillTime * time.Duration(max(heldCopies*p.heldBytes-batchBurst, 0)>>10) / (batchBurst >> 10)
	return p.charge(p.peers[seat].batches, credit, batchBurst, size)
}

// charge draws on an allowance that gains a share of total bytes in each
// refillTime, unless its debt is already over credit.
func (p *Pool) charge(a Allowance, credit time.Duration, total, size int) bool {
	if a.Balance(p.now) < -credit {
		return false
	}
	share := min(total/p.Seats(), serveBurst)
	a.Spend(p.now, refillTime*time.Duration(size+itemCost)/time.Duration(share))
	return true
}

func (p *Pool) hearWant(from int, m *Want) error {
	positions := slices.Concat(m.Batches, m.Headers, m.Acks)
	for _, v := range m.Spares {
		positions = append(positions, v.Position)
	}
	if len(positions) > 0 && int(slices.Max(positions)) >= p.Positions() {
		return invalidf("request: the epoch has only %d positions", p.Positions())
	}
	for _, value := range m.Proposals {
		if p.inDebt(from) {
			break
		}
		if pr := p.heldProposal(value); pr != nil && p.afford(from, pr.size()) {
			p.send(from, pr)
		}
	}
	for _, pos := range m.Acks {
		if p.batches[pos] != nil && p.seatAt(pos) == from && p.afford(from, 4*itemCost) {
			p.acknowledge(pos)
		}
	}
	for _, v := range m.Spares {
		if p.inDebt(from) {
			break
		}
		if b := p.findBody(v); b != nil && p.afford(from, len(b.Bytes())) {
			p.send(from, &Spare{b.Bytes()})
		}
	}
	p.serveHeaders(from, slices.Concat(m.Headers, p.serveBatches(from, m.Batches)))
	return nil
}

// serveBatches returns the positions whose authors have forked. For those the
// proof is smaller than the batch, and saves the peer from fetching any more.
func (p *Pool) serveBatches(to int, positions []uint) (forked []uint) {
	for _, pos := range positions {
		if p.forks[p.seatAt(pos)] != nil {
			if p.affordBatch(to, 0) {
				forked = append(forked, pos)
			}
		} else if b := p.batches[pos]; b != nil && p.affordBatch(to, len(b.Bytes())) {
			p.send(to, &Batch{b.Bytes()})
		}
	}
	return forked
}

// serveHeaders sends one piece of evidence an author: the proof of its fork, or
// failing that our header at the position.
func (p *Pool) serveHeaders(to int, positions []uint) {
	var signed []batch.Signed
	served := map[int]bool{}
	for _, pos := range positions {
		seat := p.seatAt(pos)
		if served[seat] || len(served) == maxWanted || !p.settled.Test(pos) || !p.afford(to, 0) {
			continue
		}
		served[seat] = true
		if fork := p.forks[seat]; fork != nil {
			signed = append(signed, fork[:]...)
		} else {
			signed = append(signed, p.batches[pos].Signed)
		}
	}
	if signed != nil {
		p.send(to, &Headers{signed})
	}
}

// Invited reports whether a message is a seat's first query about a listing of a
// proposal that we hold. A voter may have to ask about hundreds.
func (p *Pool) Invited(from int, msg Message) bool {
	q, ok := msg.(*Query)
	if !ok {
		return false
	}
	l := p.findListing(q.Digest)
	return l != nil && l.saved && !l.served.Test(uint(from))
}

// hearQuery sends a listing as a difference from what the peer holds.
func (p *Pool) hearQuery(from int, m *Query) error {
	if len(m.Prints) != (p.Seats()+p.Slots)*printSize {
		return invalidf("query: %d bytes of prints for %d seats", len(m.Prints), p.Seats())
	}
	l := p.findListing(m.Digest)
	if l == nil || !p.afford(from, 0) {
		return nil
	}
	explicit := p.difference(l, m.Prints)
	// A voter must get all of a proposal's listings, however many versions they
	// name. So those entries are free, once.
	charged := len(explicit)
	if !l.served.Test(uint(from)) {
		l.served.Set(uint(from))
		charged = max(charged-len(l.others), 0)
		if p.listings[m.Digest] == nil {
			p.moveListingOut(l)
		}
	}
	p.afford(from, charged*len(mesh.Hash{}))
	p.send(from, &Listing{m.Digest, NewInventory(l.positions, p.Seats(), p.Slots), explicit})
	return nil
}
