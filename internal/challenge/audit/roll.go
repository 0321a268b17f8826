package audit

import (
	"slices"
	"time"
)

// roll decides when to call the roll, and keeps count of the calls. An auditor
// whose packets are lost goes on hearing its peers for a while, so only their
// answers show that a short outage was its own.
type roll struct {
	calls, answered int
	called          time.Time // when the latest call was made
	waiting         time.Time // and the first of those that are unanswered
	bursts          []*burst  // oldest first
	peaks           recent    // of overdue challenges, by slot
	peak            int
}

// burst counts the challenges to sound providers that began together, and are still in flight.
type burst struct {
	began    time.Time
	inFlight int
}

func (r *roll) call(now time.Time) (number int) {
	if !r.outstanding() {
		r.waiting = now
	}
	r.calls, r.called = r.calls+1, now
	return r.calls
}

func (r *roll) outstanding() bool { return r.answered < r.calls }

// begin returns the burst for challenges that begin now.
func (r *roll) begin(now time.Time) *burst {
	r.bursts = append(r.bursts, &burst{began: now})
	return r.bursts[len(r.bursts)-1]
}

// due reports whether to call: more challenges are overdue than at a usual slot's
// worst, or the last call is still unanswered and may have gone with its connections.
func (r *roll) due(now time.Time, answer time.Duration) bool {
	r.bursts = slices.DeleteFunc(r.bursts, func(b *burst) bool { return b.inFlight == 0 })
	overdue := 0
	for _, b := range r.bursts {
		if now.Sub(b.began) > answer/4 {
			overdue += b.inFlight
		}
	}
	r.peak = max(r.peak, overdue)
	since := now.Sub(r.called).Abs() // the clock may have gone back
	if r.outstanding() {
		return since > answer
	}
	return since > answer/2 && overdue > r.peaks.usual()
}

// bound returns when a quorum was last in reach, given when one was last heard.
// A call that is unanswered for half the time to answer thus makes a gap.
func (r *roll) bound(heard time.Time, answer time.Duration) time.Time {
	if cut := r.waiting.Add(-answer / 2); r.outstanding() && cut.Before(heard) {
		return cut
	}
	return heard
}

// closed notes the end of a slot.
func (r *roll) closed(lapsed bool) {
	if !lapsed {
		r.peaks.add(r.peak)
	}
	r.peak = 0
}
