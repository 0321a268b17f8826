package audit

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// ticketTries is how many tickets of a batch are tried until one can be read.
	ticketTries = 3
	// unreadableBatches is how many of a peer's batches must have no readable
	// ticket, and none have one, before that is itself a finding. Otherwise an
	// idle auditor would list only ranges that nobody can test.
	unreadableBatches = 5
)

// spotChecks is how a peer's batches of one epoch have fared.
type spotChecks struct {
	good, unreadable int
	// slot is the last in which one was unreadable. Only one counts in each, or a
	// moment's deafness would condemn a peer whose batches had come all at once.
	slot mesh.Slot
}

// spotCheck tests one ticket of a peer's batch by reading the same range. The
// bytes are verified against the item's ID, so no provider can frame the peer.
func (d *Desk) spotCheck(t *term, b *batch.Batch) {
	if b.Author == t.self || b.Tickets.Len() == 0 {
		return
	}
	plan := d.planOf(t, b)
	if plan == nil {
		return
	}
	runs := slices.Collect(b.Tickets.All())
	if runs[len(runs)-1] >= plan.Runs() {
		d.idle[b.Author] = true
		return
	}
	d.rand.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	d.exams.SpotCheck(func(e *exam.Exam) {
		if d.termOf(b.Epoch) == nil {
			return
		}
		// The providers with room are often those that fail this auditor, so a choice
		// made by room can show a false ticket, but not that none can be read.
		crowded := func(run int) bool { return !d.exams.Idle(plan.Provider(run)) }
		fair := !slices.ContainsFunc(runs[:min(len(runs), ticketTries)], crowded)
		runs = slices.DeleteFunc(runs, crowded)
		if drawing := d.drawingOf(plan, b); drawing != nil && len(runs) > 0 {
			e.Under = plan.Catalog
			(&ticketTest{d, e, t, plan, drawing, b, fair}).try(runs[:min(len(runs), ticketTries)])
		}
	})
}

// drawingOf returns the drawing of a peer's batch, or nil if that needs a catalog
// version which is not at hand.
func (d *Desk) drawingOf(plan *challenge.Plan, b *batch.Batch) *challenge.Drawing {
	if b.Newest > max(d.adopted.Seq, b.Catalog) {
		if d.final+1 >= b.Epoch { // so the peer cannot know of a later verdict
			d.idle[b.Author] = true
		}
		return nil
	}
	drawing, err := plan.Drawing(b, func(seq uint64) (challenge.Catalog, error) {
		view, err := d.View(b.Epoch, seq)
		return view.Catalog, err
	})
	d.note(err)
	return drawing
}

// ticketTest is one spot check.
type ticketTest struct {
	*Desk
	exam    *exam.Exam
	term    *term
	plan    *challenge.Plan
	drawing *challenge.Drawing
	batch   *batch.Batch
	fair    bool // its tickets were not chosen by their providers' room
}

// try judges the peer by the first of runs that can be read.
func (t *ticketTest) try(runs []int) {
	plan, b := t.plan, t.batch
	if t.exams.Spare(plan.Provider(runs[0])) <= 0 { // it has gone since the first try
		return
	}
	target, err := t.drawing.Target(runs[0], 0)
	if t.note(err); err != nil {
		return
	}
	t.exam.Ask(target, t.term.Charter.Params.AnswerTime(), func(a Answer) {
		checks := t.term.peers[b.Author]
		if checks == nil {
			checks = &spotChecks{slot: mesh.MaxSlots}
			t.term.peers[b.Author] = checks
		}
		peerReaching := 2*b.Results.PassedRuns() > plan.Runs()
		switch {
		case a.Outcome == mesh.Pass && plan.Ticket(t.drawing.Lot(runs[0], 0), a.Data).Wins(challenge.Odds(b.Results.PassedRuns())):
			checks.good++
		case a.Outcome == mesh.Pass:
			t.idle[b.Author] = true
		case len(runs) > 1:
			t.try(runs[1:])
		case a.Outcome.Failed() && t.fair && t.reaching && peerReaching && checks.slot != t.slot:
			// Unless both reach most providers, they may be on two sides of a split.
			checks.slot = t.slot
			if checks.unreadable++; checks.unreadable >= unreadableBatches && checks.good == 0 {
				t.idle[b.Author] = true
			}
		}
	})
}

// idleSeats returns those found idle that the epoch's batches do not name yet.
// Seats are those of the batch's own version, whose roster may not be the epoch's.
func (d *Desk) idleSeats(t *term) batch.Set {
	var seats []int
	for _, id := range slices.Sorted(maps.Keys(d.idle)) {
		if seat, ok := t.Catalog.Charter().Roster.Seat(id); ok && !t.idle[id] {
			seats, t.idle[id] = append(seats, seat), true
		}
	}
	clear(d.idle)
	return batch.NewSet(seats)
}
