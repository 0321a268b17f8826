package exam

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lookForRepairs tries a few lost copies in a slot. The whole mesh tries each
// about ten times an epoch, as far as the budget goes, and only one that is
// served is put to everyone.
func (x *Examiner) lookForRepairs(start time.Time) {
	rows, most := x.Agenda.State().Placements, x.budget/4
	stride := max(x.now.Charter.Roster.Quorum(), len(rows)/most)
	for i := x.now.Rand.IntN(stride); i < len(rows); i += 1 + x.now.Rand.IntN(2*stride-1) {
		if !rows[i].Lost {
			continue
		}
		e := x.newExam(Sweep, spareLane, rows[i].Target, x.within(start, x.Schedule.SlotLength()/2))
		e.expire = func() {}
		e.begin = func() {
			if x.unreachable(e.target.Provider) || x.Agenda.Restoring(e.target) || !x.Agenda.Restorable(e.target.Provider, e.target.Item) {
				return
			}
			e.testRepair(func(found finding) {
				if found == served {
					x.Agenda.Suspect(docket.ClaimOn(batch.Restored, e.target), x.now.Epoch)
				}
			})
		}
		x.queue(e)
	}
}

// testRepair asks for the range that was lost, and for others that the provider
// could not have known to fetch.
func (e *Exam) testRepair(done func(finding)) {
	t := e.target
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
			done(lost)
		case a.Outcome != mesh.Pass:
			done(nothing)
		case len(ranges) > 1:
			e.askAll(ranges[1:], done)
		default:
			done(served)
		}
	})
}
