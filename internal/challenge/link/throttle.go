package link

import (
	"math"
	"time"
)

const (
	// fullAllowance admits every challenge. The part of an allowance up to 1 is the
	// share of planned challenges to make, and the part above it that of extra ones.
	fullAllowance = 2
	// leastAllowance keeps some reads going, since bad data raises claims even without a link.
	leastAllowance = 1.0 / 32
	// cutFactor is what is left of the allowance after one cut.
	cutFactor = 0.7

	// The rest are in times to answer.

	// cutEvery leaves time for the reads under way to end, and for probes to show the effect.
	cutEvery = 2
	// trialLength is for how long probes must pass at the full allowance to show that the trouble is over.
	trialLength = 2
	// The allowance doubles in firstDoubling after the first relapse. Each further
	// relapse doubles that time, up to longestDoubling.
	firstDoubling   = 2
	longestDoubling = 24
)

// throttle finds how many reads the auditor's network can carry. Voiding alone would
// not do: an overload would last, and no read would ever count.
//
// While probes fail it cuts the allowance, step by step, until they pass. The reads may
// not have been the cause, so it then tries the full allowance. If probes fail again,
// that is a relapse: it returns to the allowance that worked, and raises it slowly.
type throttle struct {
	allowance float64
	safe      float64       // the allowance at which probes last began to pass
	doubling  time.Duration // 0 before any relapse
	cutting   bool          // probes have not passed for a time to answer since the last cut

	passes  bool
	changed time.Time // when probes began to pass, or to fail
	steady  time.Time // when they had last passed for a time to answer, or the last cut if that is later
	short   time.Time // when the allowance was last below full
}

func newThrottle() throttle { return throttle{allowance: fullAllowance, safe: fullAllowance} }

// interrupt restarts the timers. The time that the process lost says nothing of its network.
func (t *throttle) interrupt(now time.Time) { t.changed, t.steady, t.short = now, now, now }

// steer takes whether probes pass, and whether any is still being missed. They go on
// failing for a while after the last miss, and reading less would then gain nothing.
func (t *throttle) steer(now time.Time, passes, losing bool, answer time.Duration) {
	if t.allowance < fullAllowance {
		t.short = now
	}
	if passes != t.passes {
		t.passes, t.changed = passes, now
	}
	lasted := now.Sub(t.changed)
	switch {
	case passes && lasted >= answer:
		t.steady, t.cutting = now, false
		t.raise(lasted - answer)
		if now.Sub(t.short) >= trialLength*answer {
			t.safe, t.doubling = fullAllowance, 0
		}
	case passes || !losing:
	case t.allowance > t.safe && (lasted >= answer || now.Sub(t.steady) >= cutEvery*answer): // a relapse
		t.safe = min(t.safe, max(t.allowance*cutFactor, leastAllowance))
		t.allowance, t.steady = t.safe, now
		t.doubling = min(max(2*t.doubling, firstDoubling*answer), longestDoubling*answer)
	case now.Sub(t.steady) >= cutEvery*answer:
		t.allowance = min(max(t.allowance*cutFactor, leastAllowance), 1)
		t.safe, t.doubling, t.steady, t.cutting = t.allowance, 0, now, true
	}
}

// raise sets the allowance after a time of calm. It stays near the safe one at first, where
// the limit probably is, and then grows ever faster, in case the limit has gone.
func (t *throttle) raise(calm time.Duration) {
	if t.doubling == 0 {
		t.allowance = fullAllowance
		return
	}
	x := float64(calm) / float64(t.doubling)
	t.allowance = min(fullAllowance, t.safe*math.Exp2(x*x))
}
