package format

import "slices"

// followBreaks walks one auditor's slots. It is away from a break, a slot in which it left over a tenth of the runs unasked, until it
// has had a pass in a slot that is none. It returns, by provider, in how many runs the auditor met
// silence while away and the same or, if any of those failed again, no more than 0, the slots whose batches are breaks,
// whether those are its own doing, whether a break leaves it away at the end, and whether it asked at least half of the runs.
func (g *Genesis) followBreaks(table *Table, away bool, batches []*Batch, results []Results) (silent, late, breaks []int, own, stillAway, askedHalf bool) {
	runs := 0
	for _, p := range table.Providers {
		runs = max(runs, p.FirstRun+p.Runs)
	}
	failed, silent := make([]bool, runs), make([]int, len(table.Providers))
	waiting, late := make([]bool, runs), make([]int, len(table.Providers))
	asked, beganAway, missing, most := make([]bool, runs), away, false, 0
	for slot := range g.Schedule.Slots {
		i := slices.IndexFunc(batches, func(b *Batch) bool { return b.Slot == slot })
		unasked, passed := 0, false
		var fellSilent [][2]int // provider and run
		for id := 0; i >= 0 && id < len(table.Providers); id++ {
			p := &table.Providers[id]
			for run := p.FirstRun; run < p.FirstRun+p.Runs; run++ {
				if result := results[i].At(run); !failed[run] {
					unasked, passed, failed[run] = unasked+oneIf(result == Result{}), passed || result.Passes > 0, result.End != 0
					asked[run] = asked[run] || result != Result{}
					if result == (Result{End: NoAnswer}) {
						fellSilent = append(fellSilent, [2]int{id, run})
					}
				} else if waiting[run] && result.Passes == 0 && result.End != 0 {
					late[id] = -runs // which no later silences make up for
				}
			}
		}
		isBreak := i < 0 || 10*(unasked-batches[i].Undrawn) > runs
		for j := 0; (away || isBreak) && j < len(fellSilent); j++ {
			id, run := fellSilent[j][0], fellSilent[j][1]
			silent[id], late[id], waiting[run] = silent[id]+1, late[id]+1, true
		}
		if isBreak && i >= 0 {
			breaks = append(breaks, slot)
		}
		away, missing, most = isBreak || away && !passed, missing || i < 0, max(most, unasked)
	}
	// Runs that it never asked may be of providers that have lost everything.
	never := len(slices.DeleteFunc(asked, func(was bool) bool { return was }))
	own = len(breaks) > 0 && (10*(most-never) > runs || 2*never > runs)
	broke := missing || own
	if !broke && !beganAway {
		clear(silent)
		clear(late)
	}
	return silent, late, breaks, own, away && broke, 2*never <= runs
}

// shouldAnswer returns the providers that others reached, if a whole quorum reached one,
// and otherwise those that have runs and were not known to fail.
func shouldAnswer(c *Charter, table, last *Table, all [][]Tally) []int {
	var serving, trusted []int
	most := 0
	for id, p := range table.Providers {
		if most = max(most, content(all[id])); content(all[id]) > c.F() {
			serving = append(serving, id)
		}
		if p.Runs > 0 && !provenFailed(last, id) {
			trusted = append(trusted, id)
		}
	}
	if most >= c.Quorum() {
		return serving
	}
	return trusted
}

// widespread reports whether over a tenth of some providers, and at least two, were silent.
func widespread(silent []int, among []int) bool {
	count := 0
	for _, id := range among {
		count += oneIf(silent[id] > 0)
	}
	return count >= 2 && 10*count > len(among)
}

// mayBeLate reports whether silence on an auditor's return is not held against a provider:
// the last verdict did not fail it, or was thin and only disputed it.
func mayBeLate(c *Charter, last *Table, id int) bool {
	return c.Revised() && (id >= len(last.Providers) || !last.Providers[id].Failed() || last.Thin && last.Providers[id].Disputed)
}

func provenFailed(t *Table, id int) bool {
	return id < len(t.Providers) && t.Providers[id].Failed() && !t.Providers[id].Disputed
}

// A division has the seats whose batch of some slot is a break, and counts the other batches.
type division struct {
	apart  []int
	linked int
}

// mayHide reports whether one side had its link, and more than f on the other met no failure in a provider's planned challenges.
func (s division) mayHide(c *Charter, bySeat []Tally) bool {
	content := 0
	for _, seat := range s.apart {
		content += oneIf(bySeat[seat].Ended == 0)
	}
	return s.linked >= c.Link() && content > c.F()
}
