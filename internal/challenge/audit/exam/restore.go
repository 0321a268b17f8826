package exam

import (
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// eagerness is how many times as often copies are tried at a provider that has lately put one back.
const eagerness = 4

// lookForRepairs tries a few lost copies in a slot. The whole mesh tries each
// about ten times an epoch, as far as the budget goes, and only one that is
// served is put to everyone. So is an unavailable one that is now refused, as after a move.
func (x *Examiner) lookForRepairs(start time.Time) {
	rows, quorum := x.Agenda.State().Placements, x.now.Charter.Roster.Quorum()
	rows = slices.DeleteFunc(slices.Clone(rows), func(row verdict.PlacementRow) bool { return x.Agenda.Withdrawn(&row) })
	each := func(lookers int, suits func(batch.Target) bool) {
		stride := max(lookers, len(rows)*lookers/quorum/(x.budget/4))
		for i := x.now.Rand.IntN(stride); i < len(rows); i += 1 + x.now.Rand.IntN(2*stride-1) {
			if rows[i].Fails() && suits(rows[i].Target) {
				x.lookForRepair(rows[i].Target, start)
			}
		}
	}
	each(quorum, func(batch.Target) bool { return true })
	// Where one copy is back others are likely to be. The votes on those leave little room, so most tries come to nothing.
	if len(x.returning) > 0 {
		each(max(1, quorum/eagerness), func(t batch.Target) bool { return x.returning[t.Provider] != 0 && !x.Agenda.Restoring(t) })
	}
}

func (x *Examiner) lookForRepair(t batch.Target, start time.Time) {
	e := x.newExam(Sweep, spareLane, t, x.within(start, x.Schedule.SlotLength()/2))
	claimLost := func(found finding) {
		if found == lost && !e.silent {
			x.Agenda.Suspect(docket.ClaimOn(batch.Lost, t), x.now.Epoch)
		}
	}
	claim := func(found finding) {
		if found == served {
			x.Agenda.Suspect(docket.ClaimOn(batch.Restored, t), x.now.Epoch)
		} else if found == lost && !e.silent && x.Agenda.Reclaimable(t, x.now.Epoch) {
			e.test(toClaim, 0, uncontrolled, claimLost)
		}
	}
	e.expire = func() {}
	e.begin = func() {
		if x.unreachable(t.Provider) || x.Agenda.Restoring(t) || !x.Agenda.Restorable(t.Provider, t.Item) {
			return
		}
		e.testRepair(claim)
	}
	x.queue(e)
}

// testRepair asks for all of a copy if that is no download. Of a larger one it asks for the range that was
// lost, and for others that the provider could not have known to fetch. Downloads would starve its challenges.
func (e *Exam) testRepair(done func(finding)) {
	t := e.target
	if t.Size <= content.GroupSize {
		t.Offset, t.Length = 0, t.Size
		e.askAll([]batch.Target{t}, done)
		return
	}
	ranges := []batch.Target{t, e.x.randomLot().Within(t)}
	if e.x.thorough(t.Provider) {
		ranges = append(ranges, e.x.randomLot().Within(t), t.Around(t.Size-1, 1))
	}
	e.askAll(ranges, done)
}

func (e *Exam) askAll(ranges []batch.Target, done func(finding)) {
	e.Ask(ranges[0], e.x.answerTime(), func(a Answer) {
		switch {
		case a.Outcome.Failed():
			e.silent = a.Outcome == mesh.NoAnswer
			done(lost)
		case a.Outcome != mesh.Pass:
			done(nothing)
		case len(ranges) > 1:
			e.askAll(ranges[1:], done)
		default:
			e.x.returning[e.target.Provider] = e.x.now.Epoch
			done(served)
		}
	})
}

// forgetReturns takes the verdict of an epoch.
func (x *Examiner) forgetReturns(epoch mesh.Epoch) {
	maps.DeleteFunc(x.returning, func(_ mesh.ProviderID, in mesh.Epoch) bool { return in < epoch })
}
