package check

import "github.com/auditmesh/auditmesh/history/format"

// postponementsHaveCause bounds what the other rules excuse: they do not expect a postponed copy to be audited.
//
// A verdict may postpone copies only for a change that the epoch's plan lacks, and only until copy_epochs after
// that change takes force. If too few auditors followed a plan, it may also extend each postponement by one epoch.
// It may end none early.
func postponementsHaveCause(h *History, r *Result) {
	copyEpochs := 0 // the greatest, since a change is dated by its own charter
	for _, v := range h.verdicts {
		copyEpochs = max(copyEpochs, v.Params["copy_epochs"])
	}
	for _, v := range h.whole() {
		var before map[int]int
		plan, extension := v.Plan, 0
		if last := h.verdicts[v.Epoch-1]; last != nil && last.table != nil {
			if before = last.table.Postponed; !planWasFollowed(v) {
				plan, extension = min(plan, last.Plan), 1
			}
		} else if v.Epoch != h.g.Schedule.FirstEpoch {
			continue
		}
		latest := 0 // that a new postponement may end
		if v.After.Catalog.Seq > v.Next.Catalog.Seq {
			latest = v.Epoch + 2 + copyEpochs
		} else if v.After.Catalog.Seq > plan {
			latest = v.Epoch + 1 + copyEpochs
		}
		right := true
		for listed, until := range v.table.Postponed {
			right = right && listed < until && until <= max(latest, before[listed]+extension)
		}
		for listed, until := range before {
			right = right && (until <= v.Epoch || v.table.Postponed[listed] >= until)
		}
		r.expect(right, "epoch %d, with the plan of change %d and change %d adopted, turns the postponements %v into %v",
			v.Epoch, v.Plan, v.After.Catalog.Seq, before, v.table.Postponed)
	}
}

// planWasFollowed reports whether the last batches of over f auditors, apart from those that forked, name the verdict's plan.
func planWasFollowed(v *verdict) bool {
	last := map[int]*format.Batch{}
	for _, b := range v.inputs.Batches {
		last[b.Seat] = b
	}
	followers := 0
	for seat, b := range last {
		if _, forked := v.inputs.Forks[seat]; !forked && b.Catalog == v.Plan {
			followers++
		}
	}
	return followers > v.F()
}
