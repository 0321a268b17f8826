package audit

import (
	"math/bits"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Sheet is one open slot: what is still to ask, and what has been answered.
type Sheet struct {
	batch.Origin
	*term
	seed   challenge.Seed
	window challenge.Window

	queue []uint64 // phase, run and attempt of each challenge, packed so as to sort by moment
	marks []mark   // by run
}

// mark is what one run has met in the slot.
type mark struct {
	passed   uint32 // a bit for each attempt
	ticket   challenge.Ticket
	allotted uint8
	failedAt uint8 // the least attempt that failed, if end says that one did
	end      mesh.Outcome
}

// Ask is one challenge to make.
type Ask struct {
	Run, Attempt int
	Provider     mesh.ProviderID
	Moment       time.Time
}

// A generator gives a challenge's outcome without making it, or false.
type generator = func(p mesh.ProviderID, at time.Time) (mesh.Outcome, bool)

// newSheet queues the challenges that generate, which may be nil, does not settle.
func newSheet(origin batch.Origin, t *term, seed challenge.Seed, window challenge.Window, quota []uint8, generate generator) *Sheet {
	s := &Sheet{Origin: origin, term: t, seed: seed, window: window, marks: make([]mark, len(quota))}
	if generate == nil {
		s.queue = make([]uint64, 0, len(quota))
	}
	for run, n := range quota {
		s.marks[run].allotted = n
		for attempt := range int(n) {
			lot := challenge.Cast(seed, run, attempt)
			if generate == nil || !s.settle(Ask{run, attempt, t.plan.Provider(run), window.Moment(lot.Phase())}, lot, generate) {
				s.queue = append(s.queue, uint64(lot.Phase())<<32|uint64(run)<<8|uint64(attempt))
			}
		}
	}
	slices.Sort(s.queue)
	return s
}

func (s *Sheet) settle(a Ask, lot challenge.Lot, generate generator) bool {
	outcome, generated := generate(a.Provider, a.Moment)
	if generated {
		s.Record(a, outcome, challenge.NewTicket(lot, nil))
	}
	return generated
}

// Left returns how many challenges Next has not reached.
func (s *Sheet) Left() int { return len(s.queue) }

// Next returns the next challenge whose moment has come. One that is never
// recorded is reported as not asked.
func (s *Sheet) Next(now time.Time) (Ask, bool) {
	for len(s.queue) > 0 {
		packed := s.queue[0]
		moment := s.window.Moment(uint32(packed >> 32))
		if moment.After(now) {
			break
		}
		s.queue = s.queue[1:]
		run, attempt := int(uint32(packed)>>8), uint8(packed)
		if m := &s.marks[run]; !s.runs.ended[run] && (!m.end.Failed() || attempt < m.failedAt) {
			return Ask{run, int(attempt), s.plan.Provider(run), moment}, true
		}
	}
	return Ask{}, false
}

// Lot returns the randomness of a challenge. It is safe for concurrent use.
func (s *Sheet) Lot(a Ask) challenge.Lot { return challenge.Cast(s.seed, a.Run, a.Attempt) }

// Target returns the range to ask for. It is safe for concurrent use.
func (s *Sheet) Target(a Ask) (batch.Target, error) { return s.plan.Draw(a.Provider, s.Lot(a)) }

// Record notes what a challenge met, with the ticket of its bytes if it passed.
func (s *Sheet) Record(a Ask, outcome mesh.Outcome, ticket challenge.Ticket) {
	switch m := &s.marks[a.Run]; {
	case outcome == mesh.Pass:
		m.passed |= 1 << a.Attempt
		if a.Attempt == 0 {
			m.ticket = ticket
		}
	case outcome.Failed() && (!m.end.Failed() || uint8(a.Attempt) < m.failedAt):
		m.failedAt, m.end = uint8(a.Attempt), outcome
	}
}

// results returns what each run may report: its attempts in order, up to the
// first that did not pass. Slots overlap by the time to answer, so a run may
// have been asked again before its last failure was known; that is left out.
func (s *Sheet) results() []batch.Result {
	results := make([]batch.Result, len(s.marks))
	for run, m := range s.marks {
		if !s.runs.ended[run] {
			results[run].Passes = uint8(bits.TrailingZeros32(^m.passed))
			if m.failedAt == results[run].Passes {
				results[run].End = m.end
			}
		}
	}
	return results
}

// failure returns the challenge that ended a run with this result.
func (s *Sheet) failure(run int, result batch.Result) Ask {
	a := Ask{Run: run, Attempt: int(result.Passes), Provider: s.plan.Provider(run)}
	a.Moment = s.window.Moment(s.Lot(a).Phase())
	return a
}

// tickets returns the winners among the runs that are reported as passed.
func (s *Sheet) tickets(results []batch.Result, passed int) batch.Set {
	var winners []int
	odds := challenge.Odds(passed)
	for run, result := range results {
		if result.Passes > 0 && s.marks[run].ticket.Wins(odds) && len(winners) < batch.MaxTickets {
			winners = append(winners, run)
		}
	}
	return batch.NewSet(winners)
}
