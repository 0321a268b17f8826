package epoch

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// Setup returns the setup of a hearing whose runs are those of a plan.
func (e *Epoch) Setup(plan *challenge.Plan) tally.Setup {
	return setupOf(e.Genesis, e.Prev, e.Charter, plan)
}

func setupOf(g *mesh.Genesis, prev *verdict.Table, charter *mesh.Charter, plan *challenge.Plan) tally.Setup {
	return tally.Setup{
		Layout: layoutOf(plan), Seats: len(charter.Roster), Slots: g.Schedule.Slots,
		Extra: int(charter.Params.ContestExtra), Away: awayAfter(prev, charter.Roster), UndrawnAreBreaks: !charter.Rules().CountsUndrawnRuns,
	}
}

func layoutOf(plan *challenge.Plan) tally.Layout {
	return tally.NewLayout(plan.Providers(), plan.RunsOf)
}

// Record enters every batch's results in a hearing of a plan. It first lets release
// say in each report what the archive's releases mean for it.
func (e *Epoch) Record(hearing *tally.Hearing, plan *challenge.Plan, release func(*batch.Batch, *tally.Report)) {
	others := map[uint64]tally.Layout{}
	for seq, other := range e.Plans {
		if other == plan {
			continue
		}
		if layout := layoutOf(other); !slices.Equal(layout, hearing.Layout) {
			others[seq] = layout
		}
	}
	reports := make([][]tally.Report, len(e.Charter.Roster))
	for _, b := range e.Batches {
		if seat, ok := e.Charter.Roster.Seat(b.Author); ok {
			if reports[seat] == nil {
				reports[seat] = make([]tally.Report, 0, hearing.Slots)
			}
			reports[seat] = append(reports[seat], reportOf(b))
			r := &reports[seat][len(reports[seat])-1]
			r.Layout = others[b.Catalog]
			release(b, r)
		}
	}
	d := e.Draft
	for seat := range reports {
		if d != nil && d.plan == plan && !slices.ContainsFunc(reports[seat], d.misfit) {
			d.counts.Record(hearing, seat, reports[seat])
		} else {
			hearing.Record(seat, reports[seat])
		}
	}
}

func reportOf(b *batch.Batch) tally.Report {
	return tally.Report{Batch: b.ID(), Slot: b.Slot, Catalog: b.Catalog, Results: &b.Results, Undrawn: b.Undrawn(), Later: b.Later}
}

// awayAfter returns, by seat, who begins the epoch after prev away.
func awayAfter(prev *verdict.Table, roster mesh.Roster) []bool {
	away := make([]bool, len(roster))
	for seat, a := range roster {
		_, away[seat] = prev.Section(verdict.AwaySection).Get(verdict.AuditorKey(a.ID))
	}
	return away
}
