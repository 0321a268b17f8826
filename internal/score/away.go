package score

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// absence follows one auditor through its breaks. A break is a slot without a batch,
// or one in which most runs were not asked, which no answer of a provider can bring
// about. The auditor is away from then until the end of a slot that is no break and
// has a pass: only that shows that it has the providers back, as well as its peers.
type absence struct {
	away   bool
	broke  bool  // in this epoch, so away is not merely left from the last
	silent plane // the runs that ended in silence while it was away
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
	isBreak := 2*slot.unasked > runs
	if isBreak || skipped {
		a.away, a.broke = true, true
	}
	if !a.away {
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
	p := 0
	for tile, word := range s.testimonies[seat].silent {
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
		if t.next < s.slots || t.away && t.broke {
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
