package audit

import (
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// From rules 7 on, a run makes its planned challenge in every slot, also once it has met silence. What it meets
// then is reported apart from the results, and bears only on pay. See docs/concepts/scoring.md.

// leastLaterBytes is enough for later results that list no run.
const leastLaterBytes = 16

// goesOn reports whether a run that has ended gets a challenge in the slot that opens. It gets none if it has
// met bad data, or while the examiner is behind with its provider's losses. The challenge would meet
// more missing copies than votes can mark, and take the reads that marking needs.
func (d *Desk) goesOn(run int) bool {
	return d.now.Charter.Rules().AsksAfterFailures && !d.now.runs.refused[run] && !d.exams.Behind(d.now.plan.Provider(run))
}

// asksOnlyForPay reports whether a run has ended, and makes its planned challenge all the same.
func (s *Sheet) asksOnlyForPay(run int) bool {
	return s.runs.state[run] == ended && s.Charter.Rules().AsksAfterFailures
}

// laterResults returns what the planned challenge met in each run that failed in an earlier slot.
// Every failure is given as silence, which takes fewer bytes and earns the same.
func (s *Sheet) laterResults() []batch.Result {
	later := make([]batch.Result, len(s.marks))
	for run := range s.marks {
		switch m := &s.marks[run]; {
		case s.runs.state[run] == clean, m.voided&1 != 0:
		case m.passed&1 != 0:
			later[run] = batch.Passed
		case m.end.Failed() && m.failedAt == 0:
			later[run].End = mesh.NoAnswer
		}
	}
	return later
}

// addLater gives a body its later results, in the room that its results have left. Call it before the runs take the slot's results.
func (d *Desk) addLater(s *Sheet, body *batch.Body, room int) {
	room -= body.Results.Size() + batch.LaterBytes
	if s.Charter.Rules().AsksAfterFailures && room >= leastLaterBytes {
		body.SetLater(d.fit(s.laterResults(), room))
	}
}
