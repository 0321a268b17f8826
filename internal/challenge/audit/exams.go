package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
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
	if r.declined {
		a.Outcome = mesh.BadData
	}
	a.Unproven = r.hearsay || r.declined
	if d.exams.Finish(r.exam, a) {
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

// refusedBeside tells the examiner of the refusals that a run met after its first failure.
func (d *Desk) refusedBeside(s *Sheet, run int) {
	for attempt := range docket.Members(uint32(s.marks[run].refused)) {
		target, err := s.asked(Ask{Run: run, Attempt: attempt, Provider: s.plan.Provider(run)})
		d.note(err)
		switch {
		case err != nil:
		case s.asksOnlyForPay(run):
			d.exams.Noticed(target)
		default:
			d.exams.Refused(target)
		}
	}
}

// closedSlot is enough of a sheet to tell which ranges its planned challenges were served.
type closedSlot struct {
	plan    *challenge.Plan
	drawing *challenge.Drawing
	redraws map[[2]int]int
	results []batch.Result
}

// offerWitness gives the examiner the range that a run was served in the last slot closed, if it has use for one.
func (d *Desk) offerWitness(run int) {
	s := &d.closed
	if p := s.plan.Provider(run); s.results[run].Passes > 0 && d.exams.WantsWitness(p) {
		target, err := s.drawing.From(p, s.drawing.Lot(run, 0), s.redraws[[2]int{run, 0}])
		if d.note(err); err == nil {
			d.exams.Witness(target)
		}
	}
}

// Hasten follows up a planned challenge's failure before its slot is closed, if that may bring a loss into
// this epoch's verdict or prevent a false claim. Call it after Sheet.Record, while the link is up.
func (d *Desk) Hasten(s *Sheet, a Ask) {
	m := &s.marks[a.Run]
	met := m.met()
	if a.Attempt > 0 || s.runs.state[a.Run] == ended || met != mesh.BadData && (met != mesh.NoAnswer || !d.exams.Urgent(s.Origin)) {
		return
	}
	target, err := s.asked(a)
	if d.note(err); err != nil {
		return
	}
	m.pursued, m.refused = true, m.refused&^1
	if d.exams.Failed(s.Origin, target, met, a.Moment); met == mesh.BadData {
		d.exams.Compare(target, a.Moment)
	} else if d.closed.plan == s.plan {
		d.offerWitness(a.Run)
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
