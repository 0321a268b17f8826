package tally

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/batch"
)

// absence follows one auditor through its breaks. A break is a slot without a batch,
// or one in which over one run in missedLine was not asked, though it had something to ask for.
// The auditor is away from then until the end of a slot that is no break and has a pass: only that shows that
// it has the providers back, as well as its peers.
type absence struct {
	away, beganAway bool
	skipped         bool  // a slot before its last batch
	mostUnasked     int   // runs, in any one slot
	silent          plane // the runs that ended in silence while it was away
	again           plane // those of them that failed once more

	breakSlots, wholeSlots uint64 // a bit for the slot of each batch that is a break, and of each other one

	// These count the runs that ended in silence, away or not.
	lastSilences int // in its last report
	mostSilences int // in any two reports in a row
}

// broke reports whether t's breaks were its auditor's own.
func (s *Hearing) broke(t *testimony) bool {
	return t.skipped || t.next < s.Slots || t.breakSlots != 0 && s.leftOwnGaps(t)
}

// leftOwnGaps reports whether the runs that t's batches left unasked show trouble of its auditor's. A provider
// that has lost every copy is not asked either, so runs that were never asked prove nothing, unless they are most.
func (s *Hearing) leftOwnGaps(t *testimony) bool {
	never, runs := s.neverAsked(t), s.Layout.Total()
	return missedLine*(t.mostUnasked-never) > runs || 2*never > runs
}

// neverAsked counts the runs that t's auditor asked in no slot.
func (s *Hearing) neverAsked(t *testimony) (never int) {
	for tile := range s.tiles {
		never += bits.OnesCount64(s.Layout.runsIn(tile) &^ t.passes.nonzero(tile) &^ t.closed.at(tile))
	}
	return never
}

// MostlySilentAway reports whether over half of the failures that an auditor met at
// provider p were silence while the auditor was away.
func (s *Hearing) MostlySilentAway(seat, p int) bool {
	t, first, end := s.testimonies[seat], s.Layout[p], s.Layout[p+1]
	if tile := first / tileRuns; end == first+1 {
		return (t.silent.at(tile)>>(first%tileRuns))&1 != 0 // One run has at most one failure.
	}
	silent, failed := 0, 0
	for tile := first / tileRuns; tile*tileRuns < end; tile++ {
		runs := runsBelow(tile, end) &^ runsBelow(tile, first)
		silent, failed = silent+bits.OnesCount64(t.silent.at(tile)&runs), failed+bits.OnesCount64(t.failed(tile)&runs)
	}
	return 2*silent > failed
}

// ReturnedLate returns, for each of some rising providers in turn, a bit for each of some seats for which MostlySilentAway
// holds. If asked, it leaves out a seat for which one of those runs has failed once more.
// It goes seat by seat, which reads each auditor's results in the order of their memory.
func (s *Hearing) ReturnedLate(providers []int, seats []uint64, unlessAgain bool) []uint64 {
	late := make([]uint64, len(providers)*len(seats))
	firsts := make([]int32, len(providers)) // -1 unless it has one run
	for k, p := range providers {
		if firsts[k] = -1; s.Layout[p+1] == s.Layout[p]+1 {
			firsts[k] = int32(s.Layout[p])
		}
	}
	for i, word := range seats {
		for seat := range (batch.Word{Index: i, Bits: word}).All() {
			silent, again := s.testimonies[seat].silent, s.testimonies[seat].again
			if !unlessAgain {
				again = nil
			}
			for k, run := range firsts {
				var is uint64
				if p, tile := providers[k], int(run)/tileRuns; run >= 0 { // A branch on the bit would be a coin toss.
					is = (silent.at(tile) &^ again.at(tile)) >> (uint(run) % tileRuns) & 1
				} else if s.MostlySilentAway(seat, p) && !again.anyIn(s.Layout[p], s.Layout[p+1]) {
					is = 1
				}
				late[k*len(seats)+i] |= is << (uint(seat) % 64)
			}
		}
	}
	return late
}

