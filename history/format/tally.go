package format

import "slices"

// Tally is what some auditors reported of one provider in an epoch.
type Tally struct {
	Passes, Silences, BadData int
	Ended                     int // runs that failed a planned challenge
	Asked                     int // slots of runs; a failed run counts to the end
}

func (t Tally) failures() int { return t.Silences + t.BadData }

// Challenges counts passes and failures.
func (t Tally) Challenges() int { return t.Passes + t.failures() }

// Reading is what all of an epoch's reports say of one provider.
type Reading struct {
	Tally
	Reporters, Accusers int
	Counted             int  // the accusers that were not cut off
	Thorough            int  // auditors that asked in nine-tenths of the slots of their runs
	Short               int  // auditors that did not ask in all of them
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
	for seat := range h.N() {
		batches, results := in.Series(seat)
		for id, p := range table.Providers {
			for run := p.FirstRun; run < p.FirstRun+p.Runs; run++ {
				tallies[id][seat].addRun(h.Charter, g.Schedule.Slots, batches, results, run)
			}
		}
	}
	return tallies
}

// addRun counts a run up to its first failure. A failure that follows a pass in its slot was an
// extra challenge: under the first rules only the last slot had those, and the run ended there.
func (t *Tally) addRun(c *Charter, slots int, batches []*Batch, results []Results, run int) {
	passes, failed := 0, false
	for i, b := range batches {
		result := results[i].At(run)
		if !failed {
			passes += result.Passes
			t.Asked += min(1, result.Passes)
		}
		if result.End == 0 {
			continue
		}
		if !failed {
			t.addFailure(result.End)
			t.Asked += slots - b.Slot - min(1, result.Passes)
		}
		if failed = true; result.Passes == 0 || !c.Verifies() && b.Slot < slots-1 {
			t.Ended++
			break
		}
	}
	t.Passes += min(passes, slots+c.Params["contest_extra"])
}

func (t *Tally) addFailure(end int) {
	if end == NoAnswer {
		t.Silences++
	} else {
		t.BadData++
	}
}

// Read fills in an input set's readings, unless it has them.
func (g *Genesis) Read(h *Head, table *Table, in *Inputs) {
	if in.Readings != nil {
		return
	}
	all := g.Tallies(h, table, in)
	in.CutOff = cutOff(h.Charter, all)
	for id, tallies := range all {
		var r Reading
		planned := g.Schedule.Slots * table.Providers[id].Runs
		for seat, t := range tallies {
			r.Tally = Tally{r.Passes + t.Passes, r.Silences + t.Silences, r.BadData + t.BadData, r.Ended + t.Ended, r.Asked + t.Asked}
			r.Reporters, r.Accusers = r.Reporters+min(1, t.Challenges()), r.Accusers+min(1, t.failures())
			r.Counted += oneIf(t.failures() > 0 && !slices.Contains(in.CutOff, seat))
			r.Thorough += oneIf(10*t.Asked >= 9*planned)
			r.Short += oneIf(t.Asked < planned)
			r.Doubters += oneIf(t.failures() > 0 || t.Passes < planned)
		}
		r.TenPercent = r.Accusers > 0 && tenPercent(tallies, h.F())
		in.Readings = append(in.Readings, r)
	}
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// cutOff returns the seats that accuse over three-quarters, and at least two, of
// the providers on which more than f auditors reported without a failure.
func cutOff(c *Charter, all [][]Tally) (seats []int) {
	serving, accused := 0, make([]int, c.N())
	for _, tallies := range all {
		content := 0
		for _, t := range tallies {
			content += oneIf(t.Passes > 0 && t.failures() == 0)
		}
		if content > c.F() {
			serving++
			for seat, t := range tallies {
				accused[seat] += min(1, t.failures())
			}
		}
	}
	for seat, count := range accused {
		if c.Verifies() && count >= 2 && 4*count > 3*serving {
			seats = append(seats, seat)
		}
	}
	return seats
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
