package exchange

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Fork is two different headers that one author signed for one slot.
type Fork [2]batch.Signed

// Batch returns the version of a slot that arrived first, or nil.
func (p *Pool) Batch(seat int, slot mesh.Slot) *batch.Batch {
	if int(slot) >= p.Slots {
		return nil
	}
	return p.batches[p.Position(seat, slot)]
}

// Latest returns the last batch held from a seat, or nil.
func (p *Pool) Latest(seat int) *batch.Batch {
	for slot := p.Slots - 1; slot >= 0; slot-- {
		if b := p.Batch(seat, mesh.Slot(slot)); b != nil {
			return b
		}
	}
	return nil
}

// Publish adds our own valid batch for a slot that has none. Unless push is
// set, peers fetch it when they next hear our Progress.
func (p *Pool) Publish(now time.Duration, b *batch.Batch, push bool) {
	p.now, p.own[b.Slot].since = now, now
	p.store(p.Position(p.cfg.Seat, b.Slot), b)
	if push {
		p.send(Everyone, &Batch{b.Bytes()})
	}
}

// Accept is Receive for a Batch message that the caller has opened under Scope.
// It lets a thousand pools in one process share one copy of each batch.
func (p *Pool) Accept(now time.Duration, from int, b *batch.Batch) error {
	p.now = now
	pos, isNew, err := p.screen(from, &b.Signed)
	if isNew {
		p.accept(pos, b)
	}
	return err
}

func (p *Pool) hearBatch(from int, m *Batch) error {
	header, err := batch.Peek(m.Raw)
	if err != nil {
		return err
	}
	pos, isNew, err := p.screen(from, &header)
	if !isNew {
		return err
	}
	b, err := p.Open(m.Raw)
	if err != nil {
		return err
	}
	p.accept(pos, b)
	return nil
}

// screen reports whether a batch with this header is worth opening. A repeat
// costs one hash, and a second version is kept only as proof.
func (p *Pool) screen(from int, header *batch.Signed) (pos uint, isNew bool, err error) {
	if pos, err = p.locate(&header.Header); err != nil {
		return 0, false, err
	}
	if p.settled.Test(pos) {
		return pos, false, p.compare(pos, header, nil)
	}
	p.delivered(from, pos)
	return pos, pos < p.horizon || p.missing.Test(pos), nil
}

func (p *Pool) accept(pos uint, b *batch.Batch) {
	p.store(pos, b)
	p.out.Accepted = append(p.out.Accepted, b)
}

func (p *Pool) store(pos uint, b *batch.Batch) {
	p.hold(pos, b)
	p.save(&Batch{b.Bytes()})
	p.acknowledge(pos)
}

func (p *Pool) hold(pos uint, b *batch.Batch) {
	p.batches[pos] = b
	p.heldBytes += len(b.Bytes())
	if p.sealed != nil {
		p.unsealed++
	}
	p.held.Set(pos)
	p.heldIDs.set(pos, b.ID())
	p.settle(pos)
}

func (p *Pool) restoreBatch(m *Batch) error {
	b, err := batch.Reopen(p.Mesh, m.Raw)
	if err != nil {
		return err
	}
	pos, err := p.locate(&b.Header)
	if err != nil {
		return err
	}
	if first := p.batches[pos]; first != nil && first.ID() != b.ID() {
		return invalidf("log: it has two versions of slot %d of auditor %d", b.Slot, b.Author)
	}
	p.hold(pos, b)
	if p.seatAt(pos) == p.cfg.Seat {
		p.owed.Set(pos)
	}
	return nil
}

func (p *Pool) hearHeaders(m *Headers) error {
	for i := range m.Signed {
		pos, err := p.locate(&m.Signed[i].Header)
		if err != nil {
			return err
		}
		var previous *batch.Signed
		if i > 0 && sameSlot(&m.Signed[i-1], &m.Signed[i]) {
			previous = &m.Signed[i-1]
		}
		if err := p.compare(pos, &m.Signed[i], previous); err != nil {
			return err
		}
	}
	return nil
}

// compare looks for a fork between header and our batch at pos, or failing
// that another header for pos, which may be nil.
func (p *Pool) compare(pos uint, header, other *batch.Signed) error {
	if b := p.batches[pos]; b != nil && b.Header != header.Header {
		other = &b.Signed
	}
	if p.forks[p.seatAt(pos)] != nil || other == nil || other.Header == header.Header {
		return nil
	}
	fork := Fork{*other, *header}
	seat, err := p.verifyFork(&fork)
	if err == nil {
		p.learnFork(seat, &fork)
	}
	return err
}

// verifyFork returns the seat that a fork proves faulty.
func (sc Scope) verifyFork(f *Fork) (int, error) {
	if err := (inputs.Fork{Proof: *f}).Verify(sc.Scope, sc.Epoch); err != nil {
		return 0, err
	}
	seat, _ := sc.Charter.Roster.Seat(f[0].Author)
	return seat, nil
}

// learnFork keeps the first proof against a seat, and stops taking its batches.
// Those already held stay: a proposer that lacks the proof needs their bodies.
func (p *Pool) learnFork(seat int, f *Fork) {
	if p.forks[seat] != nil {
		return
	}
	p.forks[seat] = f
	p.forkCount++
	p.save(&Headers{f[:]})
	p.out.Forked = append(p.out.Forked, f[0].Author)
	for slot := range mesh.Slot(p.Slots) {
		p.settle(p.Position(seat, slot))
	}
	p.stir()
}

func sameSlot(a, b *batch.Signed) bool {
	return a.Epoch == b.Epoch && a.Author == b.Author && a.Slot == b.Slot
}
