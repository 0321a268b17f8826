package tally

import (
	"math/bits"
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
		ended, from := plane(nil), s.newStock()
		for i := range s.reports[seat] {
			r := &s.reports[seat][i]
			usual, groups := s.series.Next(r.Catalog, r.Results)
			s.countAnswers(a.bySeat[seat], from, ended, r, usual, groups)
			for _, g := range groups {
				if g.Result.End.Failed() {
					ended.setAll(from, s.translation(r).onHearing(g.Runs))
				}
			}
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

// servedAtOnce is how many providers Served reads together. Each auditor's counts are in another
// place in memory, so it reads a stretch of them at a time.
const servedAtOnce = 512

// Served returns, by provider, the trimmed mean of the auditors' shares of right answers, of verdict.Unit.
// It does so for the rows with some rising IDs, and leaves the rest 0.
//
// If at most half of the auditors reported on one, f liars and one other could decide that mean. It then returns the
// f+1-th highest share, which an honest auditor has seen at least. Liars that keep silent cannot make it nothing.
func (a *Answers) Served(rows []verdict.ProviderRow, wanted []mesh.ProviderID) []uint32 {
	served, seats, f := make([]uint32, len(rows)), len(a.bySeat), mesh.Faulty(len(a.bySeat))
	room := make([]uint32, min(len(wanted), servedAtOnce)*seats)
	var shares [servedAtOnce][]uint32
	var asked, right [servedAtOnce]int
	for some := range slices.Chunk(wanted, servedAtOnce) {
		runs := a.layout.runsOf(some)
		for i := range some {
			shares[i] = room[i*seats:][:0]
		}
		for _, seat := range a.bySeat {
			seat.over(runs, asked[:len(some)], right[:len(some)])
			for i := range some {
				if asked[i] > 0 {
					shares[i] = append(shares[i], uint32(uint64(right[i])*verdict.Unit/uint64(asked[i])))
				}
			}
		}
		for i, p := range some {
			if n := len(shares[i]); 2*int(rows[p].Reporters) <= seats && n > f {
				arith.GatherLeast(shares[i], n-f-1)
				served[p] = slices.Min(shares[i][n-f-1:])
			} else {
				served[p] = TrimmedMean(shares[i], f)
			}
		}
	}
	return served
}

// ownedRuns is those runs of a tile that belong to one of some providers.
type ownedRuns struct {
	tile, owner int32 // The owner is a place among those providers.
	bits        uint64
}

// runsOf returns the runs of some providers.
func (l Layout) runsOf(providers []mesh.ProviderID) (all []ownedRuns) {
	for owner, p := range providers {
		first, runs := l.Span(p)
		for tile := first / tileRuns; tile*tileRuns < first+runs; tile++ {
			all = append(all, ownedRuns{int32(tile), int32(owner), runsBelow(tile, first+runs) &^ runsBelow(tile, first)})
		}
	}
	return all
}

// over adds up some runs, by their owners.
func (a *answered) over(runs []ownedRuns, asked, right []int) {
	clear(asked)
	clear(right)
	for _, r := range runs {
		made := a.slots*bits.OnesCount64(r.bits) - a.unasked.sum(int(r.tile), r.bits)
		asked[r.owner] += made
		right[r.owner] += made - a.wrong.sum(int(r.tile), r.bits)
	}
}

// TrimmedMean returns the mean of some shares without the f highest and the f lowest, rounded down. If that leaves
// none it returns the f+1-th lowest, which f slanderers cannot lower. Of f or fewer it returns 0. It reorders the shares.
func TrimmedMean(shares []uint32, f int) uint32 {
	if len(shares) <= f {
		return 0
	}
	arith.GatherLeast(shares, f)
	kept, sum := shares[f:max(len(shares)-f, f+1)], uint64(0)
	arith.GatherLeast(shares[f:], len(kept))
	for _, share := range kept {
		sum += uint64(share)
	}
	return uint32(sum / uint64(len(kept)))
}
