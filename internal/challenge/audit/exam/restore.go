package exam

import (
	"maps"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// eagerness is how many times as often copies are tried at a provider that has lately put one back.
const eagerness = 4

// lookForRepairs tries a few of the copies that votes can restore, and a few that are on trial.
// The whole mesh tries each about ten times an epoch, as far as the budget goes.
func (x *Examiner) lookForRepairs(start time.Time) {
	state := x.Agenda.State()
	var failing, onTrial []batch.Target
	busy := map[mesh.ProviderID]bool{}
	for i := range state.Placements {
		if row := &state.Placements[i]; x.Agenda.Restorable(row.Provider, row.Item) {
			failing = append(failing, row.Target)
			busy[row.Provider] = x.returning[row.Provider] != 0
		}
	}
	for i := range state.Trials {
		// Copies that clients cannot use get the provider's room first.
		if row := &state.Trials[i]; !busy[row.Provider] {
			onTrial = append(onTrial, row.Target)
		}
	}
	x.lookAtSome(failing, start)
	x.lookAtSome(onTrial, start)
}

func (x *Examiner) lookAtSome(copies []batch.Target, start time.Time) {
	if len(copies) == 0 {
		return
	}
	quorum := x.now.Charter.Roster.Quorum()
	each := func(lookers int, suits func(batch.Target) bool) {
		stride := max(lookers, len(copies)*lookers/quorum/(x.budget/4))
		for i := x.now.Rand.IntN(stride); i < len(copies); i += 1 + x.now.Rand.IntN(2*stride-1) {
			if suits(copies[i]) {
				x.lookForRepair(copies[i], start)
			}
		}
	}
	each(quorum, func(batch.Target) bool { return true })
	// Where one copy is back others are likely to be. The votes on those leave little room, so most tries come to nothing.
	if len(x.returning) > 0 {
		each(max(1, quorum/eagerness), func(t batch.Target) bool { return x.returning[t.Provider] != 0 && !x.Agenda.Restoring(t) })
	}
}

// lookForRepair claims a copy restored if it is served. It claims it lost if it is on trial
// and not served, or if it is unavailable and now refused, as after a move.
func (x *Examiner) lookForRepair(t batch.Target, start time.Time) {
	e := x.newExam(Sweep, spareLane, t, x.within(start, x.Schedule.SlotLength()/2))
	onTrial := x.Agenda.State().Trial(t.Provider, t.Item) != nil
	claimLost := func(found finding) {
		if found == lost && (onTrial || e.refused) {
			x.Agenda.Suspect(docket.ClaimOn(batch.Lost, e.target), x.now.Epoch)
		}
	}
	claim := func(found finding) {
		switch {
		case found == served && x.Agenda.Restorable(t.Provider, t.Item):
			x.Agenda.Suspect(docket.ClaimOn(batch.Restored, t), x.now.Epoch)
		case found == lost && onTrial && !x.Agenda.Claimed(t):
			e.target = t.Around(e.unserved.Offset+x.now.Rand.Uint64N(e.unserved.Length), 1)
			e.test(toClaim, 0, uncontrolled, claimLost)
		case found == lost && e.refused && x.Agenda.Reclaimable(t, x.now.Epoch):
			e.test(toClaim, 0, uncontrolled, claimLost)
		}
	}
	e.expire = func() {}
	e.begin = func() {
		if !x.unreachable(t.Provider) && !x.Agenda.Restoring(t) && (onTrial || x.Agenda.Restorable(t.Provider, t.Item)) {
			e.testRepair(claim)
		}
	}
	x.queue(e)
}

// testRepair asks for all of a copy if that is no download. Of a larger one it asks for the range that was
// lost, and for others that the provider could not have known to fetch. Downloads would starve its challenges.
func (e *Exam) testRepair(done func(finding)) {
	t := e.target
	if t.Size <= docket.ReadWhole {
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
			e.noteFailure(a)
			e.unserved = ranges[0]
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
