package format

import "slices"

// Tally is what some auditors reported of one provider in an epoch.
type Tally struct {
	Passes, Silences, BadData int
	Ended                     int // runs that ended outside a contest
}

func (t Tally) failures() int { return t.Silences + t.BadData }

// Challenges counts passes and failures.
func (t Tally) Challenges() int { return t.Passes + t.failures() }

// Reading is what all of an epoch's reports say of one provider.
type Reading struct {
	Tally
	Reporters, Accusers int
	Doubters            int  // auditors that accuse it, or made fewer challenges than planned
	TenPercent          bool // for some choice of up to f auditors to disbelieve, the rest saw a tenth fail
}

// Tallies adds up each provider's runs as docs/scoring.md says, by provider and seat.
// It takes every batch to number its runs as the table does.
func (g *Genesis) Tallies(h *Head, table *Table, in *Inputs) [][]Tally {
	tallies := make([][]Tally, len(table.Providers))
	for id := range tallies {
		tallies[id] = make([]Tally, h.N())
	}
	slots := g.Schedule.Slots
	most := slots + h.Params["contest_extra"]
	for seat := range h.N() {
		batches, results := in.Series(seat)
		for id, p := range table.Providers {
			for run := p.FirstRun; run < p.FirstRun+p.Runs && batches != nil; run++ {
				var result Result
				passes, i := 0, 0
				for ; i < len(batches) && result.End == 0; i++ {
					result = results[i].At(run)
					passes += result.Passes
				}
				tallies[id][seat].addRun(min(passes, most), result.End, batches[i-1].Slot == slots-1 && result.Passes > 0)
			}
		}
	}
	return tallies
}

func (t *Tally) addRun(passes, end int, inContest bool) {
	t.Passes += passes
	switch end {
	case NoAnswer:
		t.Silences++
	case BadData:
		t.BadData++
	}
	if end != 0 && !inContest {
		t.Ended++
	}
}

// Read fills in an input set's readings, unless it has them.
func (g *Genesis) Read(h *Head, table *Table, in *Inputs) {
	if in.Readings != nil {
		return
	}
	for id, tallies := range g.Tallies(h, table, in) {
		var r Reading
		for _, t := range tallies {
			r.Tally = Tally{r.Passes + t.Passes, r.Silences + t.Silences, r.BadData + t.BadData, r.Ended + t.Ended}
			r.Reporters, r.Accusers = r.Reporters+min(1, t.Challenges()), r.Accusers+min(1, t.failures())
			if t.failures() > 0 || t.Passes < g.Schedule.Slots*table.Providers[id].Runs {
				r.Doubters++
			}
		}
		r.TenPercent = r.Accusers > 0 && tenPercent(tallies, h.F())
		in.Readings = append(in.Readings, r)
	}
}

// tenPercent tries disbelieving the most favourable auditors. It sorts the tallies.
func tenPercent(tallies []Tally, f int) bool {
	excess := func(t Tally) int { return 10*t.failures() - t.Challenges() }
	slices.SortFunc(tallies, func(a, b Tally) int { return excess(a) - excess(b) })
	sum, failures := 0, 0
	for disbelieved, t := range slices.Backward(tallies) {
		if sum, failures = sum+excess(t), failures+t.failures(); disbelieved <= f && sum >= 0 && failures > 0 {
			return true
		}
	}
	return false
}
