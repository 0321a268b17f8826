package tally

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// missedLine is what "nearly all of the epoch" allows: an auditor attended to a
// provider if it missed at most one in this many of the slots of its runs. An
// outage that it could have missed is then no longer than rule 1 forgives.
const missedLine = mesh.FailLine

// attendance counts the slots in which runs were asked. Extra challenges do not
// make up for a missed slot, and a run that has failed misses no more of them.
type attendance struct {
	made     uint64  // slots of runs, over all auditors
	auditors int     // that reported at all
	absent   []int32 // by provider: how many of those did not attend to it
}

// Attended returns how many auditors asked p through nearly all of the epoch.
func (a *attendance) Attended(p mesh.ProviderID) int {
	if int(p) >= len(a.absent) {
		return 0
	}
	return a.auditors - int(a.absent[p])
}

// Made counts the planned challenges that were made, or that a run's earlier failure made needless.
func (a *attendance) Made() uint64 { return a.made }

// attend enters the slots that a testimony missed. Only a provider with a run that
// missed too many can have missed too many in all, so it looks at no others.
// It returns the auditor's Work.
func (s *Hearing) attend(t *testimony) (work int) {
	work = s.Layout.Total() * s.Slots
	made, p, reportedLast := work, 0, t.next == s.Slots
	for tile := range s.tiles {
		if reportedLast && t.missed.nonzero(tile)|t.excused.at(tile) == 0 {
			continue // Each run passed in every slot, or failed.
		}
		runs := s.Layout.runsIn(tile)
		_, whole := t.passes.compare(tile, s.Slots-1)
		partial := runs &^ whole &^ t.failed(tile)
		work -= s.Slots*bits.OnesCount64(partial) - t.passes.sum(tile, partial)
		made -= t.missedIn(tile, runs, s.Slots)
		for short := runs & t.missedOver(tile, s.Slots/missedLine, s.Slots); short != 0; short &= short - 1 {
			run := tile*tileRuns + bits.TrailingZeros64(short)
			if run < s.Layout[p] {
				continue // Its provider has been counted.
			}
			for run >= s.Layout[p+1] {
				p++
			}
			if first, end := s.Layout[p], s.Layout[p+1]; end-first == 1 || missedLine*t.missedFrom(first, end, s.Slots) > s.Slots*(end-first) {
				s.absent[p]++
			}
			p++
		}
	}
	s.auditors, s.made = s.auditors+1, s.made+uint64(made)
	return work
}

// missedIn adds up the slots that some of a tile's runs missed, in an epoch of so many.
func (t *testimony) missedIn(tile int, runs uint64, slots int) int {
	return t.missed.sum(tile, runs) + (slots-t.next)*bits.OnesCount64(runs&^t.closed.at(tile))
}

// missedFrom is missedIn for the runs from first up to end.
func (t *testimony) missedFrom(first, end, slots int) (total int) {
	for tile := first / tileRuns; tile*tileRuns < end; tile++ {
		total += t.missedIn(tile, runsBelow(tile, end)&^runsBelow(tile, first), slots)
	}
	return total
}

// missedOver returns the runs of a tile that missed more than so many slots.
func (t *testimony) missedOver(tile, most, slots int) uint64 {
	_, ifClosed := t.missed.compare(tile, most)
	ifOpen := ^uint64(0)
	if left := most - (slots - t.next); left >= 0 {
		_, ifOpen = t.missed.compare(tile, left)
	}
	return ifClosed | ifOpen&^t.closed.at(tile)
}
