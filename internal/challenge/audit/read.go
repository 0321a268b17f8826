package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/format/batch"
)

// Kind is why a read is made.
type Kind uint8

// The kinds of read. The first three are challenges, and count towards a
// provider's failure rate. The others are the purposes of exams, in their order.
const (
	Planned Kind = iota
	MakeUp
	Contest
	FollowUp
	Recheck
	SpotCheck
	Sweep
)

// Challenge reports whether reads of this kind are reported in batches.
func (k Kind) Challenge() bool { return k <= Contest }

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
	exam     *exam.Exam // nil for a challenge
}

// Answer is what a read met.
type Answer = exam.Answer

// LoadFactor is how many reads of all kinds a provider may get in a slot, for each of its runs.
const LoadFactor = exam.LoadFactor
