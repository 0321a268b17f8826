package auditor

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/link"
)

// overloadLasts is how long after the last great lag auditing resumes, if the verdict is
// still late. Lag falls as soon as auditing stops, and that shows no spare time yet.
const overloadLasts = 10 * time.Second

// lagMeter measures how long events wait for the session's loop, whether the process
// gets too few turns, or more messages than it can read. It goes by the monotonic clock.
type lagMeter struct {
	drained         bool      // no peer's message was waiting, at some time since the last sample
	caughtUp        time.Time // when the last sample was due of which that was so
	recent          [5]time.Duration
	overloadedUntil time.Time
}

// sample takes a tick that was due earlier. It returns the median of the last
// few waits, so that one pause, however long, is not taken for overload.
func (l *lagMeter) sample(due, now time.Time) time.Duration {
	if l.drained || l.caughtUp.IsZero() {
		l.caughtUp, l.drained = due, false
	}
	copy(l.recent[1:], l.recent[:])
	l.recent[0] = now.Sub(l.caughtUp)
	sorted := l.recent
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}

// judge takes a sample, and returns the lag that matters and whether it leaves no time to audit.
// Neither does unless the verdict is late, so a busy mesh that keeps up is left alone.
func (l *lagMeter) judge(due, now time.Time, late bool, tolerance time.Duration) (lag time.Duration, overloaded bool) {
	if lag = l.sample(due, now); !late {
		lag, l.overloadedUntil = 0, time.Time{}
	} else if lag > tolerance {
		l.overloadedUntil = now.Add(overloadLasts)
	}
	return lag, now.Before(l.overloadedUntil)
}

// yieldToLag lets a late verdict come first when the processor is short. The machine
// then repeats itself less often. If the lag is more than a link tolerates, no new slot
// is audited either: its reads would mostly be void, and every peer would have to check its batch.
func (s *session) yieldToLag(due time.Time) {
	now := s.now()
	late := s.steadyTime().Sub(s.schedule.Cutoff(s.final.table.Epoch+1)) > LateAfter
	lag, overloaded := s.lag.judge(due, time.Now(), late, link.Tolerance(s.final.next))
	s.overloaded.Store(overloaded)
	s.apply(s.machine.Lagging(now, lag))
}
