package tally

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// missedLine is what "nearly all of the epoch" allows: an auditor attended to a
// provider if it missed at most one in this many of the slots of its runs. An
// outage that it could have missed is then no longer than rule 1 forgives.
const missedLine = mesh.FailLine

// attendance counts the slots in which runs were asked. Extra challenges do not
// make up for a missed slot, and a run that has failed misses no more of them.
type attendance struct {
	made     uint64 // slots of runs, over all auditors
	auditors int    // that reported at all

	// How many of those did not attend to each provider. Most providers have
	// one run, and for them one addition to a counter serves 64.
	absent         []int32 // by provider, if it has several runs
	absentFromSole counter // by run, if it is in sole
	sole           plane   // the runs whose providers have no other
	several        []span  // the providers with several runs
}

// A span is a provider's runs, from first up to end.
type span struct{ id, first, end int }

func newAttendance(l Layout, tiles int) attendance {
	a := attendance{absent: make([]int32, l.Providers()), sole: make(plane, tiles)}
	for p, run := range l[:l.Providers()] {
		if l[p+1] == run+1 {
			a.sole[run/tileRuns] |= 1 << (run % tileRuns)
		} else if l[p+1] > run {
			a.several = append(a.several, span{p, run, l[p+1]})
		}
	}
	return a
}

// Attended returns how many auditors asked p through nearly all of the epoch.
func (s *Hearing) Attended(p mesh.ProviderID) int {
	if int(p) >= len(s.absent) {
		return 0
	}
	if run, runs := s.Layout.Span(p); runs == 1 {
		return s.auditors - s.absentFromSole.sum(run/tileRuns, 1<<(run%tileRuns))
	}
	return s.auditors - int(s.absent[p])
}

// Made counts the planned challenges that were made, or that a run's earlier failure made needless.
func (a *attendance) Made() uint64 { return a.made }

// attend enters the slots that a testimony missed. Only a provider with a run that
// missed too many can have missed too many in all, so it looks at no others.
// It returns the auditor's Work.
func (s *Hearing) attend(t *testimony) (work int) {
	work = s.Layout.Total() * s.Slots
	made, several, reportedLast := work, s.several, t.next == s.Slots
	absent := s.scratch[:0]
	for tile := range s.tiles {
		if reportedLast && t.missed.nonzero(tile)|t.excused.at(tile) == 0 {
			continue // Each run passed in every slot, or failed.
		}
		runs := s.Layout.runsIn(tile)
		_, whole := t.passes.compare(tile, s.Slots-1)
		partial := runs &^ whole &^ t.failed(tile)
		work -= s.Slots*bits.OnesCount64(partial) - t.passes.sum(tile, partial)
		made -= t.missedIn(tile, runs, s.Slots)
		short := runs & t.missedOver(tile, s.Slots/missedLine, s.Slots)
		absent = append(absent, batch.Word{Index: tile, Bits: short & s.sole[tile]})
		for short &^= s.sole[tile]; short != 0; short &= short - 1 {
			run := tile*tileRuns + bits.TrailingZeros64(short)
			for len(several) > 0 && run >= several[0].end {
				several = several[1:]
			}
			if len(several) == 0 || run < several[0].first {
				continue // Its provider has been counted.
			}
			if p := several[0]; missedLine*t.missedFrom(p.first, p.end, s.Slots) > s.Slots*(p.end-p.first) {
				s.absent[p.id]++
			}
			several = several[1:]
		}
	}
	s.absentFromSole.add(s.newStock(), absent, 1)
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
