// Package patience decides how long a client waits for a job at one provider, before it sends the job to another as well.
//
// A provider can fake any sign of progress, so only the time counts. It is compared with the times of the client's
// other jobs. A wrong guess costs one more run, and the first provider can still finish and be paid.
// See journal/decisions/late-jobs.md.
package patience

import (
	"slices"
	"sync"
	"time"
)

// Limits are the times that a client allows.
type Limits struct {
	// Silence is how long a provider may give no sign of life before the job goes to another as well.
	Silence time.Duration
	// GiveUp is the silence after which the client hangs up.
	GiveUp time.Duration
	// A job is late after three times what is usual, but within Least and Most.
	Least, Most time.Duration
	// Setup is allowed beyond a job's time limit while nothing is known to be usual. It is for fetching and compiling.
	Setup time.Duration
}

// Default leaves a silent provider within 10 s, and one that stalls within three minutes.
var Default = Limits{Silence: 9 * time.Second, GiveUp: 30 * time.Second, Least: 30 * time.Second, Most: 165 * time.Second, Setup: 45 * time.Second}

// Late returns the time after which a job is late. It may run for limit, and such jobs usually
// take the given time in all, which is 0 if that is unknown.
func (l Limits) Late(limit, usual time.Duration) time.Duration {
	if usual == 0 {
		return limit + l.Setup
	}
	// Jobs that rightly take longer than Most must not all run twice.
	return min(max(3*usual, l.Least), max(l.Most, usual+usual/4))
}

const (
	keptTimes   = 64
	fewestTimes = 3
)

// Times has how long the latest jobs took. The zero value is ready. It is safe for concurrent use.
type Times struct {
	mu     sync.Mutex
	latest []time.Duration // oldest first
}

// Add notes the time from a job's request to its result.
func (t *Times) Add(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latest = append(t.latest[max(0, len(t.latest)+1-keptTimes):], took)
}

// Usual returns the time within which nine in ten of those jobs ended, or 0 if they are too few.
// So a few providers cannot stretch it.
func (t *Times) Usual() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.latest) < fewestTimes {
		return 0
	}
	return slices.Sorted(slices.Values(t.latest))[len(t.latest)*9/10]
}
