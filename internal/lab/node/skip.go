package node

import (
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// skippedSlotTime is how long a skipped slot lasts.
const skippedSlotTime = 300 * time.Millisecond

// skipFirstEpoch makes the auditor report the slots of epoch 1 in a few seconds, with generated outcomes.
// Only auditing sees the false clock. To the rest of the auditor, and to its peers, the batches are just late.
func (n *node) skipFirstEpoch(seams *audit.Seams) {
	clock := &skippingClock{trueTime: seams.Now, slotLength: n.Schedule.SlotLength(), until: n.Begins()}
	_, clock.behind, _ = n.Schedule.At(seams.Now())
	later := seams.Generate
	seams.Now = clock.now
	seams.Generate = func(p mesh.ProviderID, at time.Time) (mesh.Outcome, bool) {
		switch {
		case at.Before(clock.until):
			clock.slotOpened()
			return mesh.Pass, true
		case later != nil:
			return later(p, at)
		}
		return mesh.NotAsked, false
	}
	// The clock's jumps break the link, which voids those outcomes. So the results are written afresh.
	lie := seams.Edit
	seams.Edit = func(origin batch.Origin, plan *challenge.Plan, body *batch.Body) {
		if origin.Epoch == n.Schedule.First {
			body.Results = n.skippedResults(origin, plan)
		}
		if lie != nil {
			lie(origin, plan, body)
		}
	}
}

func (n *node) skippedResults(origin batch.Origin, plan *challenge.Plan) batch.Results {
	at, all := n.Schedule.SlotStart(origin.Epoch, origin.Slot), make([]batch.Result, plan.Runs())
	for run := range all {
		all[run] = batch.Passed
		if outcome, known := n.generate(plan.Provider(run), at); known && outcome.Failed() {
			all[run] = batch.Result{End: outcome}
		}
	}
	return batch.Compress(all)
}

// A skippingClock begins some slots behind the true time. It gains one slot soon after each has been opened.
type skippingClock struct {
	trueTime   func() time.Time
	slotLength time.Duration
	until      time.Time // from then on it is right in any case

	mu     sync.Mutex
	behind mesh.Slot
	opened time.Time // when the slot that it shows was opened; zero until then
}

func (c *skippingClock) slotOpened() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.opened.IsZero() {
		c.opened = time.Now()
	}
}

func (c *skippingClock) now() time.Time {
	now := c.trueTime()
	if !now.Before(c.until) {
		return now
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.behind > 0 && !c.opened.IsZero() && time.Since(c.opened) > skippedSlotTime {
		c.behind--
		c.opened = time.Time{}
	}
	return now.Add(-time.Duration(c.behind) * c.slotLength)
}
