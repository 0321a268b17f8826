package auditor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/score"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A drafter reads peers' batches into a draft of the next verdict, off the session's
// loop. Whatever it misses is only read later, when the verdict is computed.
type drafter struct {
	draft atomic.Pointer[score.Draft]
	due   chan struct{}

	mu      sync.Mutex
	final   *verdict.Table
	waiting []*batch.Batch // of the two epochs after final
}

// hear takes batches that were accepted while final was the last verdict.
func (d *drafter) hear(final *verdict.Table, batches []*batch.Batch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.final = final
	for _, b := range batches {
		if b.Epoch <= final.Epoch+2 {
			d.waiting = append(d.waiting, b)
		}
	}
	wait.Signal(d.due)
}

// take returns the last verdict, and all but the batches of the second epoch after it.
func (d *drafter) take() (final *verdict.Table, batches []*batch.Batch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting = slices.DeleteFunc(d.waiting, func(b *batch.Batch) bool {
		if b.Epoch > d.final.Epoch+1 {
			return false
		}
		batches = append(batches, b)
		return true
	})
	return d.final, batches
}

func (n *node) keepDrafting(ctx context.Context, d *drafter) {
	for {
		select {
		case <-d.due:
		case <-ctx.Done():
			return
		}
		final, batches := d.take()
		draft := d.draft.Load()
		if !draft.Follows(final) {
			// Computing the verdict meets the same error, such as a missing catalog, and reports it.
			draft, _ = score.NewDraft(n.cfg.Genesis, final, n.catalog)
			d.draft.Store(draft)
		}
		for i := 0; draft != nil && i < len(batches) && ctx.Err() == nil; i++ {
			draft.Hear(batches[i])
		}
		if newest, err := n.catalog.Latest(); err == nil && draft != nil {
			draft.Expect(newest)
		}
	}
}
