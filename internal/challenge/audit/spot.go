package audit

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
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
type spotChecks struct{ good, unreadable int }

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
	schedule := d.Genesis.Schedule
	d.schedule(&Inquiry{
		at: d.within(schedule.SlotStart(d.now.plan.Epoch, d.slot), schedule.SlotLength()), lane: recheckLane,
		run: func(w World) func() {
			outcome, wins, err := testTicket(w, View{Catalog: plan.Catalog, Charter: t.Charter, Listings: t.Listings}, plan, b, runs[:min(len(runs), ticketTries)])
			return func() {
				d.note(err)
				d.judgeTicket(t, b.Author, outcome, wins)
			}
		},
	})
}

// testTicket reports whether the first of runs that can be read has a winning ticket.
func testTicket(w World, view View, plan *challenge.Plan, b *batch.Batch, runs []int) (outcome mesh.Outcome, wins bool, err error) {
	for _, run := range runs {
		lot := challenge.Cast(b.Seed(), run, 0)
		target, err := plan.Draw(plan.Provider(run), lot)
		if err != nil {
			return mesh.NotAsked, false, err
		}
		var data []byte
		if data, outcome = w.Read(view, target); outcome == mesh.Pass {
			return outcome, challenge.NewTicket(lot, data).Wins(challenge.Odds(b.Results.PassedRuns())), nil
		}
	}
	return outcome, false, nil
}

func (d *Desk) judgeTicket(t *term, author mesh.AuditorID, outcome mesh.Outcome, wins bool) {
	checks := t.peers[author]
	if checks == nil {
		checks = new(spotChecks)
		t.peers[author] = checks
	}
	switch {
	case wins:
		checks.good++
	case outcome == mesh.Pass:
		d.idle[author] = true
	case outcome.Failed():
		if checks.unreadable++; checks.unreadable >= unreadableBatches && checks.good == 0 {
			d.idle[author] = true
		}
	}
}
