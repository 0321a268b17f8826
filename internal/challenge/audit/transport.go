package audit

import (
	"context"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Transport makes a Runner's reads. It is called on one goroutine.
type Transport interface {
	// Begin starts reads, and waits for no provider. It must not keep the slice.
	Begin(ctx context.Context, reads []Read)
	// Wait hands over outcomes as they arrive, those that already have included.
	// It returns after the given time, or when ctx ends. Each read gets one
	// outcome, within its patience. Data is valid only during the call.
	Wait(ctx context.Context, d time.Duration, answer func(id ReadID, outcome mesh.Outcome, data []byte))
}

// A Watch follows the mesh's suspicion of providers that refuse ordinary reads, for
// a Transport that has cheaper ones. It is called on the Transport's goroutine.
type Watch interface {
	// Open is told of each slot before its first challenge. Failing reports whether
	// the batches so far fail a provider by its ended runs.
	Open(slot mesh.Slot, plan *challenge.Plan, failing func(mesh.ProviderID) bool)
	// Hear takes each batch once.
	Hear(*batch.Batch)
	// Learn takes the rows of the providers that the latest verdict fails.
	Learn([]verdict.ProviderRow)
	// Suspects returns what to report in the batch that is being closed.
	Suspects() batch.Set
}

// failing is for Watch.Open. Until this epoch's first reports are in, the last's stand in.
func (d *Desk) failing(p mesh.ProviderID) bool {
	return d.now.tally.failedPercent(p) > mesh.EndedPercent ||
		d.before != nil && d.slot <= unheardSlots && d.before.tally.failedPercent(p) > mesh.EndedPercent
}
