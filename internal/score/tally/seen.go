package tally

import (
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

// SeenSlots returns a bit for each slot in which over three-fifths of the auditors had no break. That is what a
// link takes. If it took a quorum, f liars and one absent auditor could void the slots in which their friends are off.
func (s *Hearing) SeenSlots() (seen uint64) {
	unbroken := make([]int, s.Slots)
	for _, t := range s.testimonies {
		slots := t.wholeSlots
		if t.breakSlots != 0 && !s.leftOwnGaps(t) {
			slots |= t.breakSlots
		}
		for slot := range unbroken {
			unbroken[slot] += int(slots >> slot & 1)
		}
	}
	for slot, auditors := range unbroken {
		if auditors >= mesh.LinkSize(s.Seats) {
			seen |= 1 << slot
		}
	}
	return seen
}

// Answers has, for each auditor and run, how many planned challenges it made and how many passed.
// Unlike a testimony, it goes on after a run's first failure.
type Answers struct {
	layout       Layout
	asked, right []counter // by seat
	shares       []uint32  // scratch
}

// Answers reads the hearing's reports again. It counts the slots that were not seen too, since each read
// there had its link. Otherwise an outage would be free in the slot in which the auditors come back.
//
// It takes the seats that were cut off, and leaves out the slots that troubledSlots finds for them.
func (s *Hearing) Answers(cutOff []int) *Answers {
	a := &Answers{layout: s.Layout, asked: make([]counter, s.Seats), right: make([]counter, s.Seats)}
	leftOut := s.troubledSlots(cutOff)
	for seat := range s.Seats {
		s.eachSlot(seat, func(slot mesh.Slot, asked, right []batch.Word) {
			if leftOut[seat]>>slot&1 == 0 {
				a.asked[seat].add(s.tiles, asked, 1)
				a.right[seat].add(s.tiles, right, 1)
			}
		})
	}
	return a
}

// troubledSlots returns, by seat, a bit for each slot in which an auditor that was cut off failed most of its planned
// challenges, while more than f auditors passed most of theirs. One of those is honest, so most providers were up.
//
// Leaving out the whole epoch would let the liars decide whenever many flaky providers make all honest auditors look cut off.
func (s *Hearing) troubledSlots(cutOff []int) []uint64 {
	troubled := make([]uint64, s.Seats)
	if len(cutOff) == 0 {
		return troubled
	}
	content := make([]int, s.Slots)
	for seat := range s.Seats {
		s.eachSlot(seat, func(slot mesh.Slot, asked, right []batch.Word) {
			switch made, passed := countRuns(asked), countRuns(right); {
			case 2*passed > made:
				content[slot]++
			case 2*passed < made && slices.Contains(cutOff, seat):
				troubled[seat] |= 1 << slot
			}
		})
	}
	for slot, auditors := range content {
		for seat := 0; seat < s.Seats && auditors <= mesh.Faulty(s.Seats); seat++ {
			troubled[seat] &^= 1 << slot
		}
	}
	return troubled
}

func countRuns(words []batch.Word) (runs int) {
	for _, w := range words {
		runs += bits.OnesCount64(w.Bits)
	}
	return runs
}

// eachSlot gives visit, for each of a seat's reports, the runs whose planned challenge was made and those where it passed.
func (s *Hearing) eachSlot(seat int, visit func(slot mesh.Slot, asked, right []batch.Word)) {
	first, later, ended := newOutcomes(s.tiles), newOutcomes(s.tiles), make(plane, s.tiles)
	asked, right := make([]batch.Word, s.tiles), make([]batch.Word, s.tiles)
	for i := range s.reports[seat] {
		r := &s.reports[seat][i]
		first.read(s, r, r.Results)
		later.readLater(s, r)
		for tile := range s.tiles {
			// The results say nothing of a run that has ended, and have the last word on any other.
			open := first.asked[tile] &^ ended[tile]
			asked[tile] = batch.Word{Index: tile, Bits: open | later.asked[tile]}
			right[tile] = batch.Word{Index: tile, Bits: open&first.right[tile] | later.right[tile]&^open}
			ended[tile] |= first.failed[tile]
		}
		visit(r.Slot, asked, right)
	}
}

// Served returns the trimmed mean of the auditors' shares of right answers at a provider, of verdict.Unit.
//
// If at most half of the auditors reported on it, f liars and one other could decide that mean. It then returns the
// f+1-th highest share, which an honest auditor has seen at least. Liars that keep silent cannot make it nothing.
func (a *Answers) Served(p mesh.ProviderID, reporters int) uint32 {
	first, runs := a.layout.Span(p)
	a.shares = a.shares[:0]
	for seat := range a.asked {
		if asked := a.asked[seat].sumOver(first, first+runs); asked > 0 {
			right := a.right[seat].sumOver(first, first+runs)
			a.shares = append(a.shares, uint32(arith.MulDiv(uint64(right), verdict.Unit, uint64(asked))))
		}
	}
	f := mesh.Faulty(len(a.asked))
	if 2*reporters <= len(a.asked) && len(a.shares) > f {
		slices.Sort(a.shares)
		return a.shares[len(a.shares)-f-1]
	}
	return TrimmedMean(a.shares, f)
}

// TrimmedMean returns the mean of some shares without the f highest and the f lowest, rounded down. If that leaves
// none it returns the f+1-th lowest, which f slanderers cannot lower. Of f or fewer it returns 0. It sorts the shares.
func TrimmedMean(shares []uint32, f int) uint32 {
	if len(shares) <= f {
		return 0
	}
	slices.Sort(shares)
	kept, sum := shares[f:max(len(shares)-f, f+1)], uint64(0)
	for _, share := range kept {
		sum += uint64(share)
	}
	return uint32(sum / uint64(len(kept)))
}

// outcomes is what one report says of its slot's planned challenges, by the hearing's runs.
type outcomes struct {
	series       batch.Series
	asked, right plane
	failed       plane // in any challenge, planned or not
}

func newOutcomes(tiles int) *outcomes {
	return &outcomes{asked: make(plane, tiles), right: make(plane, tiles), failed: make(plane, tiles)}
}

// read takes the next results of an author's series.
func (o *outcomes) read(s *Hearing, r *Report, results *batch.Results) {
	usual, groups := o.series.Next(r.Catalog, results)
	o.clear()
	for tile := 0; tile < s.tiles && usual.Passes > 0; tile++ {
		o.asked[tile], o.right[tile] = s.Layout.runsIn(tile), s.Layout.runsIn(tile)
	}
	plan := s.translation(r)
	for _, g := range groups {
		o.set(plan.onHearing(g.Runs), g.Result)
	}
	o.set(plan.from(results.Runs), batch.Result{})
	o.set(plan.lacked(), batch.Result{})
}

// readLater takes a report's later results, which rely on no other report.
func (o *outcomes) readLater(s *Hearing, r *Report) {
	o.clear()
	if r.Later == nil {
		return
	}
	if results, present := r.Later(); present {
		o.series.Reset()
		o.read(s, r, &results)
	}
}

func (o *outcomes) clear() {
	clear(o.asked)
	clear(o.right)
	clear(o.failed)
}

// set replaces the result of some runs.
func (o *outcomes) set(runs []batch.Word, res batch.Result) {
	for _, w := range runs {
		o.asked.put(w, res.Challenges() > 0)
		o.right.put(w, res.Passes > 0)
		o.failed.put(w, res.End.Failed())
	}
}
