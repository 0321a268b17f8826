package format

import "slices"

// laterField has what a batch's runs met that had failed in an earlier slot. It is optional.
const laterField = 20

// PaysForSeen reports whether the rules pay storage for the slots that were seen, and hold none of that pay.
func (c *Charter) PaysForSeen() bool { return c.Params["rules"] >= 7 }

// Seen is how a verdict divides the budget for storage.
type Seen struct {
	Slots          []int // that were seen, in order
	Budget, Unseen int   // for those, and for the others
	Bytes          int   // by which both are cut into slices
}

// Earned is what a verdict says of how a provider's share came about.
type Earned struct{ Served, JobShare, Deducted, FailedBytes int }

func (r *reader) seen() (s Seen) {
	r.version()
	for slot, bits := 0, r.int(); bits>>slot != 0; slot++ {
		if bits>>slot&1 == 1 {
			s.Slots = append(s.Slots, slot)
		}
	}
	s.Budget, s.Unseen, s.Bytes = r.int(), r.int(), r.size()
	return s
}

// later decodes a batch's later results. Any flaw makes them count as absent.
func (b *Batch) later() Results {
	if b.Later == nil {
		return nil
	}
	r := &reader{data: b.Later}
	codes, usual, ended := r.results()
	if runs := (&reader{data: b.Encoded}).int(); r.end() != nil || ended != 0 || len(codes) != runs {
		return nil
	}
	codes.fill(usual, 0, make([]bool, len(codes)))
	return codes
}

// answers counts the planned challenges that an auditor made, and those that passed.
type answers struct{ asked, right int }

// answersOf counts a seat's planned challenges by provider, and by slot. It goes on after a run's
// first failure. The counts by provider leave out the slots for which leftOut is true.
func (in *Inputs) answersOf(h *Head, table *Table, seat int, leftOut map[int]bool) (byProvider []answers, bySlot map[int]answers) {
	byProvider, bySlot = make([]answers, len(table.Providers)), map[int]answers{}
	failed := map[int]bool{}
	batches, results := in.Series(seat)
	for i, b := range batches {
		first, later := results[i], b.later()
		if b.Catalog != h.Plan {
			first, later = first.renumber(in.Plans[b.Catalog], table), later.renumber(in.Plans[b.Catalog], table)
		}
		var all answers
		for id, p := range table.Providers {
			for run := p.FirstRun; run < p.FirstRun+p.Runs; run++ {
				result := first.At(run)
				if result == (Result{}) || failed[run] {
					result = later.At(run)
				}
				all.add(result)
				if !leftOut[b.Slot] {
					byProvider[id].add(result)
				}
				if first.At(run).End != 0 {
					failed[run] = true
				}
			}
		}
		bySlot[b.Slot] = all
	}
	return byProvider, bySlot
}

func (a *answers) add(result Result) {
	a.asked += oneIf(result != Result{})
	a.right += min(1, result.Passes)
}

// countedAnswers returns each seat's answers by provider. A cut-off auditor's slot is left
// out if most of its challenges failed there, while most of those of over f auditors passed.
func (in *Inputs) countedAnswers(h *Head, table *Table) [][]answers {
	bySeat, bySlot, content := make([][]answers, h.N()), make([]map[int]answers, h.N()), map[int]int{}
	for seat := range bySeat {
		bySeat[seat], bySlot[seat] = in.answersOf(h, table, seat, nil)
		for slot, a := range bySlot[seat] {
			content[slot] += oneIf(2*a.right > a.asked)
		}
	}
	for _, seat := range in.CutOff {
		leftOut := map[int]bool{}
		for slot, a := range bySlot[seat] {
			leftOut[slot] = 2*a.right < a.asked && content[slot] > h.F()
		}
		bySeat[seat], _ = in.answersOf(h, table, seat, leftOut)
	}
	return bySeat
}

// readServed works out the seen slots, from how many auditors had no break in each, and what each provider served.
func (in *Inputs) readServed(h *Head, table *Table, unbroken []int, honest []bool) {
	in.Seen = nil
	for slot, auditors := range unbroken {
		if auditors >= h.Link() {
			in.Seen = append(in.Seen, slot)
		}
	}
	bySeat := in.countedAnswers(h, table)
	for id := range in.Readings {
		read := &in.Readings[id]
		var shares []int
		for seat := range bySeat {
			if a := bySeat[seat][id]; a.asked > 0 {
				shares = append(shares, 1_000_000*a.right/a.asked)
				read.HonestInMean += oneIf(honest[seat])
			}
		}
		if 2*read.Reporters > h.N() {
			read.Served = trimmedMean(shares, h.F())
		} else if read.Reporters > h.F() && len(shares) > h.F() {
			read.Served = slices.Sorted(slices.Values(shares))[len(shares)-1-h.F()]
		}
	}
}

// failsAmong reports whether rule 1 or rule 2 fails a provider's planned challenges at the seats that were not cut off.
func (in *Inputs) failsAmong(asPlanned []Tally, runs, f int) bool {
	var kept []Tally
	ended := 0
	for seat, t := range asPlanned {
		if !slices.Contains(in.CutOff, seat) {
			kept, ended = append(kept, t), ended+t.Silences
		}
	}
	return 100*ended > 45*runs*len(kept) || tenPercent(kept, f)
}

// trimmedMean drops the f lowest shares, and then up to f of the highest while more than one is left.
func trimmedMean(shares []int, f int) int {
	if len(shares) <= f {
		return 0
	}
	slices.Sort(shares)
	shares = shares[f:]
	shares = shares[:len(shares)-min(f, len(shares)-1)]
	sum := 0
	for _, share := range shares {
		sum += share
	}
	return sum / len(shares)
}
