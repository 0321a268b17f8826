package replica

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A seal must name every batch that its signer has acknowledged and that gets a receipt. In a forgotten epoch, or in
// one that its folder's mark covers, the auditor cannot tell which those are. So it seals only once it holds one of these:
//
//   - Every other seat's own batches, as reported since this start. An honest author has a batch before anyone acknowledges it.
//   - All that a quorum of the others have sealed. Beside f liars, one of those is honest and has signed the receipt
//     too. Their reports would not do, since a peer that has not sealed may still complete the receipt.
//
// A liar can still get its own batch left out, much as it can void that by a fork.
//
// A peer that says that it has forgotten too counts without a seal, or the two could wait for each other for good.
// A liar gains nothing by saying so, since it could as well seal nothing.

// mayLackRecords reports whether this auditor may have acknowledged or sealed things in e that its log lacks.
// A person's word ends a mark, and with it the wait of an epoch that is not forgotten.
func (m *Machine) mayLackRecords(e *epoch) bool {
	return e.forgotten || m.marked() && e.Epoch <= m.stamp.MarkedTo
}

// sealWait tracks the wait of such an epoch for the others' seals.
type sealWait struct {
	authored   map[int][]mesh.Slot // by seat, from its first report
	alsoForgot bitset.BitSet       // by seat
	sayAt      time.Duration       // when to send Forgot next; zero until the wait has begun
	excused    bool                // a person has ended the wait
}

// noteAuthored keeps which of its own batches a peer holds, if our seal of e will depend on that.
func (m *Machine) noteAuthored(e *epoch, seat int, held exchange.Inventory) {
	if _, noted := e.authored[seat]; noted || !m.mayLackRecords(e) {
		return
	}
	var slots []mesh.Slot
	positions := held.Expand(e.Seats(), e.Slots)
	for slot := range mesh.Slot(e.Slots) {
		if positions.Test(e.Position(seat, slot)) {
			slots = append(slots, slot)
		}
	}
	e.authored[seat] = slots
}

// holdsAllAuthored reports whether every other seat has reported, and we hold the batches that it had made by then.
func (e *epoch) holdsAllAuthored() bool {
	for seat, slots := range e.authored {
		for _, slot := range slots {
			if e.pool.Batch(seat, slot) == nil {
				return false
			}
		}
	}
	return len(e.authored) == len(e.others)
}

// missingSeals returns how many more peers must seal e before this auditor may.
func (m *Machine) missingSeals(e *epoch) int {
	if !e.seated() || !m.mayLackRecords(e) || e.excused || e.sealed() || e.holdsAllAuthored() {
		return 0
	}
	missing := e.Charter.Roster.Quorum()
	for seat := range e.ids {
		if e.pool.HasUsableSeal(seat) || e.alsoForgot.Test(uint(seat)) {
			missing--
		}
	}
	return max(missing, 0)
}

// awaitSeals reports whether our seal of e must wait for others, and keeps telling them so.
func (m *Machine) awaitSeals(e *epoch) bool {
	if m.missingSeals(e) == 0 {
		return false
	}
	if m.due(e.sayAt) {
		e.sayAt = m.now.Mono + m.hurried()
		m.due(e.sayAt)
		m.send(e.others, e.Epoch, Forgot{})
	}
	return true
}

// excuse ends the wait of the forgotten epochs for good. Nothing more is acknowledged
// in those, so no later start can have forgotten more than the person has given up.
func (m *Machine) excuse() {
	for _, e := range m.open {
		if e.seated() && e.forgotten && !e.excused {
			e.excused = true
			m.save(e.Epoch, excused{})
		}
	}
}

// lackingSeals returns how many more the auditor waits for, apart from the moment that a healthy close takes.
func (m *Machine) lackingSeals() int {
	if e := m.open[0]; e.sayAt != 0 && e.ripe && m.now.Mono > e.ripeAt+maxAdoptWait {
		return m.missingSeals(e)
	}
	return 0
}

// needsPerson reports whether only a person's word counts for this auditor.
func (m *Machine) needsPerson() bool { return m.marked() || m.lackingSeals() > 0 }
