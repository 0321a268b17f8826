package exam

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// handOutsPerSlot bounds how often the agenda is searched for claims to recheck.
const handOutsPerSlot = 10

// HandOut, when it is time to, spreads the claims that fit the budget over a third of a slot.
func (x *Examiner) HandOut(now time.Time) {
	slot := x.Schedule.SlotLength()
	if x.now.Plan == nil || !x.fresh || now.Before(x.handOutAt) {
		return
	}
	x.handOutAt, x.fresh, x.handedOut = now.Add(slot/handOutsPerSlot), false, true
	x.ready, x.behind = append(x.ready, x.behind...), nil
	l := &x.lane[recheckLane]
	due := x.Agenda.Due(x.occasion(x.now), agenda.Budget{
		Reads: x.unowed(recheckLane) + l.spent,
		Left:  x.unowed(recheckLane) - x.paced(l.running) - agenda.RecheckReads*l.waiting.Len(),
		Room: func(p mesh.ProviderID) int {
			if x.shutsOut(p) {
				return 0
			}
			return x.Spare(p) - x.keptToFollowUp(p)
		},
	})
	for _, c := range due {
		at := x.within(now, max(0, min(slot/3, x.slotEnd().Sub(now)/2)))
		if c.Kind.OfJob() {
			x.RecheckJob(c, at)
		} else {
			x.recheckCopy(c, at)
		}
	}
}

func (x *Examiner) recheckCopy(c agenda.Case, at time.Time) {
	e := x.newExam(Recheck, recheckLane, batch.Target{}, at)
	x.busy[c.Provider]++
	free := func() { decrement(x.busy, c.Provider) }
	conclude := func(vote agenda.Vote) {
		x.Agenda.Conclude(c, vote)
		x.Agenda.Charge(c, e.reads)
		x.fresh = true
	}
	e.expire = func() {
		free()
		conclude(agenda.Undecided)
	}
	e.moot = c.Decided
	e.begin = func() {
		free()
		e.recheck(c, conclude)
	}
	if !x.queue(e) {
		e.expire()
	}
}

// recheck tests a claim about a copy.
func (e *Exam) recheck(c agenda.Case, conclude func(agenda.Vote)) {
	target, owed, err := docket.Locate(e.x.now.Plan, c.Claim)
	e.x.Note(err)
	e.target = target
	votes := [shutOut + 1]agenda.Vote{served: agenda.Refute, lost: agenda.Confirm}
	done := func(found finding) {
		if !e.refused && votes[lost] == agenda.Confirm {
			votes[lost] = agenda.Silent
		}
		vote := votes[found]
		// Silence and hearsay add nothing to what is listed. If they confirmed, liars could make such claims for good, and never be doubted.
		if (e.silent || vote == agenda.Silent) && c.Kind == batch.Lost && e.x.Agenda.Unavailable(target, c.Epoch()) {
			vote = agenda.Refute
		}
		if conclude(vote); found == shutOut {
			e.report(found)
		}
	}
	switch {
	case err != nil || c.Decided(), !owed && e.x.MayBeNewer(c.Claim, c.Epoch()):
		conclude(agenda.Undecided)
	case !owed:
		conclude(agenda.Refute)
	case e.x.Released(target):
		conclude(agenda.Overtaken)
	case c.Kind == batch.Restored:
		votes[served], votes[lost] = agenda.Confirm, agenda.Refute
		e.testRepair(done)
	default:
		need := e.x.toConfirm(c.Provider)
		// Liars that make many false claims would have one waiting whenever a good provider turns bad.
		need.unaided = e.x.Agenda.Doubted(c, e.x.now.Epoch)
		e.defers = need.unaided
		e.test(need, 0, uncontrolled, done)
	}
}
