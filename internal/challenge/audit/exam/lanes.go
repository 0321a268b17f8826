package exam

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// BudgetPercent caps an auditor's reads in a slot that are not challenges, as a
	// share of its planned ones.
	BudgetPercent = 10
	// DefaultLeastReads is what a tiny mesh gets instead, beside a spot check of each peer.
	DefaultLeastReads = 64
)

// Each kind of exam waits in a lane of its own, which is sure of a share of the
// budget. What a lane does not need goes to the others, in this order.
type laneID int

const (
	spotLane laneID = iota
	followUpLane
	recheckLane
	spareLane // looking for repairs, sweeps, tips, and providers that fail anyway
	laneCount
)

// laneLimits has each lane's percentage of what spot checks leave of the budget,
// and how many exams may wait in it.
var laneLimits = [laneCount]struct{ percent, waiting int }{
	spotLane:     {0, 1 << 12},
	followUpLane: {30, 1 << 14},
	recheckLane:  {60, 1 << 14},
	spareLane:    {10, 1 << 14},
}

// Purpose is why an exam is made.
type Purpose uint8

// The purposes. A sweep also looks for repairs.
const (
	FollowUp Purpose = iota
	Recheck
	SpotCheck
	Sweep
)

// Read is an exam's next read.
type Read struct {
	Purpose
	batch.Target
	// Patience is how long the provider has to answer.
	Patience time.Duration
	// Catalog has the provider's address. Next sets it.
	Catalog challenge.Catalog
	// Admission, if not nil, is what the read asks that address to confirm.
	Admission *batch.Admission
}

// Answer is what a read met.
type Answer struct {
	Outcome mesh.Outcome
	Data    []byte // of a pass; valid only during the call that takes it
	Took    time.Duration
	// Unproven says that bad data shows no loss. It came only through relays, which can forge it together,
	// or it is a daemon's word that it does not serve the copy, which may be on a disk that is away.
	Unproven bool
}

// Exam is one exam, and the read that it is at.
type Exam struct {
	Read
	// Under, if not nil, is the catalog version to read under in place of the latest slot's.
	Under challenge.Catalog

	x      *Examiner
	lane   laneID
	at     time.Time
	epoch  mesh.Epoch   // of its cause
	target batch.Target // the range in doubt
	// begin makes the first Ask, or none if the exam is no longer needed.
	begin func()
	// expire, if not nil, is called instead if the exam has not begun in its slot.
	expire func()

	// yields says that it leaves its provider's room to all other exams.
	yields bool
	// defers says that it ends, having shown nothing, when the votes on its provider's first loss need the room.
	defers bool
	// hasty says that it has no time for a second control.
	hasty bool

	then           func(Answer) // nil once the exam is over
	reads, retries int
	// waited says that the latest read did not follow the one before at once.
	waited   bool
	controls sample
	// silent says that the range in doubt last met silence, and refused that it met bad data from the
	// provider itself. Only that can make a copy lost. Any other failure makes it unavailable.
	silent, refused bool
	// unserved is the range that testRepair was not served.
	unserved batch.Target
	// moot, if not nil, reports whether the exam has ceased to matter.
	moot func() bool
}

// Ask sets the exam's next read. An exam ends with a then that asks nothing.
func (e *Exam) Ask(t batch.Target, patience time.Duration, then func(Answer)) {
	e.Target, e.Patience, e.then = t, patience, then
}

// noteFailure takes the answer with which the range in doubt has failed.
func (e *Exam) noteFailure(a Answer) {
	e.silent, e.refused = a.Outcome == mesh.NoAnswer, a.Outcome == mesh.BadData && !a.Unproven
}

// Due returns when the exam is to begin.
func (e *Exam) Due() time.Time { return e.at }

func (x *Examiner) newExam(purpose Purpose, lane laneID, t batch.Target, at time.Time) *Exam {
	return &Exam{Read: Read{Purpose: purpose}, x: x, lane: lane, target: t, at: at, epoch: x.now.Epoch}
}

// SpotCheck queues an exam for some time in the latest slot. Begin makes its first
// Ask, or none. The budget is sure to have one read for each peer.
func (x *Examiner) SpotCheck(begin func(*Exam)) {
	e := x.newExam(SpotCheck, spotLane, batch.Target{}, x.within(x.Schedule.SlotStart(x.now.Epoch, x.now.Slot), x.Schedule.SlotLength()))
	e.begin = func() { begin(e) }
	x.queue(e)
}

type lane struct {
	waiting        Line[*Exam]
	running, spent int // exams; reads in this slot
	share          int
}

