package format

import (
	"cmp"
	"slices"
)

// Tally is what some auditors reported of one provider in an epoch.
type Tally struct {
	Passes, Silences, BadData int
	Ended                     int // runs that failed a planned challenge
	Asked                     int // slots of runs; a failed run counts to the end
	BeforeEnd                 int // over the ended runs, the slots before the one that ended each
	Due, Made                 int // reported slots of runs that had not failed, and those of them with a challenge
}

func (t *Tally) add(more Tally) {
	*t = Tally{t.Passes + more.Passes, t.Silences + more.Silences, t.BadData + more.BadData, t.Ended + more.Ended, t.Asked + more.Asked, t.BeforeEnd + more.BeforeEnd, t.Due + more.Due, t.Made + more.Made}
}

// Failures counts silences and bad data.
func (t Tally) Failures() int { return t.Silences + t.BadData }

// Challenges counts passes and failures.
func (t Tally) Challenges() int { return t.Passes + t.Failures() }

// Reading is what all of an epoch's reports say of one provider.
type Reading struct {
	Tally
	Honest              Tally // without the liars
	Reporters, Accusers int
	Counted             int // the accusers that were not cut off
	// Under rules 5: those of Counted that met a failure in a planned challenge, and
	// whether rule 1 holds of the planned challenges if all that are not reported passed.
	CountedAsPlanned    int
	TenPercentAsPlanned bool
	Thorough            int  // auditors that asked in nine-tenths of the slots of their runs
	Missing             int  // the other auditors, apart from liars
	Doubters            int  // auditors that accuse it, or made fewer challenges than planned
	SteadyAtEnd         int  // honest auditors that passed all its runs in each of the LastSlots
	OnSmallSide         bool // from rules 6 on: a split explains its silence
	RestsOnCutOff       bool // from rules 7 on: the planned challenges of the auditors that were not cut off do not fail it
	StillDead           bool // from rules 8 on: the last verdict proved it failed, it was not reached, and no late return explains what more than f met
	Served              int  // from rules 7 on: the trimmed mean of the shares of right answers, in millionths
	HonestInMean        int  // the honest auditors among those whose shares that takes
	TenPercent          bool // for some choice of up to f auditors to disbelieve, the rest saw a tenth fail
}

// Tallies adds up each provider's runs as docs/concepts/scoring.md says, by provider and seat.
// It needs an input set that is Countable.
func (g *Genesis) Tallies(h *Head, table *Table, in *Inputs) [][]Tally {
	return g.tallies(h, table, in, func(int, []*Batch, []Results) {})
}

// tallies also shows each seat's results to visit.
func (g *Genesis) tallies(h *Head, table *Table, in *Inputs, visit func(seat int, batches []*Batch, results []Results)) [][]Tally {
	tallies := make([][]Tally, len(table.Providers))
	for id := range tallies {
		tallies[id] = make([]Tally, h.N())
	}
	for seat := range h.N() {
		batches, results := in.Series(seat)
		for i, b := range batches {
			if b.Catalog != h.Plan {
				results[i] = results[i].renumber(in.Plans[b.Catalog], table)
			}
		}
		for id, p := range table.Providers {
			for run := p.FirstRun; run < p.FirstRun+p.Runs; run++ {
				tallies[id][seat].addRun(h.Charter, g.Schedule.Slots, batches, results, run)
			}
		}
		visit(seat, batches, results)
	}
	return tallies
}

// Countable reports whether it is known how every batch numbers its runs.
func (in *Inputs) Countable(h *Head) bool {
	return !slices.ContainsFunc(in.Batches, func(b *Batch) bool { return b.Catalog != h.Plan && in.Plans[b.Catalog] == nil })
}

