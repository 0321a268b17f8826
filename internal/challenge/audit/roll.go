package audit

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// roll decides when to call the roll, and keeps count of the calls. An auditor
// whose packets are lost goes on hearing its peers for a while, so only their
// answers show that a short outage was its own.
type roll struct {
	calls, answered int
	called          time.Time // when the latest call was made
	waiting         time.Time // and the first of those that are unanswered
	// Slow providers are watched with the ailing, or they would mask trouble with the rest.
	watches [healths]watch
	slow    map[mesh.ProviderID]bool
}

// watch counts the challenges that are overdue, or have just been refused.
type watch struct {
	bursts []*burst // oldest first
	peaks  recent
	peak   int
}

// burst is the challenges of a watch that began together.
type burst struct {
	began            time.Time
	inFlight, silent int
	overdue          bool
}

func (r *roll) call(now time.Time) (number int) {
	if !r.outstanding() {
		r.waiting = now
	}
	r.calls, r.called = r.calls+1, now
	return r.calls
}

func (r *roll) outstanding() bool { return r.answered < r.calls }

// begin notes a challenge that starts now. Give the result to end.
func (r *roll) begin(p mesh.ProviderID, h health, now time.Time) *burst {
	if r.slow[p] {
		h = ailing
	}
	w := &r.watches[h]
	if len(w.bursts) == 0 || !w.bursts[len(w.bursts)-1].began.Equal(now) {
		w.bursts = append(w.bursts, &burst{began: now})
	}
	b := w.bursts[len(w.bursts)-1]
	b.inFlight++
	return b
}

func (r *roll) end(b *burst, p mesh.ProviderID, outcome mesh.Outcome) {
	switch b.inFlight--; {
	case outcome == mesh.NoAnswer:
		b.silent++
	case b.overdue:
		r.slow[p] = true
	default:
		delete(r.slow, p)
	}
}

// alarmed reports whether the count is over that at a usual slot's worst.
func (w *watch) alarmed(now time.Time, answer time.Duration) bool {
	count := 0
	w.bursts = slices.DeleteFunc(w.bursts, func(b *burst) bool {
		age := now.Sub(b.began).Abs() // the clock may have gone back
		if b.overdue = age > answer/4; b.overdue {
			count += b.inFlight
		}
		if age <= answer {
			count += b.silent
		}
		return b.inFlight == 0 && (b.silent == 0 || age > answer)
	})
	w.peak = max(w.peak, count)
	return count > w.peaks.usual()
}

// due reports whether to call: a watch is alarmed, or the last call is still unanswered.
func (r *roll) due(now time.Time, answer time.Duration) bool {
	alarmed := false
	for h := range r.watches {
		alarmed = r.watches[h].alarmed(now, answer) || alarmed
	}
	since := now.Sub(r.called).Abs()
	return r.outstanding() && since > answer || !r.outstanding() && alarmed && since > answer/2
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
	for h := range r.watches {
		w := &r.watches[h]
		if !lapsed {
			w.peaks.add(w.peak)
		}
		w.peak = 0
	}
}
