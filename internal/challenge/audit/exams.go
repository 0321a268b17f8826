package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This file joins the desk to its examiner.

func (d *Desk) slotOf(t *term, origin batch.Origin) exam.Slot {
	return exam.Slot{Origin: origin, Plan: t.plan, Charter: t.Charter, Rand: d.rand}
}

// NextRead returns a read to begin now that is not a challenge. Hand each to FinishRead.
func (d *Desk) NextRead(now time.Time) (Read, bool) {
	e := d.exams.Next(now)
	if e == nil {
		return Read{}, false
	}
	view := &d.now.View
	if e.Catalog.Ref() != view.Catalog.Ref() {
		view = &View{Catalog: e.Catalog, Charter: view.Charter, Listings: view.Listings}
	}
	return Read{Kind: FollowUp + Kind(e.Purpose), View: view, Target: e.Target, Patience: e.Patience, Admission: e.Admission, exam: e}, true
}

// FinishRead takes what a read from NextRead met.
func (d *Desk) FinishRead(r Read, a Answer) {
	if a.Hearsay = r.hearsay; d.exams.Finish(r.exam, a) {
		d.stats.Inquiries++
	}
}

// pursue follows up a challenge that failed.
func (d *Desk) pursue(s *Sheet, a Ask, outcome mesh.Outcome) {
	target, err := s.asked(a)
	if d.note(err); err == nil {
		d.exams.Failed(s.Origin, target, outcome, a.Moment)
	}
}

// refusedBeside tells the examiner of the bad data that a run met after its first failure.
func (d *Desk) refusedBeside(s *Sheet, run int) {
	for attempt := range docket.Members(uint32(s.marks[run].refused)) {
		target, err := s.asked(Ask{Run: run, Attempt: attempt, Provider: s.plan.Provider(run)})
		if d.note(err); err == nil {
			d.exams.Refused(target)
		}
	}
}

// passed tells the examiner of a run whose planned challenge passed.
func (d *Desk) passed(s *Sheet, run int) {
	p := s.plan.Provider(run)
	if d.exams.Passed(s.Epoch, p); d.exams.WantsWitness(p) {
		target, err := s.asked(Ask{Run: run, Provider: p})
		if d.note(err); err == nil {
			d.exams.Witness(target)
		}
	}
}

// Hasten follows up a planned challenge's silence before its slot is closed, if that may
// bring a loss into this epoch's verdict. Call it after Sheet.Record, while the link is up.
func (d *Desk) Hasten(s *Sheet, a Ask) {
	if m := &s.marks[a.Run]; a.Attempt == 0 && m.end == mesh.NoAnswer && s.runs.state[a.Run] != ended && d.exams.Urgent(s.Origin) {
		m.pursued = true
		d.pursue(s, a, m.end)
	}
}

// failedPercent returns the share of p's runs that have failed. Until this epoch's
// first reports are in, the last's stand in.
func (d *Desk) failedPercent(p mesh.ProviderID) int {
	percent := d.now.tally.failedPercent(p)
	if d.before != nil && d.slot < unheardSlots {
		percent = max(percent, d.before.tally.failedPercent(p))
	}
	return percent
}

// shutOutReports returns up to limit providers to report, of those that have also
// failed a challenge that counts. Those that fail whatever happens are left out:
// a fifth of all may be dead.
func (d *Desk) shutOutReports(t *term, limit int) batch.Set {
	providers := d.exams.ShutOuts(t.plan.Epoch, limit, func(p mesh.ProviderID, failedIn mesh.Epoch) bool {
		then := d.termOf(failedIn)
		return !t.tally.down(p) && (t.runs.anyEnded(p) || then != nil && then.runs.anyEnded(p))
	})
	d.stats.ShutOuts += uint64(providers.Len())
	return providers
}