// lanes is the state of all exams.
type lanes struct {
	lane          [laneCount]lane
	budget, spent int // reads in this slot
	// pace is over how many slots an exam is reckoned to spread its reads, as it waits out silences.
	pace   int
	ready  []*Exam // have a read to make
	parked []*Exam // likewise, once the next slot renews the budgets
	behind []*Exam // likewise, once this slot's claims are handed out
	// busy counts the exams of each provider that are running, and the rechecks that wait.
	busy map[mesh.ProviderID]int
	// followed counts the follow-ups of each provider that wait, and deferred those
	// that wait in the spare lane, such as reports of damage.
	followed, deferred map[mesh.ProviderID]int
	following          map[mesh.ProviderID]int // follow-ups that are running
	// handOutAt is when the agenda is next asked for claims to recheck, if fresh
	// says that it may have some. Until the first time in a slot, their share is kept.
	handOutAt        time.Time
	fresh, handedOut bool
}

// openLanes renews the budget for a slot.
func (x *Examiner) openLanes(start time.Time) {
	x.budget, x.spent = max(x.now.Plan.Runs()*BudgetPercent/100, x.LeastReads+x.auditors()), 0
	x.pace = 1 + x.occasion(x.now).SilentSlots
	for id := range x.lane {
		l := &x.lane[id]
		l.spent, l.share = 0, (x.budget-x.auditors())*laneLimits[id].percent/100
		l.waiting.drop(func(e *Exam) bool {
			expired := e.expire != nil && e.at.Before(start)
			if expired {
				e.expire()
			}
			return expired
		})
	}
	x.lane[spotLane].share = x.auditors()
	resumed := slices.Concat(x.behind, x.parked, x.ready)
	x.behind, x.parked, x.ready = nil, nil, nil
	for _, e := range resumed {
		if e.waited = true; e.defers && x.occasion(x.now).Closing() {
			x.behind = append(x.behind, e)
		} else {
			x.ready = append(x.ready, e)
		}
	}
	// The last slot's claims compete for the budget once its batches are in.
	slot := x.Schedule.SlotLength()
	x.handOutAt, x.fresh, x.handedOut = start.Add(min(x.answerTime()+slot/10, slot/2)), true, false
}

// paced returns how many of so many reads, which running exams have yet to make, fall in one slot.
func (x *lanes) paced(reads int) int { return (reads + x.pace - 1) / x.pace }

// owed returns how much of its share a lane is likely to need yet.
func (x *lanes) owed(l *lane) int {
	return max(0, min(l.share-l.spent, agenda.RecheckReads*l.waiting.Len()+x.paced(l.running)))
}

// unowed returns how much of the budget is left once the other lanes have their shares.
func (x *lanes) unowed(id laneID) int {
	left := x.budget - x.spent
	for other := range x.lane {
		if l := &x.lane[other]; laneID(other) == id {
			continue
		} else if laneID(other) == recheckLane && !x.handedOut {
			left -= max(0, l.share-l.spent)
		} else {
			left -= x.owed(l)
		}
	}
	return left
}

func (x *lanes) followUpsIn(id laneID) map[mesh.ProviderID]int {
	if id == followUpLane {
		return x.followed
	}
	return x.deferred
}

// queue has an exam wait for its time, and reports false if its lane is full.
func (x *Examiner) queue(e *Exam) bool {
	l := &x.lane[e.lane]
	fits := l.waiting.Len() < laneLimits[e.lane].waiting
	if fits {
		l.waiting.Add(e)
		if e.Purpose == FollowUp {
			x.followUpsIn(e.lane)[e.target.Provider]++
		}
	}
	return fits
}

// Next returns an exam whose read is to begin now, or nil. Hand each to Finish.
//
// The read's catalog version has its provider. A target can come from a verdict or a slot
// under a later version than the plan's, and then it is not asked.
func (x *Examiner) Next(now time.Time) *Exam {
	x.queueConfirmations(now)
	x.HandOut(now)
	for x.spent < x.budget && (len(x.ready) > 0 || x.beginExam(now)) {
		e := x.ready[0]
		x.ready[0], x.ready = nil, x.ready[1:]
		if e.Catalog = cmp.Or(e.Under, x.now.Plan.Catalog); int(e.Provider) >= len(e.Catalog.Providers()) {
			x.Finish(e, Answer{Outcome: mesh.NotAsked})
			continue
		}
		if e.defers && x.firstLossWaits(e.Provider) {
			x.conduct.forget(e.target) // or the votes would need more reads
			x.Finish(e, Answer{Outcome: mesh.NotAsked})
			x.fresh = true
			continue
		}
		if e.lane != followUpLane && x.room(e.Provider) <= x.keptToFollowUp(e.Provider) || !x.Spend(e.Provider) {
			x.parked = append(x.parked, e)
			continue
		}
		x.spent++
		x.lane[e.lane].spent++
		e.reads++
		return e
	}
	return nil
}

