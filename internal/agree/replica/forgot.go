package replica

import (
	"time"

	"github.com/bits-and-blooms/bitset"
)

// A seal must name every batch that its signer has acknowledged and that gets a receipt. In a forgotten epoch the
// auditor cannot tell which those are, so it first holds all that a quorum of the others have sealed. Beside
// f liars, one of those is honest and has signed the receipt too. Reports would not do, since a peer
// that has not sealed may still complete the receipt.
//
// A peer that says that it has forgotten too counts without a seal, or the two could wait for each other for good.
// A liar gains nothing by saying so, since it could as well seal nothing.

// sealWait tracks the wait of a forgotten epoch for the others' seals.
type sealWait struct {
	alsoForgot bitset.BitSet // by seat
	sayAt      time.Duration // when to send Forgot next; zero until the wait has begun
	excused    bool          // a person has ended the wait
}

// missingSeals returns how many more peers must seal e before this auditor may.
func (e *epoch) missingSeals() int {
	if !e.forgotten || e.excused || e.sealed() {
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
	if e.missingSeals() == 0 {
		return false
	}
	if m.due(e.sayAt) {
		e.sayAt = m.now.Mono + m.hurried()
		m.due(e.sayAt)
		m.send(e.others, e.Epoch, Forgot{})
	}
	return true
}

// lackingSeals returns how many more the auditor waits for, apart from the moment that a healthy close takes.
func (m *Machine) lackingSeals() int {
	if e := m.open[0]; e.sayAt != 0 && e.ripe && m.now.Mono > e.ripeAt+maxAdoptWait {
		return e.missingSeals()
	}
	return 0
}

// needsPerson reports whether only a person's word counts for this auditor.
func (m *Machine) needsPerson() bool { return m.marked() || m.lackingSeals() > 0 }
