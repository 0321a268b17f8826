package tally

import (
	"slices"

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
type Answers struct {
	layout Layout
	bySeat []*answered
	shares []uint32 // scratch
}

// Answers counts the slots that were not seen too, since each read there had its link.
// Otherwise an outage would be free in the slot in which the auditors come back.
//
// It takes the seats that were cut off, and leaves out the slots that troubledSlots finds for them.
// Only the reports of such a seat are read again.
func (s *Hearing) Answers(cutOff []int) *Answers {
	a := &Answers{layout: s.Layout, bySeat: make([]*answered, s.Seats)}
	for seat, leftOut := range s.troubledSlots(cutOff) {
		a.bySeat[seat] = &s.testimonies[seat].answered
		if leftOut == 0 {
			continue
		}
		a.bySeat[seat] = &answered{leftOut: leftOut}
		s.series.Reset()
		for i := range s.reports[seat] {
			r := &s.reports[seat][i]
			usual, groups := s.series.Next(r.Catalog, r.Results)
			s.countAnswers(a.bySeat[seat], r, usual, groups)
		}
	}
	return a
}

// troubledSlots returns, by seat, a bit for each slot in which an auditor that was cut off failed most of its planned
// challenges, while more than f auditors passed most of theirs. One of those is honest, so most providers were up.
//
// Leaving out the whole epoch would let the liars decide whenever many flaky providers make all honest auditors look cut off.
func (s *Hearing) troubledSlots(cutOff []int) []uint64 {
	var mostWereUp uint64
	for slot := range s.Slots {
		content := 0
		for _, t := range s.testimonies {
			content += int(t.answered.mostPassed >> slot & 1)
		}
		if content > mesh.Faulty(s.Seats) {
			mostWereUp |= 1 << slot
		}
	}
	troubled := make([]uint64, s.Seats)
	for _, seat := range cutOff {
		troubled[seat] = s.testimonies[seat].answered.mostFailed & mostWereUp
	}
	return troubled
}

// Served returns the trimmed mean of the auditors' shares of right answers at a provider, of verdict.Unit.
//
// If at most half of the auditors reported on it, f liars and one other could decide that mean. It then returns the
// f+1-th highest share, which an honest auditor has seen at least. Liars that keep silent cannot make it nothing.
func (a *Answers) Served(p mesh.ProviderID, reporters int) uint32 {
	first, runs := a.layout.Span(p)
	a.shares = a.shares[:0]
	for _, seat := range a.bySeat {
		if asked, right := seat.over(first, runs); asked > 0 {
			a.shares = append(a.shares, uint32(arith.MulDiv(uint64(right), verdict.Unit, uint64(asked))))
		}
	}
	f := mesh.Faulty(len(a.bySeat))
	if 2*reporters <= len(a.bySeat) && len(a.shares) > f {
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