// beginExam readies the next exam that is due and within the budget.
func (x *Examiner) beginExam(now time.Time) bool {
	schedule := x.Schedule
	for id := range laneCount {
		l := &x.lane[id]
		for l.waiting.Ripe(now, schedule) && (l.spent+x.paced(l.running) < l.share || x.paced(l.running) < x.unowed(id)) {
			e := l.waiting.Take()
			if e.Purpose == FollowUp {
				decrement(x.followUpsIn(id), e.target.Provider)
			}
			if id == spareLane && !x.handedOut { // it would take a provider's room from rechecks
				e.at = x.within(x.handOutAt, schedule.SlotLength()/3).Add(1)
				if x.queue(e); !e.at.After(now) {
					break
				}
				continue
			}
			if !x.hasRoom(e) {
				if e.at = x.within(x.slotEnd(), schedule.SlotLength()/2); e.expire == nil && e.at.After(now) {
					x.queue(e)
				}
				continue
			}
			e.controls = sample{}
			if e.begin(); e.then != nil {
				if l.running++; id == followUpLane {
					x.following[e.Provider]++
				}
				x.busy[e.Provider]++
				x.ready = append(x.ready, e)
				return true
			}
		}
	}
	return false
}

// Finish takes what an exam's read met, and reports whether the exam is over. What
// it finds goes into the next batch to be closed.
func (x *Examiner) Finish(e *Exam, a Answer) (over bool) {
	r, then := e.Read, e.then
	e.then = nil
	decrement(x.busy, r.Provider)
	switch {
	case r.Admission != nil: // its outcome is about the admission
	case a.Outcome == mesh.Pass:
		x.conduct.notePass(r.Provider)
		x.Witness(r.Target)
	case a.Outcome.Failed() && e.Purpose != SpotCheck: // a liar can list tickets that fail
		x.conduct.noteFailure(r.Target, a.Outcome, x.slotNow())
	}
	if a.Outcome == mesh.BadData && r.Item != e.target.Item && e.Catalog.Ref() == x.now.Plan.Catalog.Ref() {
		x.Refused(r.Target) // a control, or a spot check
	}
	if then(a); e.then != nil {
		e.waited = false
		x.busy[e.Provider]++
		x.ready = append(x.ready, e)
		return false
	}
	if x.lane[e.lane].running--; e.lane == followUpLane {
		decrement(x.following, r.Provider)
	}
	return true
}

func decrement(counts map[mesh.ProviderID]int, p mesh.ProviderID) {
	if counts[p]--; counts[p] == 0 {
		delete(counts, p)
	}
}

// Spare returns how many more reads p can take in this slot, once the exams that
// it is busy with have had theirs.
func (x *Examiner) Spare(p mesh.ProviderID) int {
	return x.room(p) - x.paced(agenda.RecheckReads*x.busy[p])
}

// keptToFollowUp returns how much of p's room other exams must leave, even those that have
// begun. Many can vote, but only this auditor can follow up its own challenges.
func (x *Examiner) keptToFollowUp(p mesh.ProviderID) int {
	if x.followed[p]+x.following[p] > 0 {
		return LoadFactor
	}
	return 0
}

// hasRoom reports whether an exam may begin, as far as its provider's load goes.
// Rechecks and spot checks have been chosen by that already.
func (x *Examiner) hasRoom(e *Exam) bool {
	switch p := e.target.Provider; {
	case e.lane == followUpLane:
		return x.room(p) > x.paced(agenda.RecheckReads*x.following[p])
	case e.yields && (x.Agenda.Pending(p) > 0 || x.occasion(x.now).Urgent()):
		return x.Spare(p) > LoadFactor
	default:
		return e.lane != spareLane || x.Spare(p) > x.keptToFollowUp(p)
	}
}

// firstLossWaits reports whether p's first loss is claimed, and the epoch has little more room there than its votes take.
func (x *Examiner) firstLossWaits(p mesh.ProviderID) bool {
	return x.occasion(x.now).Closing() && x.Agenda.Losses(p) == 0 && x.Agenda.Backlog(p) > 0 && x.Spare(p) < LoadFactor
}

// Wanted reports whether finding p's losses has need of its room.
func (x *Examiner) Wanted(p mesh.ProviderID) bool { return x.followed[p]+x.Agenda.Backlog(p) > 0 }

// Idle reports whether p has room for a read that finding its losses and repairs will not need.
// Anyone may report damage, so such reports keep only one read for themselves.
func (x *Examiner) Idle(p mesh.ProviderID) bool {
	if x.Wanted(p) || x.Agenda.Pending(p) > 0 {
		return x.Spare(p) > LoadFactor
	}
	return x.Spare(p) > min(1, x.deferred[p])
}
