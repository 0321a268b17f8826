package audit

import "time"

// Go gives no goroutine priority, so a verdict would get only what auditing leaves of
// the processor. Auditing therefore stands still while one is computed, within a bound:
// challenges slip behind their moments, and none is lost. See journal/close-beside-challenges.md.

// catchUpDivisor sets the pace at which challenges make up their slip: one part in this
// many above the usual. A burst would reach providers from all auditors at once.
const catchUpDivisor = 4

// yielding is how far auditing has given way.
type yielding struct {
	on   bool
	slip time.Duration
}

// Yield says whether the processor is needed for a verdict, from the next step on.
func (m *Machine) Yield(on bool) { m.yield.on = on }

// advance takes the time since the last step. The slip leaves half of the delay
// that a challenge may have for other causes.
func (y *yielding) advance(elapsed, longestDelay time.Duration) {
	if y.on {
		y.slip = min(y.slip+elapsed, longestDelay/2)
	} else {
		y.slip = max(y.slip-elapsed/catchUpDivisor, 0)
	}
}

// before returns the latest moment that is due now, in a slot with that end. By then no slip is left.
func (y *yielding) before(now, end time.Time) time.Time {
	return now.Add(-min(y.slip, max(end.Sub(now), 0)/catchUpDivisor))
}

// paused reports whether inquiries and news wait: in the hush, and for a verdict while challenges do.
func (m *Machine) paused(now time.Time) bool {
	return hushed(m.Genesis.Schedule, now) || m.yield.on && m.yield.slip < m.longestDelay()/2
}

// longestDelay returns how long after its moment a challenge may still begin.
func (m *Machine) longestDelay() time.Duration {
	return min(m.Genesis.Schedule.SlotLength()/2, longestDelay)
}
