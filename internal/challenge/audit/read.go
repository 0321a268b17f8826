package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Kind is why a read is made.
type Kind uint8

// The kinds of read. The first three are challenges, and count towards a
// provider's failure rate. The next four are the purposes of exams, in their order.
const (
	Planned Kind = iota
	MakeUp
	Contest
	FollowUp
	Recheck
	SpotCheck
	Sweep
	Patrol // in place of the challenge of a run that has ended
	Trial  // asked for by package trial
)

// Challenge reports whether reads of this kind are reported in batches.
func (k Kind) Challenge() bool { return k <= Contest }

// forBulletins reports whether reads of this kind bear on no verdict. They have a cap of their own, apart from LoadFactor.
func (k Kind) forBulletins() bool { return k >= Patrol }

// ReadID names a read until it is answered. It is then used again.
type ReadID uint32

// Read is one verified read to make.
type Read struct {
	ID   ReadID
	Kind Kind
	View *View
	batch.Target
	// Patience is how long the provider has to answer.
	Patience time.Duration
	// Leeway is the most that it gets back of the time for which the auditor stood still meanwhile.
	Leeway time.Duration
	// Admission, if not nil, is what the read asks the listed address to confirm. The outcome
	// is the one that it expects only if the address does.
	Admission *batch.Admission
	// Knock says to hang up once there is a connection, which is then a pass. Only a Trial has it.
	Knock bool

	exam              *exam.Exam // nil for a challenge
	hearsay, declined bool       // see Ways
}

// refused reports whether a read with that outcome was answered, and not with the right bytes.
func (r *Read) refused(outcome mesh.Outcome) bool { return outcome == mesh.BadData || r.declined }

// Answer is what a read met.
type Answer = exam.Answer

// LoadFactor is how many challenges and exams' reads a provider may get in a slot, for each of its runs.
const LoadFactor = exam.LoadFactor

// NoteWays takes how a read went. Call it before Answer.
func (m *Machine) NoteWays(id ReadID, ways Ways) {
	m.flights.byID[id].hearsay, m.flights.byID[id].declined = ways.Hearsay, ways.Declined
	m.Charge(id, ways.ExtraTries)
	if m.patrol != nil {
		m.patrol.Reached(m.flights.byID[id].Provider, ways.Address)
	}
}

// Charge takes a read's extra tries from what is left of its provider's load in this slot.
//
// It displaces no challenge, or a slow relay could keep a slandered provider from
// its contest. A trial read's extra tries count towards the trials' own cap.
func (m *Machine) Charge(id ReadID, extraTries int) {
	if f := &m.flights.byID[id]; f.Kind == Trial {
		m.patrol.Charge(f.Provider, extraTries)
	} else if !f.Kind.forBulletins() {
		for range extraTries {
			m.exams.Spend(f.Provider)
		}
	}
}
