package audit

import (
	"container/heap"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// InquiryPercent caps an auditor's reads in a slot that are not challenges, as a
	// share of its planned ones.
	InquiryPercent = 10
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

// exam is a few reads of one provider, each chosen by what the last one met: a
// follow-up, recheck, spot check or sweep. It may outlast its slot. None of its
// reads counts towards the provider's failure rate.
type exam struct {
	*Desk
	term   *term
	kind   Kind
	lane   laneID
	at     time.Time
	target batch.Target
	// begin makes the first ask, or none if the exam is no longer needed.
	begin func()
	// expire, if not nil, is called instead if the exam has not begun in its slot.
	expire func()

	next           Read
	then           func(Answer) // nil once the exam is over
	reads, retries int
	// waited says that the latest read did not follow the one before at once.
	waited   bool
	controls struct{ served, failed int }
}

// ask makes the exam's next read. An exam ends with a then that asks nothing.
func (e *exam) ask(t batch.Target, patience time.Duration, then func(Answer)) {
	e.next, e.then = Read{Kind: e.kind, View: &e.term.View, Target: t, Patience: patience, Tag: e}, then
}

// waitingLine is a heap, earliest first.
type waitingLine[T interface{ due() time.Time }] []T

func (l waitingLine[T]) Len() int           { return len(l) }
func (l waitingLine[T]) Less(i, j int) bool { return l[i].due().Before(l[j].due()) }
func (l waitingLine[T]) Swap(i, j int)      { l[i], l[j] = l[j], l[i] }
func (l *waitingLine[T]) Push(x any)        { *l = append(*l, x.(T)) }

func (l *waitingLine[T]) Pop() any {
	last := len(*l) - 1
	x := (*l)[last]
	clear((*l)[last:])
	*l = (*l)[:last]
	return x
}

// ripe reports whether the first in line is due. What is set for much later was
// set before the clock went back.
func (l waitingLine[T]) ripe(now time.Time, s mesh.Schedule) bool {
	return len(l) > 0 && (!l[0].due().After(now) || l[0].due().After(now.Add(s.EpochLength()+2*s.SlotLength())))
}

func (e *exam) due() time.Time { return e.at }

type lane struct {
	waiting        waitingLine[*exam]
	running, spent int // exams; reads in this slot
	share          int
}

// owed returns how much of its share the lane is likely to need yet.
func (l *lane) owed() int {
	return max(0, min(l.share-l.spent, agenda.RecheckReads*len(l.waiting)+l.running))
}

// exams is the state of all exams.
type exams struct {
	lanes         [laneCount]lane
	budget, spent int     // reads in this slot
	ready         []*exam // have a read to make
	parked        []*exam // likewise, once the next slot renews the budgets
	// busy counts the exams of each provider that are running, and the rechecks that wait.
	busy map[mesh.ProviderID]int
	// followed counts the follow-ups of each provider that wait.
	followed map[mesh.ProviderID]int
	// handOut is when the agenda is next asked for claims to recheck, if fresh
	// says that it may have some. Until the first time in a slot, their share is kept.
	handOut          time.Time
	fresh, handedOut bool
}

// openExams renews the budget for a slot, and queues the exams that every slot has.
func (d *Desk) openExams(start time.Time) {
	x, t, slot := &d.exams, d.now, d.Genesis.Schedule.SlotLength()
	auditors := len(t.Charter.Roster)
	x.budget, x.spent = max(t.plan.Runs()*InquiryPercent/100, d.LeastReads+auditors), 0
	for id := range x.lanes {
		l := &x.lanes[id]
		l.spent, l.share = 0, (x.budget-auditors)*laneLimits[id].percent/100
		kept := l.waiting[:0]
		for _, e := range l.waiting {
			if e.expire != nil && e.at.Before(start) {
				e.expire()
			} else {
				kept = append(kept, e)
			}
		}
		clear(l.waiting[len(kept):])
		l.waiting = kept
		heap.Init(&l.waiting)
	}
	x.lanes[spotLane].share = auditors
	x.ready, x.parked = append(x.parked, x.ready...), nil
	for _, e := range x.ready {
		e.waited = true
	}
	// The last slot's claims compete for the budget once its batches are in.
	x.handOut, x.fresh, x.handedOut = start.Add(min(t.Charter.Params.AnswerTime()+slot/10, slot/2)), true, false
	d.followTips(start)
	d.sweep(start)
	d.lookForRepairs(start)
}

// unowed returns how much of the budget is left once the other lanes have their shares.
func (x *exams) unowed(id laneID) int {
	left := x.budget - x.spent
	for other := range x.lanes {
		if l := &x.lanes[other]; laneID(other) == id {
			continue
		} else if laneID(other) == recheckLane && !x.handedOut {
			left -= max(0, l.share-l.spent)
		} else {
			left -= l.owed()
		}
	}
	return left
}

// queue has an exam wait for its time, and reports false if its lane is full.
func (d *Desk) queue(e *exam) bool {
	l := &d.exams.lanes[e.lane]
	fits := len(l.waiting) < laneLimits[e.lane].waiting
	if fits {
		e.Desk = d
		heap.Push(&l.waiting, e)
		if e.lane == followUpLane {
			d.exams.followed[e.target.Provider]++
		}
	}
	return fits
}

// NextRead returns a read to begin now that is not a challenge. Hand each to FinishRead.
func (d *Desk) NextRead(now time.Time) (Read, bool) {
	x := &d.exams
	d.handOut(now)
	for x.spent < x.budget && (len(x.ready) > 0 || d.beginExam(now)) {
		e := x.ready[0]
		if x.ready[0], x.ready = nil, x.ready[1:]; !d.spend(e.next.Provider) {
			x.parked = append(x.parked, e)
			continue
		}
		x.spent++
		x.lanes[e.lane].spent++
		e.reads++
		return e.next, true
	}
	return Read{}, false
}

// beginExam readies the next exam that is due and within the budget.
func (d *Desk) beginExam(now time.Time) bool {
	x, schedule := &d.exams, d.Genesis.Schedule
	for id := range laneCount {
		l := &x.lanes[id]
		for l.waiting.ripe(now, schedule) && (l.spent+l.running < l.share || l.running < x.unowed(id)) {
			e := heap.Pop(&l.waiting).(*exam)
			if id == followUpLane {
				decrement(x.followed, e.target.Provider)
			}
			if id == spareLane && !x.handedOut { // it would take a provider's room from rechecks
				e.at = d.within(x.handOut, schedule.SlotLength()/3).Add(1)
				if d.queue(e); !e.at.After(now) {
					break
				}
				continue
			}
			if p := e.target.Provider; (id == followUpLane || id == spareLane) && d.spare(p) <= 0 {
				if e.at = d.within(d.slotEnd(), schedule.SlotLength()/2); e.expire == nil && e.at.After(now) {
					d.queue(e)
				}
				continue
			}
			e.controls.served, e.controls.failed = 0, 0
			if e.begin(); e.then != nil {
				l.running++
				x.busy[e.next.Provider]++
				x.ready = append(x.ready, e)
				return true
			}
		}
	}
	return false
}

// FinishRead takes what a read from NextRead met. What an exam finds goes into
// the next batch to be closed.
func (d *Desk) FinishRead(r Read, a Answer) {
	x, e := &d.exams, r.Tag.(*exam)
	then := e.then
	e.then = nil
	decrement(x.busy, r.Provider)
	if a.Outcome == mesh.Pass {
		d.conduct.notePasses(r.Provider, 1)
	} else if a.Outcome.Failed() && e.kind != SpotCheck { // a liar can list tickets that fail
		d.conduct.noteFailure(r.Target, a.Outcome, d.slotNow())
	}
	if then(a); e.then != nil {
		e.waited = false
		x.busy[e.next.Provider]++
		x.ready = append(x.ready, e)
		return
	}
	x.lanes[e.lane].running--
	d.stats.Inquiries++
}

func decrement(counts map[mesh.ProviderID]int, p mesh.ProviderID) {
	if counts[p]--; counts[p] == 0 {
		delete(counts, p)
	}
}

// spare returns how many more reads p can take in this slot, once the exams that
// it is busy with have had theirs.
func (d *Desk) spare(p mesh.ProviderID) int { return d.room(p) - d.exams.busy[p] }

func (d *Desk) slotEnd() time.Time { return d.Genesis.Schedule.SlotStart(d.now.plan.Epoch, d.slot+1) }

// within returns a random time in the span from start, so that 300 auditors who
// hear of the same thing do not all ask at once.
func (d *Desk) within(start time.Time, span time.Duration) time.Time {
	return start.Add(time.Duration(d.rand.Int64N(int64(span) + 1)))
}
