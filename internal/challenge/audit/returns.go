package audit

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// returnSlots is for how many slots after a break a provider may always be on its way back.
const returnSlots = 2

// returns follows which providers have come back since the auditor's last break.
//
// Scoring spares a provider that was silent just after a break, since the same fault may have
// cut it off for longer. So a run that meets such silence is awaited: it goes on, and reports a
// second failure once a late return no longer explains it. See docs/concepts/scoring.md.
type returns struct {
	next uint64 // the slot after the last that was closed, counted from the mesh's first
	calm int    // slots with a pass since the break
	// away is set from a break until a slot reports a pass, which is how scoring sees it. The passes of awaited
	// runs add to calm but are not reported, so it can outlast an epoch in which every run has failed.
	away     bool
	answered map[mesh.ProviderID]bool // since the break
	troubled bool                     // the break may have cut providers off, as a mere restart or stall does not
	last     *verdict.Table           // the latest verdict, or nil
}

func newReturns() returns { return returns{calm: returnSlots, answered: map[mesh.ProviderID]bool{}} }

// lateness is how long a provider has been awaited in an epoch. Further breaks do not give it more time, unless it was back in between.
type lateness struct {
	cut    bool // a break may have cut it off
	calm   int  // slots with a pass since
	served bool // a challenge since

	runs  int   // that are awaited
	again []int // those of them that have failed once more
}

// failAgain takes an overdue failure, and reports whether to report it. One report ends the provider's
// excuse, so one that has returned from a cut must fail half of its runs again.
func (l *lateness) failAgain(run int) bool {
	if !slices.Contains(l.again, run) {
		l.again = append(l.again, run)
	}
	return !l.cut || !l.served || 2*len(l.again) >= l.runs
}

// settle returns what a slot reports, and a function to call once the runs have taken that.
func (w *returns) settle(s *Sheet, schedule mesh.Schedule) (results []batch.Result, reported func()) {
	results = s.results()
	if !s.Charter.Rules().ReadsSecondFailures {
		return results, func() {}
	}
	resumed, broke := w.noteBreak(s, results, schedule)
	if s.noteServed(); w.troubled && w.calm == 0 {
		keepPlanned(results)
	}
	passed, slotsLeft := false, schedule.Slots-1-int(s.Slot)
	var toAwait []int
	for run, result := range results {
		switch state, p := s.runs.state[run], s.plan.Provider(run); {
		case result.Passes > 0:
			passed = true
		case state == clean && result.End == mesh.NoAnswer && (w.calm == 0 || w.away):
			toAwait = append(toAwait, run)
		case state == awaited && (!result.End.Failed() || !w.overdue(s, p, slotsLeft) || !s.runs.late[p].failAgain(run)):
			results[run] = batch.Result{}
		}
	}
	for run, result := range results {
		waits := s.runs.state[run] == awaited
		if (waits || w.calm == 0) && result.Passes > 0 && s.marks[run].phase >= resumed {
			w.answered[s.plan.Provider(run)] = true
		}
		if waits && result.Passes > 0 {
			results[run] = batch.Result{}
		}
	}
	w.away = broke || w.away && !slices.ContainsFunc(results, func(r batch.Result) bool { return r.Passes > 0 })
	return results, func() {
		s.runs.await(toAwait, w.troubled)
		if passed && !broke {
			w.calm++
			s.runs.noteCalm()
		}
	}
}

// keepPlanned leaves out extra challenges, whatever they met. Scoring takes only a planned one's silence for a late return.
func keepPlanned(results []batch.Result) {
	for run, result := range results {
		if result.Passes > 0 {
			results[run] = batch.Passed
		}
	}
}

// noteServed marks the awaited providers that have served a challenge of the slot, whether or not that counts.
func (s *Sheet) noteServed() {
	for p, l := range s.runs.late {
		l.served = l.served || slices.ContainsFunc(s.marks[s.plan.First(p):][:s.plan.RunsOf(p)], func(m mark) bool { return m.passed != 0 })
	}
}

// noteBreak starts afresh if the slot is a break, as scoring sees it, or follows one that the auditor missed.
// For a break it returns the phase of the last challenge that was not asked.
func (w *returns) noteBreak(s *Sheet, results []batch.Result, schedule mesh.Schedule) (resumed uint32, broke bool) {
	unasked := 0
	for run, result := range results {
		if m := &s.marks[run]; result.Challenges() == 0 && s.runs.state[run] == clean && !m.undrawn {
			unasked, resumed = unasked+1, max(resumed, m.phase)
		}
	}
	if broke = isBreak(unasked, len(results)); !broke {
		resumed = 0
	}
	slot := uint64(s.Epoch-schedule.First)*uint64(schedule.Slots) + uint64(s.Slot)
	if broke || slot != w.next {
		for _, l := range s.runs.late {
			if l.served {
				*l = lateness{runs: l.runs}
			}
		}
		w.troubled = w.troubled && w.calm == 0 || w.next == 0 && w.startsAway(s)
		w.calm, w.away, w.answered = 0, true, map[mesh.ProviderID]bool{}
	}
	if w.next = slot + 1; w.calm == 0 {
		w.troubled = w.troubled || s.lostNetwork || !broke && mostAreSilent(s, results)
		for _, l := range s.runs.late {
			l.cut = l.cut || w.troubled
		}
	}
	return resumed, broke
}

// startsAway reports whether the auditor was stopped in a break, by its last batch or else the last verdict.
func (w *returns) startsAway(s *Sheet) bool {
	if s.runs.lastBroke || s.runs.afterWhole > 0 || w.last == nil {
		return s.runs.lastBroke
	}
	_, away := w.last.Section(verdict.AwaySection).Get(verdict.AuditorKey(s.Author))
	return away
}

// mostAreSilent reports whether several providers were silent in a slot, and fewer answered. After a start,
// that means that more than the auditor was down, as in a power cut.
func mostAreSilent(s *Sheet, results []batch.Result) bool {
	silent, answering := map[mesh.ProviderID]bool{}, map[mesh.ProviderID]bool{}
	for run, result := range results {
		if result.End == mesh.NoAnswer {
			silent[s.plan.Provider(run)] = true
		} else if result.Challenges() > 0 {
			answering[s.plan.Provider(run)] = true
		}
	}
	maps.DeleteFunc(answering, func(p mesh.ProviderID, _ bool) bool { return silent[p] })
	return len(silent) > max(1, len(answering))
}

func isBreak(unasked, runs int) bool { return mesh.FailLine*unasked > runs }

// overdue reports whether a provider that fails an awaited run is not just late. Nothing has cut it off;
// or it has been back already; or it has had its time, and either the epoch is ending or the last verdict failed it too.
func (w *returns) overdue(s *Sheet, p mesh.ProviderID, slotsLeft int) bool {
	l := s.runs.late[p]
	ending := slotsLeft == 0 || slotsLeft == 1 && !l.served // two chances, since a break can void one
	return !l.cut || w.answered[p] || l.calm >= returnSlots && (ending || w.failedBefore(p))
}

func (w *returns) failedBefore(p mesh.ProviderID) bool {
	if w.last == nil {
		return false
	}
	var row verdict.ProviderRow
	rows := w.last.Section(verdict.Providers)
	return int(p) < rows.Len() && row.DecodeNumbers(rows.At(int(p)).Value) == nil && row.Audited().Standing.Failed()
}
