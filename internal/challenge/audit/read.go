package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Kind is why a read is made.
type Kind uint8

// The kinds of read. The first three are challenges, and count towards a
// provider's failure rate. The others belong to inquiries.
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
	// Tag tells the desk which inquiry the read belongs to.
	Tag any
}

// Answer is what a read met.
type Answer struct {
	Outcome mesh.Outcome
	Data    []byte // of a pass; valid only during the call that takes it
	Took    time.Duration
}
