package format

import "slices"

// followBreaks walks one auditor's slots. It is away from a break, a slot in which it left most runs unasked, until it
// has had a pass in a slot that is none. It reports whether the auditor met silence while away at over a tenth,
// and at least two, of the providers that were not known to fail, and whether a break leaves it away at the end.
func (g *Genesis) followBreaks(table, last *Table, away bool, batches []*Batch, results []Results) (cutOff, stillAway bool) {
	runs, trusted := 0, 0
	knownToFail := func(id int) bool {
		return id < len(last.Providers) && last.Providers[id].Failed() && !last.Providers[id].Disputed
	}
	for _, p := range table.Providers {
		runs, trusted = max(runs, p.FirstRun+p.Runs), trusted+oneIf(p.Runs > 0 && !knownToFail(p.ID))
	}
	failed, silent, broke := make([]bool, runs), map[int]bool{}, false
	for slot := range g.Schedule.Slots {
		i := slices.IndexFunc(batches, func(b *Batch) bool { return b.Slot == slot })
		unasked, passed := 0, false
		var fellSilent []int
		for id := 0; i >= 0 && id < len(table.Providers); id++ {
			p := &table.Providers[id]
			for run := p.FirstRun; run < p.FirstRun+p.Runs; run++ {
				if result := results[i].At(run); !failed[run] {
					unasked, passed, failed[run] = unasked+oneIf(result == Result{}), passed || result.Passes > 0, result.End != 0
					if result == (Result{End: NoAnswer}) && !knownToFail(id) {
						fellSilent = append(fellSilent, id)
					}
				}
			}
		}
		isBreak := i < 0 || 2*unasked > runs
		for j := 0; (away || isBreak) && j < len(fellSilent); j++ {
			silent[fellSilent[j]] = true
		}
		away, broke = isBreak || away && !passed, broke || isBreak
	}
	return len(silent) >= 2 && 10*len(silent) > trusted, away && broke
}
