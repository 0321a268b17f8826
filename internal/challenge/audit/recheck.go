package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// handOutsPerSlot bounds how often the agenda is searched for claims to recheck.
const handOutsPerSlot = 10

// occasion returns the latest slot of a term.
func (d *Desk) occasion(t *term, slot mesh.Slot) agenda.Occasion {
	seat, _ := t.Charter.Roster.Seat(t.self)
	return agenda.Occasion{
		Origin: batch.Origin{Epoch: t.plan.Epoch, Slot: slot, Author: t.self}, Plan: t.plan,
		Seat: seat, Auditors: len(t.Charter.Roster), Slots: d.Genesis.Schedule.Slots,
		Reads:       d.exams.lanes[recheckLane].share,
		SilentSlots: int((1 + longPatience) * t.Charter.Params.AnswerTime() / d.Genesis.Schedule.SlotLength()),
	}
}

// handOut, when it is time to, spreads the claims that fit the budget over a third of a slot.
func (d *Desk) handOut(now time.Time) {
	x, slot := &d.exams, d.Genesis.Schedule.SlotLength()
	if d.now == nil || !x.fresh || now.Before(x.handOut) {
		return
	}
	x.handOut, x.fresh, x.handedOut = now.Add(slot/handOutsPerSlot), false, true
	l := &x.lanes[recheckLane]
	due := d.agenda.Due(d.occasion(d.now, d.slot), agenda.Budget{
		Reads: x.unowed(recheckLane) + l.spent,
		Left:  x.unowed(recheckLane) - l.running - agenda.RecheckReads*len(l.waiting),
		Room: func(p mesh.ProviderID) int {
			if d.shutsOut(p) {
				return 0
			}
			if x.followed[p] > 0 && d.agenda.Backlog(p) == 0 { // it may find a first loss
				return d.spare(p) - LoadFactor
			}
			return d.spare(p)
		},
	})
	for _, c := range due {
		at := d.within(now, max(0, min(slot/3, d.slotEnd().Sub(now)/2)))
		if c.Kind == batch.WrongJob {
			d.recheckJob(c, at)
		} else {
			d.recheckCopy(c, at)
		}
	}
}

func (d *Desk) recheckCopy(c agenda.Case, at time.Time) {
	x := &d.exams
	e := &exam{term: d.now, kind: Recheck, lane: recheckLane, at: at}
	x.busy[c.Provider] += agenda.RecheckReads
	free := func() {
		for range agenda.RecheckReads {
			decrement(x.busy, c.Provider)
		}
	}
	conclude := func(vote agenda.Vote) {
		d.agenda.Conclude(c, vote)
		d.agenda.Charge(c, e.reads)
		x.fresh = x.fresh || e.reads < agenda.RecheckReads
	}
	e.expire = func() {
		free()
		conclude(agenda.Undecided)
	}
	e.begin = func() {
		free()
		e.recheck(c, conclude)
	}
	if !d.queue(e) {
		e.expire()
	}
}

// recheck tests a claim about a copy.
func (e *exam) recheck(c agenda.Case, conclude func(agenda.Vote)) {
	target, owed, err := docket.Locate(e.term.plan, c.Claim)
	e.note(err)
	e.target = target
	votes := [shutOut + 1]agenda.Vote{served: agenda.Refute, lost: agenda.Confirm}
	done := func(found finding) {
		if conclude(votes[found]); found == shutOut {
			e.report(found)
		}
	}
	switch {
	case err != nil || c.Decided():
		conclude(agenda.Undecided)
	case !owed:
		conclude(agenda.Refute)
	case e.released(target):
		conclude(agenda.Overtaken)
	case c.Kind == batch.Restored:
		votes[served], votes[lost] = agenda.Confirm, agenda.Refute
		e.testRepair(done)
	default:
		need := toConfirm(len(e.term.Charter.Roster), e.term.plan.RunsOf(c.Provider))
		// Liars that make many false claims would have one waiting whenever a good provider turns bad.
		need.unaided = e.agenda.Doubted(c, e.now.plan.Epoch)
		e.test(need, 0, uncontrolled, done)
	}
}

// lookForRepairs tries a few lost copies in a slot. The whole mesh tries each
// about ten times an epoch, as far as the budget goes, and only one that is
// served is put to everyone.
func (d *Desk) lookForRepairs(start time.Time) {
	t, rows, most := d.now, d.agenda.State().Placements, d.exams.budget/4
	stride := max(t.Charter.Roster.Quorum(), len(rows)/most)
	for i := d.rand.IntN(stride); i < len(rows); i += 1 + d.rand.IntN(2*stride-1) {
		if !rows[i].Lost {
			continue
		}
		e := &exam{term: t, kind: Sweep, lane: spareLane, target: rows[i].Target, at: d.within(start, d.Genesis.Schedule.SlotLength()/2), expire: func() {}}
		e.begin = func() {
			if d.unreachable(e.target.Provider) || d.agenda.Restoring(e.target) || !d.agenda.Restorable(e.target.Provider, e.target.Item) {
				return
			}
			e.testRepair(func(found finding) {
				if found == served {
					d.agenda.Suspect(docket.ClaimOn(batch.Restored, e.target), d.now.plan.Epoch)
				}
			})
		}
		d.queue(e)
	}
}
