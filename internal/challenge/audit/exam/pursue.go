package exam

import (
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ruinedPercent is the share of failed runs above which a provider's lost copies
// wait for all others': they fail with it for now.
const ruinedPercent = 60

// followUpRetries is in how many later slots a follow-up that showed nothing is made again.
const followUpRetries = 3

// maxRefused bounds the copies that wait for a second look, at one provider.
const maxRefused = 64

// Urgent reports whether a silence in that slot should be followed up within it. Near an
// epoch's end, a claim in the next slot's batch leaves too little room for the votes.
func (x *Examiner) Urgent(slot batch.Origin) bool {
	return slot == x.now.Origin && x.occasion(x.now).Urgent()
}

// Failed follows up a challenge of a slot, which failed at that
// moment. Bad data implicates the copy at once. Either kind of failure may be the
// start of shutting the auditor out.
func (x *Examiner) Failed(origin batch.Origin, target batch.Target, outcome mesh.Outcome, moment time.Time) {
	if x.conduct.noteFailure(target, outcome, x.slotNow()); outcome == mesh.BadData {
		x.suspect(target)
	}
	e := x.newExam(FollowUp, followUpLane, target, moment.Add(x.Schedule.SlotLength()/2))
	e.epoch = origin.Epoch
	urgent := outcome == mesh.NoAnswer && x.Urgent(origin)
	if urgent {
		e.at = moment
	}
	e.begin = func() {
		p := target.Provider
		switch {
		case x.now.Epoch > origin.Epoch+1 || x.unreachable(p):
		// A provider that has just shut many auditors out is swamped with their claims too.
		case e.lane == followUpLane && (x.ruined(p) || x.Agenda.Swamped(x.now.Plan, p) && x.conduct.servedLast(p)):
			e.lane = spareLane
			x.queue(e)
		case outcome == mesh.NoAnswer && !x.Agenda.Claimed(target) && !x.gone(target):
			need := toClaim
			if e.hasty = urgent && x.Urgent(origin); e.hasty {
				need = toClaimInHaste
			}
			e.test(need, 1, uncontrolled, e.report)
		case x.servedIn[p] <= x.Schedule.Number(origin.Epoch, origin.Slot):
			e.control(controlTries, func(c control, _ bool) {
				if c == noneServed {
					e.report(shutOut)
				} else if c >= anyServed {
					x.noteServed(p)
				} else {
					e.report(nothing)
				}
			})
		}
	}
	x.queue(e)
}

// quickControls is how many fit in the slot of a challenge, at a provider with one run.
const quickControls = 2

// Compare asks at once for other copies than one that Failed has just been given as refused. If those fail too,
// the claim waits for the follow-up. A few claims at providers that shut the auditor out would put all its others last.
func (x *Examiner) Compare(target batch.Target, moment time.Time) {
	if x.conduct.unserved(target.Provider) == 1 && x.Agenda.Losses(target.Provider) == 0 && !x.Agenda.Claimed(target) {
		e := x.newExam(FollowUp, followUpLane, target, moment)
		e.begin = func() { e.control(quickControls, func(control, bool) {}) }
		x.queue(e)
	}
}

// report acts on what a follow-up, sweep or tip found.
func (e *Exam) report(found finding) {
	switch p := e.target.Provider; found {
	case lost:
		e.x.suspect(e.target)
		e.x.noteServed(p)
	case served:
		e.x.noteServed(p)
	case nothing: // its run has ended, so nothing else would ask again
		if e.retries++; e.retries <= followUpRetries {
			e.at = e.x.within(e.x.slotEnd(), e.x.Schedule.SlotLength()/2)
			e.x.queue(e)
		}
	case shutOut:
		if e.x.Agenda.Forget(e.target) {
			e.x.Refused(e.target)
		}
		e.x.found[p] = e.epoch
	}
}

func (x *Examiner) suspect(t batch.Target) {
	if !x.gone(t) {
		x.Agenda.Suspect(docket.ClaimOn(batch.Lost, t), x.now.Epoch)
	}
}

// unreachable reports whether looking for p's losses would probably be in vain.
func (x *Examiner) unreachable(p mesh.ProviderID) bool { return x.shutsOut(p) || x.Down(p) }

// ruined reports whether most of p's runs have failed, and no loss of a single copy is known there.
func (x *Examiner) ruined(p mesh.ProviderID) bool {
	return x.FailedPercent(p) > ruinedPercent && x.Agenda.Losses(p) == 0 && !x.onlyCopyRefused(p)
}

// rank puts first the providers at which no loss is known or claimed. It is negative
// for ruined ones that have served nothing since they last failed, and for any that is being tested
// for shutting the auditor out. A finer order would have all auditors claim the same few copies at once.
func (x *Examiner) rank(p mesh.ProviderID) int {
	if x.ruined(p) && !x.conduct.servedLast(p) || x.followed[p]+x.following[p] > 0 && x.conduct.unserved(p) > quickControls {
		return -1
	}
	return min(1, x.Agenda.Losses(p)+x.Agenda.Backlog(p))
}

// Refused takes a range that was refused, and that no claim is on its way for.
func (x *Examiner) Refused(t batch.Target) {
	kept := x.refused[t.Provider]
	if len(kept) < maxRefused && !slices.ContainsFunc(kept, func(k batch.Target) bool { return k.Item == t.Item }) {
		x.refused[t.Provider] = append(kept, t)
	}
}

// Noticed takes a range that gave bad data to a trial or patrol read.
func (x *Examiner) Noticed(t batch.Target) {
	if !x.shutsOut(t.Provider) {
		x.Refused(t)
	}
}

// lookAgain tests the copies that have refused the auditor and that no verdict has
// judged, once their provider serves others. Nobody else may know of them.
func (x *Examiner) lookAgain(start time.Time) {
	for _, c := range x.Agenda.Expired() {
		target, owed, err := docket.Locate(x.now.Plan, &c)
		if x.Note(err); owed && !x.gone(target) {
			x.Refused(target)
		}
	}
	for _, p := range slices.Sorted(maps.Keys(x.refused)) {
		if x.shutsOut(p) || !x.conduct.servedLast(p) || x.Agenda.Swamped(x.now.Plan, p) || x.firstLossWaits(p) {
			continue
		}
		// One for each run, as challenges could bring, so that rechecks keep their room.
		kept := slices.DeleteFunc(x.refused[p], func(t batch.Target) bool { return x.gone(t) || x.Agenda.Claimed(t) })
		now := min(len(kept), max(0, max(1, x.now.Plan.RunsOf(p))-x.followed[p]-x.following[p]))
		for _, t := range kept[:now] {
			e := x.newExam(FollowUp, followUpLane, t, x.within(start, x.Schedule.SlotLength()/2))
			e.defers, e.begin = true, func() { e.test(toClaim, 0, uncontrolled, e.reportOrKeep) }
			x.queue(e)
		}
		if x.refused[p] = kept[now:]; now == len(kept) {
			delete(x.refused, p)
		}
	}
}

// reportOrKeep is report for lookAgain. A test that has given way does not wait in a lane, where it would keep its room.
func (e *Exam) reportOrKeep(found finding) {
	if found == nothing && e.x.firstLossWaits(e.target.Provider) {
		e.x.Refused(e.target)
	} else {
		e.report(found)
	}
}

// look returns a test of a copy on no more than a guess, with reads that nothing else needs.
func (x *Examiner) look(t batch.Target, at time.Time) *Exam {
	e := x.newExam(Sweep, spareLane, t, at)
	e.begin = func() {
		if x.now.Epoch <= e.epoch+1 && !x.unreachable(t.Provider) && !x.gone(t) && !x.Agenda.Claimed(t) {
			e.test(toClaim, 0, uncontrolled, e.report)
		}
	}
	return e
}
