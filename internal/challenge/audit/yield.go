package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A yield lasts at most longestYield, or less if yieldsPerSlot of them would not fit in a slot.
// It therefore leaves out under 1% of an epoch's challenges.
const (
	longestYield  = 5 * time.Second
	yieldsPerSlot = 11
)

// A yield is a second hush, for an auditor that is short of processor time in a close. Challenges
// that fall in it are left out, and made up in later slots. Delaying them would end in a burst.
type yield struct {
	during      mesh.Epoch
	verdict     mesh.Epoch // that ends it
	from, until time.Time
}

// Yield leaves the processor to the close of an epoch, until Learn has its verdict or a few
// seconds have passed. Only the first call in each epoch of the clock counts.
func (r *Runner) Yield(closing mesh.Epoch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	schedule, now := r.config.Genesis.Schedule, r.config.Now()
	if current, _, _ := schedule.At(now); current != r.yield.during {
		r.yield = yield{current, closing, now, now.Add(min(longestYield, schedule.SlotLength()/yieldsPerSlot))}
	}
}

func (r *Runner) yielding(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest != nil && r.latest.Epoch < r.yield.verdict && !now.Before(r.yield.from) && now.Before(r.yield.until)
}

// Work that can wait does so for at most longestClose after a cutoff, or half a slot if that is less.
const longestClose = 5 * time.Second

// closing reports whether a cutoff has just passed, and its verdict has yet to come. Peers' batches
// and inquiries then wait, since checking the last slot's job records alone can take as long as scoring.
func (r *Runner) closing(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.latest == nil {
		return false
	}
	schedule := r.config.Genesis.Schedule
	since := now.Sub(schedule.Cutoff(r.latest.Epoch + 1))
	return since >= 0 && since < min(longestClose, schedule.SlotLength()/2)
}
