package score

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// absence follows one auditor through its breaks. A break is a slot without a batch,
// or one in which over one run in missedLine was not asked. The auditor is away from
// then until the end of a slot that is no break and has a pass: only that shows that
// it has the providers back, as well as its peers.
type absence struct {
	away, beganAway bool
	skipped         bool  // a slot before its last batch
	mostUnasked     int   // runs, in any one slot
	silent          plane // the runs that ended in silence while it was away
}

// broke reports whether t's breaks were its auditor's own. A provider that has lost
// every copy is not asked either, so runs that were never asked prove nothing,
// unless they are most.
func (s *Hearing) broke(t *testimony) bool {
	never, runs := s.neverAsked(t), s.layout.Total()
	return t.skipped || t.next < s.slots || missedLine*(t.mostUnasked-never) > runs || 2*never > runs
}

// neverAsked counts the runs that t's auditor asked in no slot.
func (s *Hearing) neverAsked(t *testimony) (never int) {
	for tile := range s.tiles {
		unpassed, _ := t.passes.compare(tile, 0)
		never += bits.OnesCount64(unpassed & s.layout.runsIn(tile) &^ t.closed.at(tile))
	}
	return never
}

// returned reports whether t's auditor was away in the epoch, by a break of its own.
func (s *Hearing) returned(t *testimony) bool { return t.beganAway || s.broke(t) }

// mostlySilentAway reports whether over half of t's failures, in the runs from first
// up to end, were silence while it was away.
func (t *testimony) mostlySilentAway(first, end int) bool {
	silent, failed := 0, 0
	for tile := first / tileRuns; tile*tileRuns < end; tile++ {
		runs := runsBelow(tile, end) &^ runsBelow(tile, first)
		silent, failed = silent+bits.OnesCount64(t.silent.at(tile)&runs), failed+bits.OnesCount64(t.failed(tile)&runs)
	}
	return 2*silent > failed
}

// slotSum counts one report's open runs.
type slotSum struct{ unasked, passed int }

func (s *slotSum) add(runs []batch.Word, res batch.Result) {
	count := 0
	for _, w := range runs {
		count += bits.OnesCount64(w.Bits)
	}
	if res.Passes > 0 {
		s.passed += count
	} else if res.Challenges() == 0 {
		s.unasked += count
	}
}

// follow takes a slot of a plan with so many runs, with those that ended in silence
// there, and whether the batch before it is missing.
func (a *absence) follow(slot slotSum, silent []batch.Word, skipped bool, runs, tiles int) {
	isBreak := missedLine*slot.unasked > runs
	a.skipped, a.mostUnasked = a.skipped || skipped, max(a.mostUnasked, slot.unasked)
	if a.away = a.away || isBreak || skipped; !a.away {
		return
	}
	for _, w := range silent {
		a.silent.set(tiles, w)
	}
	a.away = isBreak || slot.passed == 0
}

// silentOnReturn counts the providers that were silent to a seat while it was away,
// among those that counts accepts.
func (s *Hearing) silentOnReturn(seat int, counts []bool) (providers int) {
	p, t := 0, s.testimonies[seat]
	if !s.returned(t) {
		return 0
	}
	for tile, word := range t.silent {
		for run := range (batch.Word{Index: tile, Bits: word}).All() {
			if run < s.layout[p] {
				continue // Its provider has been counted.
			}
			for run >= s.layout[p+1] {
				p++
			}
			if counts[p] {
				providers++
			}
			p++
		}
	}
	return providers
}

// awaySection lists the auditors that begin the next epoch away. One that began
// this epoch so and has had no break since is left out, or providers that are
// really gone would never be more than disputed.
func (s *Hearing) awaySection(roster mesh.Roster) *merkle.Map {
	var b merkle.Builder
	for seat, t := range s.testimonies {
		if t.next < s.slots || t.away && s.broke(t) {
			b.Add(verdict.AuditorKey(roster[seat].ID), nil)
		}
	}
	return b.Map()
}

// awayAfter returns, by seat, who begins the epoch after prev away.
func awayAfter(prev *verdict.Table, roster mesh.Roster) []bool {
	away := make([]bool, len(roster))
	for seat, a := range roster {
		_, away[seat] = prev.Section(verdict.AwaySection).Get(verdict.AuditorKey(a.ID))
	}
	return away
}
