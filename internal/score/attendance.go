package score

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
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

// attended returns how many auditors asked p through nearly all of the epoch.
func (a *attendance) attended(p mesh.ProviderID) int {
	if int(p) >= len(a.absent) {
		return 0
	}
	return a.auditors - int(a.absent[p])
}

// attend enters the slots that a testimony missed. Only a provider with a run that
// missed too many can have missed too many in all, so it looks at no others.
func (s *Hearing) attend(t *testimony) {
	made, p := s.layout.Total()*s.slots, 0
	for tile := range s.tiles {
		runs := s.layout.runsIn(tile)
		made -= t.missedIn(tile, runs, s.slots)
		for short := runs & t.missedOver(tile, s.slots/missedLine, s.slots); short != 0; short &= short - 1 {
			run := tile*tileRuns + bits.TrailingZeros64(short)
			if run < s.layout[p] {
				continue // Its provider has been counted.
			}
			for run >= s.layout[p+1] {
				p++
			}
			if first, end := s.layout[p], s.layout[p+1]; end-first == 1 || missedLine*t.missedFrom(first, end, s.slots) > s.slots*(end-first) {
				s.absent[p]++
			}
			p++
		}
	}
	s.auditors, s.made = s.auditors+1, s.made+uint64(made)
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

// coverage sums up what judged rows rest on, apart from the pay that is held.
//
// A provider with nothing to draw goes unverified whatever the auditors do. If it made a
// verdict thin, it would hold up the very repair that ends that. So it is left out, unless
// no provider is verified: nothing then shows that the auditors were at work.
func (s *Hearing) coverage(rows *Rows, findings []Finding, cutOff []int) verdict.Coverage {
	c := verdict.Coverage{Planned: uint64(s.layout.Total() * s.seats * s.slots), Made: s.made}
	var undrawn uint64
	for p := range rows.Providers {
		if row := &rows.Providers[p]; row.Runs > 0 && row.Standing != verdict.Retired {
			if c.Providers++; row.Verified() {
				c.Verified++
			} else if findings[p].Undrawn {
				undrawn++
			}
		}
	}
	if c.Verified > 0 {
		c.Providers -= undrawn
	}
	for _, seat := range cutOff {
		c.CutOff = append(c.CutOff, rows.Auditors[seat].ID)
	}
	return c
}