// renumber matches results under another plan, which gives each provider so many runs, to a table's.
func (r Results) renumber(runs []int, table *Table) (matched Results) {
	first := 0
	for id, p := range table.Providers[:min(len(runs), len(table.Providers))] {
		for i := 0; i < min(runs[id], p.Runs) && first+i < len(r); i++ {
			matched = append(append(matched, make(Results, p.FirstRun+i-len(matched))...), r[first+i])
		}
		first += runs[id]
	}
	return matched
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
			t.Due, t.Made = t.Due+1, t.Made+min(1, result.Passes+result.End)
		}
		if result.End == 0 {
			continue
		}
		if !failed {
			t.addFailure(result.End)
			t.Asked += slots - b.Slot - min(1, result.Passes)
		}
		if failed = true; result.Passes == 0 || !c.Verifies() && b.Slot < slots-1 {
			t.Ended, t.BeforeEnd = t.Ended+1, t.BeforeEnd+b.Slot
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

// Read fills in an input set's readings, unless it has them. It takes the table
// of the epoch before, if there is one, and the IDs of the auditors that lie.
func (g *Genesis) Read(h *Head, table, last *Table, in *Inputs, lying []int) {
	if in.Readings != nil {
		return
	}
	last, in.CutOff, in.Away = cmp.Or(last, new(Table)), nil, nil
	silences, excusable, askedHalf := make([][]int, h.N()), make([][]int, h.N()), make([]bool, h.N())
	steady, sides := make([]int, len(table.Providers)), make([]division, g.Schedule.Slots)
	unbroken := make([]int, g.Schedule.Slots)
	all := g.tallies(h, table, in, func(seat int, batches []*Batch, results []Results) {
		id := h.Roster[seat].ID
		silent, late, breaks, own, away, half := g.followBreaks(table, slices.Contains(last.Away, id), batches, results)
		for _, b := range batches {
			unbroken[b.Slot] += oneIf(!own || !slices.Contains(breaks, b.Slot))
			if side := &sides[b.Slot]; slices.Contains(breaks, b.Slot) {
				side.apart = append(side.apart, seat)
			} else {
				side.linked++
			}
		}
		if excusable[seat] = silent; h.Sixth() {
			excusable[seat] = late
		}
		for _, p := range table.Providers {
			steady[p.ID] += oneIf(g.passedAtEnd(p, batches, results) && !slices.Contains(lying, id))
		}
		if silences[seat], askedHalf[seat] = silent, half; away && h.Verifies() {
			in.Away = append(in.Away, id)
		}
	})
	among := shouldAnswer(h.Charter, table, last, all)
	returned := make([]bool, h.N())
	for seat, silent := range silences {
		returned[seat] = askedHalf[seat] && slices.ContainsFunc(silent, func(runs int) bool { return runs > 0 })
		if h.Verifies() && widespread(silent, among) {
			in.CutOff = append(in.CutOff, seat)
		}
	}
	in.CutOff = append(in.CutOff, cutOff(h.Charter, all)...)
	honest := make([]bool, h.N())
	for seat, a := range h.Roster {
		honest[seat] = !slices.Contains(lying, a.ID)
	}
	for id, tallies := range all {
		r := Reading{SteadyAtEnd: steady[id]}
		witnesses, planned := 0, g.Schedule.Slots*table.Providers[id].Runs
		asPlanned := make([]Tally, len(tallies))
		for seat, t := range tallies {
			asPlanned[seat] = Tally{Passes: planned - g.Schedule.Slots*t.Ended + t.BeforeEnd, Silences: t.Ended}
			thorough := oneIf(10*t.Asked >= 9*planned)
			if r.add(t); honest[seat] {
				r.Honest.add(t)
				r.Missing += 1 - thorough
			}
			r.Reporters, r.Accusers = r.Reporters+min(1, t.Challenges()), r.Accusers+min(1, t.Failures())
			late := askedHalf[seat] && mayBeLate(h.Charter, last, id) && 2*excusable[seat][id] > t.Failures()
			r.Counted += oneIf(t.Failures() > 0 && !late && !slices.Contains(in.CutOff, seat))
			r.CountedAsPlanned += oneIf(t.Ended > 0 && !late && !slices.Contains(in.CutOff, seat))
			witnesses += oneIf(returned[seat] && t.Ended > 0 && 2*excusable[seat][id] <= t.Failures())
			r.Thorough += thorough
			r.Doubters += oneIf(t.Failures() > 0 || t.Passes < planned)
		}
		r.OnSmallSide = h.Sixth() && r.BadData == 0 && !provenFailed(last, id) &&
			slices.ContainsFunc(sides, func(s division) bool { return s.mayHide(h.Charter, tallies) })
		r.RestsOnCutOff = h.PaysForSeen() && len(in.CutOff) > 0 && !in.failsAmong(asPlanned, table.Providers[id].Runs, h.F())
		r.StillDead = h.Params["rules"] >= 8 && provenFailed(last, id) && content(tallies) <= h.F() && witnesses > h.F()
		r.TenPercent = r.Accusers > 0 && tenPercent(tallies, h.F())
		r.TenPercentAsPlanned = r.Ended > 0 && tenPercent(asPlanned, h.F())
		in.Readings = append(in.Readings, r)
	}
	if h.PaysForSeen() {
		in.readServed(h, table, unbroken, honest)
	}
}

// LastSlots is how many slots at the end of an epoch Reading.SteadyAtEnd looks at.
const LastSlots = 4

func (g *Genesis) passedAtEnd(p Provider, batches []*Batch, results []Results) bool {
	passed := 0
	for i, b := range batches {
		for run := p.FirstRun; run < p.FirstRun+p.Runs && b.Slot >= g.Schedule.Slots-LastSlots; run++ {
			passed += min(1, results[i].At(run).Passes)
		}
	}
	return passed == LastSlots*p.Runs
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// content counts the auditors that reported on a provider without a failure. It was reached if they are more than f.
func content(tallies []Tally) (auditors int) {
	for _, t := range tallies {
		auditors += oneIf(t.Passes > 0 && t.Failures() == 0)
	}
	return auditors
}

// cutOff returns the seats that accuse over three-quarters, and at least two, of the providers that were reached.
func cutOff(c *Charter, all [][]Tally) (seats []int) {
	serving, accused := 0, make([]int, c.N())
	for _, tallies := range all {
		if content(tallies) > c.F() {
			serving++
			for seat, t := range tallies {
				accused[seat] += min(1, t.Failures())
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
	excess := func(t Tally) int { return 10*t.Failures() - t.Challenges() }
	slices.SortFunc(tallies, func(a, b Tally) int { return excess(a) - excess(b) })
	sum, failures := 0, 0
	for disbelieved, t := range slices.Backward(tallies) {
		if sum, failures = sum+excess(t), failures+t.Failures(); disbelieved <= f && sum >= 0 && failures > 0 {
			return true
		}
	}
	return false
}
