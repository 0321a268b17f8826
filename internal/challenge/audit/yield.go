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