// anyIn reports whether p has any of the runs from first up to end.
func (p plane) anyIn(first, end int) bool {
	for tile := first / tileRuns; tile*tileRuns < end; tile++ {
		if p.at(tile)&runsBelow(tile, end)&^runsBelow(tile, first) != 0 {
			return true
		}
	}
	return false
}

// failAgain takes the runs that failed a slot's planned challenge, before follow takes the slot.
func (a *absence) failAgain(runs []batch.Word, from *stock) {
	for i := 0; i < len(runs) && a.silent != nil; i++ {
		a.again.set(from, batch.Word{Index: runs[i].Index, Bits: runs[i].Bits & a.silent[runs[i].Index]})
	}
}

// slotSum counts one report's open runs.
type slotSum struct{ number, unasked, undrawn, passed int }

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
func (a *absence) follow(slot slotSum, silent []batch.Word, skipped bool, runs int, from *stock) {
	silences := 0
	for _, w := range silent {
		silences += bits.OnesCount64(w.Bits)
	}
	a.mostSilences = max(a.mostSilences, a.lastSilences+silences)
	a.lastSilences = silences

	isBreak := missedLine*(slot.unasked-slot.undrawn) > runs
	if isBreak {
		a.breakSlots |= 1 << slot.number
	} else {
		a.wholeSlots |= 1 << slot.number
	}
	a.skipped, a.mostUnasked = a.skipped || skipped, max(a.mostUnasked, slot.unasked)
	if a.away = a.away || isBreak || skipped; !a.away {
		return
	}
	a.silent.setAll(from, silent)
	a.away = isBreak || slot.passed == 0
}

// A ProviderSet is some of a hearing's providers, in a form that lets 64 runs be tested at once.
type ProviderSet struct {
	last   plane // the last run of every provider
	chosen plane // the last run of each one in the set
}

// ProviderSet returns the set of the providers that has accepts, by ID.
func (s *Hearing) ProviderSet(has []bool) ProviderSet {
	set := ProviderSet{make(plane, s.tiles), make(plane, s.tiles)}
	for p, chosen := range has[:s.Layout.Providers()] {
		if last := s.Layout[p+1] - 1; last >= s.Layout[p] {
			set.last[last/tileRuns] |= 1 << (last % tileRuns)
			if chosen {
				set.chosen[last/tileRuns] |= 1 << (last % tileRuns)
			}
		}
	}
	return set
}

// SilentOnReturn counts those of some providers that were silent to a seat while it was away.
func (s *Hearing) SilentOnReturn(seat int, among ProviderSet) (providers int) {
	silent := s.testimonies[seat].silent
	if silent == nil || !s.Returned(seat) {
		return 0
	}
	return among.countWithAny(silent)
}

// countWithAny counts the set's providers that have any of some runs. If ones are added
// to all but a provider's last run, any of those that is set carries into the last.
func (set ProviderSet) countWithAny(runs plane) (providers int) {
	var sum, carry uint64
	for tile, word := range runs {
		earlier := ^set.last[tile]
		sum, carry = bits.Add64(word&earlier, earlier, carry)
		providers += bits.OnesCount64((sum | word) & set.chosen[tile])
	}
	return providers
}

// EndsAway reports whether an auditor begins the next epoch away. One that began this
// epoch away and has had no break since does not, or a provider that is really gone
// would never be more than disputed.
func (s *Hearing) EndsAway(seat int) bool {
	t := s.testimonies[seat]
	return t.next < s.Slots || t.away && s.broke(t)
}

// Returned reports whether an auditor was away in the epoch, by a break of its own.
func (s *Hearing) Returned(seat int) bool {
	t := s.testimonies[seat]
	return t.beganAway || s.broke(t)
}

// AskedHalf reports whether an auditor asked at least half of the runs, in any slot.
func (s *Hearing) AskedHalf(seat int) bool {
	return 2*s.neverAsked(s.testimonies[seat]) <= s.Layout.Total()
}

// SilentRuns counts the runs that ended in silence while an auditor was away.
func (s *Hearing) SilentRuns(seat int) int { return s.testimonies[seat].silent.count() }

// SilentAtOnce returns the most runs that ended in silence in two of an auditor's reports in a row.
func (s *Hearing) SilentAtOnce(seat int) int { return s.testimonies[seat].mostSilences }
