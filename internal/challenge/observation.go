package challenge

import (
	"errors"
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ErrNoSuchPosition reports a position that a batch cannot have.
var ErrNoSuchPosition = errors.New("no such position")

// Observation is one position of a batch, spelled out.
type Observation struct {
	Auditor mesh.AuditorID `json:"auditor"`
	Epoch   mesh.Epoch     `json:"epoch"`
	Slot    mesh.Slot      `json:"slot"`
	Run     int            `json:"run"`
	Attempt int            `json:"attempt"`
	batch.Target
	Moment  time.Time    `json:"moment"` // when it was due, by the auditor's clock
	Outcome mesh.Outcome `json:"outcome"`
}

// Expand returns the observation at a position of the last of batches, which
// are one author's from the epoch's first on. The plan must be that of its epoch
// and catalog version, and at is as for Drawing.
func (p *Plan) Expand(s mesh.Schedule, batches []*batch.Batch, run, attempt int, at func(seq uint64) (Catalog, error)) (Observation, error) {
	b := batches[len(batches)-1]
	if seq := p.Catalog.Ref().Seq; b.Epoch != p.Epoch || b.Catalog != seq {
		return Observation{}, fmt.Errorf("the batch is of epoch %d and catalog %d, and the plan of epoch %d and catalog %d",
			b.Epoch, b.Catalog, p.Epoch, seq)
	}
	if run < 0 || run >= p.Runs() || attempt < 0 || attempt > batch.MaxPasses {
		return Observation{}, fmt.Errorf("%w: run %d, attempt %d; the plan has %d runs of at most %d attempts",
			ErrNoSuchPosition, run, attempt, p.Runs(), batch.MaxPasses+1)
	}
	drawing, err := p.Drawing(b, at)
	if err != nil {
		return Observation{}, err
	}
	target, err := drawing.Target(run, attempt)
	if err != nil {
		return Observation{}, err
	}
	return Observation{
		Auditor: b.Author, Epoch: b.Epoch, Slot: b.Slot, Run: run, Attempt: attempt,
		Target:  target,
		Moment:  NewWindow(s, b.Epoch, b.Slot).Moment(drawing.Lot(run, attempt).Phase()).UTC(),
		Outcome: batch.ReadLast(batches, run, 1)[0].Outcome(attempt),
	}, nil
}
