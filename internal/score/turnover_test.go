package score

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/lab/day"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A turnover is an eventful chain with the events that only rules 6 and later read: providers that leave and
// come back, confirmed admissions, runs with nothing to draw, second failures, and the small side of a split.
//
// A pinned root depends on every draw that it makes, so it must not change.
type turnover struct{ *eventful }

// play closes one epoch.
func (e turnover) play() []verdict.ProviderRow {
	e.changeCatalog()
	e.changeProviders()
	state, seq := must(docket.Load(e.last)), e.last.Next.Catalog.Seq
	results := e.results(seq)
	var batches, filed []*batch.Batch
	yes, silent := 2+e.r.IntN(6), e.oneIn(2)
	for slot := range mesh.Slot(slots) {
		earlier := filed
		for seat := range everyone {
			packed := results[seat][slot]
			if packed == nil {
				continue
			}
			h := batch.Header{Version: batch.V2, Epoch: e.last.Epoch + 1, Slot: slot, Author: mesh.AuditorID(seat), Catalog: seq}
			body := batch.Body{Results: *packed, Evidence: batch.Evidence{Tickets: day.Tickets(*packed)}}
			if slot < 2 {
				e.addEvidence(&body, state)
			}
			if e.oneIn(20) {
				body.SetUndrawn(1 + e.r.IntN(6))
			}
			if slot == slots-3 {
				body.Votes = votesOn(earlier, batch.Seed(e.Auditors[seat], e.last.Mesh, h.Epoch, slot), seat < yes, silent)
			}
			b := batch.Sign(e.Auditors[seat], e.last.Mesh, h, body)
			if batches = append(batches, b); len(b.Claims) > 0 {
				filed = append(filed, b)
			}
		}
	}
	return e.finish(e.confirmedBy(batches, everyone[:e.r.IntN(8)]...))
}

// changeProviders sometimes retires a provider and releases its copies, and soon admits it again.
func (e turnover) changeProviders() {
	for _, p := range slices.Clone(e.Version.Providers()) {
		switch {
		case p.Retired && e.oneIn(4):
			p.Retired = false
			e.Change(e.tb, catalog.Draft{Providers: []catalog.Provider{p}})
			e.assignAgain(p.ID)
		case !p.Retired && e.oneIn(30):
			p.Retired = true
			listed := slices.DeleteFunc(e.heldBy(p.ID), func(id mesh.ItemID) bool {
				_, found, _ := e.Version.Item(id)
				return !found
			})
			e.Change(e.tb, catalog.Draft{Providers: []catalog.Provider{p}, Drop: listed})
		}
	}
}

// assignAgain gives a provider the items that it had at first.
func (e turnover) assignAgain(p mesh.ProviderID) {
	var items []catalog.Item
	for _, item := range e.items {
		if item.Holders[0].Provider == p {
			item.Holders = []catalog.Holder{{Provider: p, Due: e.last.Epoch + 4}}
			items = append(items, item)
		}
	}
	e.Change(e.tb, catalog.Draft{NotBefore: e.last.Epoch + 1, Items: catalog.Sorted(items...)})
}

// changeCatalog sometimes releases a copy of a provider that is not retired.
func (e turnover) changeCatalog() {
	item := e.anyItem()
	if _, listed, _ := e.Version.Item(item.ID); listed && e.oneIn(3) {
		e.Change(e.tb, catalog.Draft{Drop: []mesh.ItemID{item.ID}})
	}
}

// results returns what each seat reports in each slot, or nil where it is down. An auditor
// that is cut off signs batches that ask nothing. A failed run sometimes goes on.
func (e turnover) results(seq uint64) (all [7][slots]*batch.Results) {
	plan := e.plan(seq)
	away, from, until := []int{0, 0, 0, 1, 2, 3, 5, 7}[e.r.IntN(8)], e.r.IntN(slots), slots+1-e.r.IntN(6)
	if e.oneIn(2) {
		from = 0
	}
	signs, dead := e.oneIn(2), mesh.ProviderID(e.r.IntN(2*eventfulProviders))
	diesAt := e.r.IntN(2) * e.r.IntN(slots)
	for seat := range all {
		ended, series := make([]bool, plan.Runs()), new(batch.Series)
		for slot := range slots {
			cutOff := seat < away && slot >= from && slot < until
			if cutOff && !signs {
				continue
			}
			results := make([]batch.Result, plan.Runs())
			for run := range results {
				if p := plan.Provider(run); !cutOff && (!ended[run] || e.oneIn(4)) {
					results[run] = e.result(p, p == dead && slot >= diesAt, slot)
					ended[run] = ended[run] || results[run].End.Failed()
				}
			}
			all[seat][slot] = new(shorten(series, seq, results))
		}
	}
	return all
}

// note counts the events that the last verdict shows.
func (e turnover) note(rows []verdict.ProviderRow, seen map[string]int) {
	held := must(e.last.HeldShares())
	for p, row := range rows {
		retired := row.Standing == verdict.Retired
		for event, shown := range map[string]bool{
			row.Standing.String(): true, "disputed": row.Disputed, "lost copy": row.Lost > 0, "barred": row.BarredUntil > 0, "jobs": row.Jobs > 0,
			"paid leaver": retired && row.Share > 0, "held leaver": retired && held[mesh.ProviderID(p)] > 0,
			"leaver with a standing": !retired && e.Version.Providers()[p].Retired,
		} {
			if shown {
				seen[event]++
			}
		}
	}
	for _, section := range e.last.Sections {
		seen[string(section.Name)]++
	}
}

// The roots are those that release 581b1067 computed. No flag remakes them: if one changes,
// published verdicts no longer recompute.
func TestPromise3VerdictsUnderRules6Recompute(t *testing.T) {
	t.Parallel()
	recomputes(t, 6, "63c3cea8c3d12f337dc74dbf8fa78a646bc773f173f014e837df654bc231fe48", verdict.JobTermsSection)

	e, seen := turnover{newEventful(t, 6, 2)}, map[string]int{}
	for range 400 {
		e.note(e.play(), seen)
	}
	for _, event := range []verdict.SectionName{
		verdict.HeldSection, verdict.JobHolds, verdict.JobPaySection, verdict.WrongJobs, verdict.TrialsSection, verdict.ThinSection, verdict.AwaySection,
		"disputed", "lost copy", "barred", "jobs", "retired", "paid leaver", "held leaver", "leaver with a standing", "failed-rate", "failed-runs",
	} {
		if seen[string(event)] < 3 {
			t.Errorf("only %d verdicts or rows show %q", seen[string(event)], event)
		}
	}
	if got := e.last.Root().String(); got != "f6d0416e18ce6edc86d66c84316507d74da2ad2347b85ce2bcce9ec0a56270af" {
		t.Errorf("the last root is %s", got)
	}
}
