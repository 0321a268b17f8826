package audit

import (
	"math/bits"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Sheet is one open slot: what is still to ask, and what has been answered.
type Sheet struct {
	batch.Origin
	*term
	draws
	signer   *keys.Secret // that seed is from
	seed     challenge.Seed
	window   challenge.Window
	start    time.Time
	patience time.Duration // the time to answer
	// lateVerdict is the agenda's when the slot began. A verdict that comes later in the slot only ends skips.
	lateVerdict mesh.Epoch

	queue       []uint64      // phase, run and attempt of each challenge, packed so as to sort by moment
	marks       []mark        // by run
	lastBegan   time.Duration // from start
	lostNetwork bool          // some challenges are void because the network failed
	warmed      uint8         // keeps the compiler from dropping warm's loads
}

// mark is what one run has met in the slot. It takes half of a cache line, and has no room for the lot.
type mark struct {
	quota
	made      uint8 // a bit for each attempt that has begun
	passed    uint8 // likewise
	voided    uint8 // likewise
	refused   uint8 // likewise, for bad data and for a copy that the daemon declined
	failedAt  uint8 // the least attempt that failed, if end says that one did
	end       mesh.Outcome
	ticket    challenge.Ticket
	began     [LoadFactor]int32 // by attempt, in milliseconds from the slot's start
	phase     uint32            // of the planned challenge
	pursued   bool              // before the slot was closed
	generated bool              // by Seams.Generate, so with no lookup
	undrawn   bool              // the planned challenge had nothing to ask for
}

// met returns the run's first failure as the examiner is to take it.
func (m *mark) met() mesh.Outcome {
	if m.end.Failed() && m.refused&(1<<m.failedAt) != 0 {
		return mesh.BadData
	}
	return m.end
}

// Ask is one challenge to make.
type Ask struct {
	Run, Attempt int
	Provider     mesh.ProviderID
	Moment       time.Time
}

// A generator gives a challenge's outcome without making it, or false.
type generator = func(p mesh.ProviderID, at time.Time) (mesh.Outcome, bool)

// newSheet queues the challenges that the desk's generator does not settle.
func (d *Desk) newSheet(origin batch.Origin, quotas []quota) *Sheet {
	t, schedule := d.now, d.Genesis.Schedule
	s := &Sheet{
		Origin: origin, term: t, signer: t.secret, seed: batch.Seed(t.secret, d.mesh, origin.Epoch, origin.Slot),
		window: challenge.NewWindow(schedule, origin.Epoch, origin.Slot), start: schedule.SlotStart(origin.Epoch, origin.Slot),
		patience: t.Charter.Params.AnswerTime(), marks: make([]mark, len(quotas)),
	}
	s.draws = d.newDraws(t, origin.Slot, s.seed)
	if d.generate == nil {
		s.queue = make([]uint64, 0, len(quotas))
	}
	for run, q := range quotas {
		for attempt := range int(q.challenges) {
			lot := s.drawing.Lot(run, attempt)
			if attempt == 0 {
				s.marks[run] = mark{quota: q, phase: lot.Phase()}
			}
			if d.generate == nil || !d.settle(s, Ask{run, attempt, t.plan.Provider(run), s.window.Moment(lot.Phase())}, lot) {
				s.queue = append(s.queue, uint64(lot.Phase())<<32|uint64(run)<<8|uint64(attempt))
			}
		}
	}
	slices.Sort(s.queue)
	return s
}

func (d *Desk) settle(s *Sheet, a Ask, lot challenge.Lot) bool {
	outcome, generated := d.generate(a.Provider, a.Moment)
	if generated {
		s.marks[a.Run].generated = true
		*d.stats.Reads.of(s.began(a, a.Moment))++
		s.Record(a, outcome, s.plan.Ticket(lot, nil))
	}
	return generated
}

// Left returns how many challenges Next has not reached.
func (s *Sheet) Left() int { return len(s.queue) }

func (s *Sheet) nextMoment() time.Time { return s.window.Moment(uint32(s.queue[0] >> 32)) }

// warm loads what the next few challenges need. Each has it at a random place in
// memory, and in a loop of their own the loads overlap.
func (s *Sheet) warm(count int) {
	for _, packed := range s.queue[:min(count, len(s.queue))] {
		run := int(uint32(packed) >> 8)
		s.warmed += s.marks[run].made + uint8(s.runs.state[run]) + uint8(s.plan.Holdings(s.plan.Provider(run)).Placements)
	}
}

// Next returns the next challenge whose moment has come. One that is never
// recorded is reported as not asked.
func (s *Sheet) Next(now time.Time) (Ask, bool) {
	for len(s.queue) > 0 {
		packed := s.queue[0]
		moment := s.nextMoment()
		if moment.After(now) {
			break
		}
		s.queue = s.queue[1:]
		run, attempt := int(uint32(packed)>>8), uint8(packed)
		m, state := &s.marks[run], s.runs.state[run]
		if (state == clean || attempt == 0 && (state != ended || s.asksOnlyForPay(run))) && (!m.end.Failed() || attempt < m.failedAt) {
			return Ask{run, int(attempt), s.plan.Provider(run), moment}, true
		}
	}
	return Ask{}, false
}

// Lot returns the randomness of a challenge that the slot has.
func (s *Sheet) Lot(a Ask) challenge.Lot { return s.drawing.Lot(a.Run, a.Attempt) }

// Target draws the range to ask for.
func (s *Sheet) Target(a Ask) (batch.Target, error) { return s.draw(a, s.Lot(a)) }

// began notes when a challenge began, and returns its kind.
func (s *Sheet) began(a Ask, now time.Time) Kind {
	m, after := &s.marks[a.Run], now.Sub(s.start)
	m.made |= 1 << a.Attempt
	m.began[a.Attempt], s.lastBegan = int32(after.Milliseconds()), max(s.lastBegan, after)
	return m.kind(a.Attempt)
}

// Record notes what a challenge met, with the ticket of its bytes if it passed.
func (s *Sheet) Record(a Ask, outcome mesh.Outcome, ticket challenge.Ticket) {
	m := &s.marks[a.Run]
	if outcome == mesh.BadData {
		m.refused |= 1 << a.Attempt
	}
	switch {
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
// first that is void or did not pass. Slots overlap by the time to answer, so a run
// may have been asked again before its last failure was known; that is left out.
func (s *Sheet) results() []batch.Result {
	results := make([]batch.Result, len(s.marks))
	for run := range s.marks {
		m, state := &s.marks[run], s.runs.state[run]
		result := batch.Result{Passes: uint8(bits.TrailingZeros8(^m.passed | m.voided))}
		if m.failedAt == result.Passes && m.voided&(1<<m.failedAt) == 0 {
			result.End = m.end
		}
		if state == clean || state == awaited || state == failedExtra && result.Passes == 0 {
			results[run] = result
		}
	}
	return results
}

// failure returns a run's first challenge in the slot that failed.
func (s *Sheet) failure(run int) Ask {
	a := Ask{Run: run, Attempt: int(s.marks[run].failedAt), Provider: s.plan.Provider(run)}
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
