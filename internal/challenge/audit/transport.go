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
	// outcome, within its patience or before its slot must close. Data is valid only during the call.
	Wait(ctx context.Context, d time.Duration, answer func(id ReadID, outcome mesh.Outcome, data []byte))
	// Reset waits for the reads under way, whose context has ended, and drops their outcomes.
	// It forgets all else that it has been told, also as a Watch.
	Reset()
}

// A Watch follows the mesh's suspicion of providers that refuse ordinary reads, for
// a Transport that has cheaper ones. It is called on the Transport's goroutine.
type Watch interface {
	// Open is told of each slot before its first challenge. Failed returns how many
	// of a provider's runs have been reported as failed since the last call.
	Open(slot mesh.Slot, plan *challenge.Plan, failed func(mesh.ProviderID) int)
	// Hear takes each batch once.
	Hear(*batch.Batch)
	// Learn takes the rows of the providers that the latest verdict fails.
	Learn([]verdict.ProviderRow)
	// Suspects returns what to report in the batch that is being closed.
	Suspects() batch.Set
}

// openWatch tells the Watch of a slot.
func (d *Desk) openWatch(s *Sheet) {
	tallies := []*tally{d.now.tally}
	if d.before != nil {
		tallies = append(tallies, d.before.tally)
	}
	d.Watch.Open(s.Slot, s.plan, func(p mesh.ProviderID) (failed int) {
		for _, t := range tallies {
			if int(p) < len(t.watched) {
				failed += int(t.providers[p].failed - t.watched[p])
			}
		}
		return failed
	})
	for _, t := range tallies {
		for p := range t.watched {
			t.watched[p] = t.providers[p].failed
		}
	}
}
