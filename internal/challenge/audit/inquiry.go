package audit

import (
	"container/heap"
	"encoding/binary"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// World is how inquiries reach providers. Its calls may block.
type World interface {
	// Read makes one verified read, and returns the bytes if it passed.
	Read(view View, target batch.Target) ([]byte, mesh.Outcome)
	// Rerun runs a job again. An error accuses nobody.
	Rerun(view View, rec *job.Record) (job.Digest, error)
}

// Inquiry is work beside the planned challenges: a follow-up, recheck, spot
// check or re-run. It may take several reads, and outlast its slot. None of its
// reads counts towards a provider's failure rate.
type Inquiry struct {
	at   time.Time
	lane laneID
	moot func() bool // if not nil, asked just before it starts
	// run is the only part that leaves the desk's goroutine. It touches
	// nothing that changes, and returns what the desk then does.
	run      func(World) func()
	conclude func()
}

// Run does the work, on any goroutine. Hand the inquiry to Desk.Finish afterwards.
func (q *Inquiry) Run(w World) { q.conclude = q.run(w) }

// Each kind of inquiry has its own lane, so that timeouts from dead providers
// hold up no recheck, and a long job holds up no read.
type laneID int

const (
	followUpLane laneID = iota
	ruinedLane          // follow-ups of providers that most auditors have found failing
	recheckLane
	jobLane
	laneCount
)

// laneLimits are the inquiries that may run at once, and that may wait.
var laneLimits = [laneCount]struct{ running, waiting int }{
	followUpLane: {1024, 1 << 16},
	ruinedLane:   {256, 1 << 12},
	recheckLane:  {2048, 1 << 14},
	jobLane:      {1, 1024},
}

// lane is a heap of waiting inquiries, earliest first.
type lane struct {
	waiting []*Inquiry
	running int
}

func (l *lane) Len() int           { return len(l.waiting) }
func (l *lane) Less(i, j int) bool { return l.waiting[i].at.Before(l.waiting[j].at) }
func (l *lane) Swap(i, j int)      { l.waiting[i], l.waiting[j] = l.waiting[j], l.waiting[i] }
func (l *lane) Push(q any)         { l.waiting = append(l.waiting, q.(*Inquiry)) }

func (l *lane) Pop() any {
	last := len(l.waiting) - 1
	q := l.waiting[last]
	l.waiting[last], l.waiting = nil, l.waiting[:last]
	return q
}

// schedule queues an inquiry, unless its lane is full.
func (d *Desk) schedule(q *Inquiry) bool {
	fits := d.lanes[q.lane].Len() < laneLimits[q.lane].waiting
	if fits {
		heap.Push(&d.lanes[q.lane], q)
	}
	return fits
}

// NextInquiry returns an inquiry to start now, or nil.
func (d *Desk) NextInquiry(now time.Time) *Inquiry {
	if d.freshDue && d.now != nil && d.lanes[recheckLane].Len() <= laneLimits[recheckLane].waiting/2 {
		d.scheduleRechecks(now)
	}
	// What is set for much later was set before the clock went back.
	horizon := now.Add(d.Genesis.Schedule.EpochLength() + 2*d.Genesis.Schedule.SlotLength())
	for id := range d.lanes {
		l := &d.lanes[id]
		for l.Len() > 0 && l.running < laneLimits[id].running && (!l.waiting[0].at.After(now) || l.waiting[0].at.After(horizon)) {
			if q := heap.Pop(l).(*Inquiry); q.moot == nil || !q.moot() {
				l.running++
				return q
			}
		}
	}
	return nil
}

// Finish acts on an inquiry that has run. What it found goes into the next
// batch to be closed.
func (d *Desk) Finish(q *Inquiry) {
	d.lanes[q.lane].running--
	d.stats.Inquiries++
	q.conclude()
}

// within returns a random time in the span from start, so that 300 auditors who
// hear of the same thing do not all ask at once.
func (d *Desk) within(start time.Time, span time.Duration) time.Time {
	return start.Add(time.Duration(d.rand.Int64N(int64(span) + 1)))
}

// unreachable reports whether asking p anything more would only time out.
func (d *Desk) unreachable(p mesh.ProviderID) bool {
	return d.shutOut[p] != nil || d.now.shutOut[p] || d.now.tally.down(p)
}

// examiner returns the means to question providers of a term.
func (d *Desk) examiner(t *term) *examiner {
	e := &examiner{view: t.View, plan: t.plan, state: d.agenda.State()}
	for i := 0; i < len(e.seed); i += 8 {
		binary.LittleEndian.PutUint64(e.seed[i:], d.rand.Uint64())
	}
	return e
}

func (d *Desk) followUp(t *term, target batch.Target, first mesh.Outcome, again bool, at time.Time) {
	e := d.examiner(t)
	q := &Inquiry{at: at, lane: followUpLane}
	q.moot = func() bool {
		if d.unreachable(target.Provider) {
			return true
		}
		demoted := q.lane == followUpLane && d.rank(target.Provider) < 0
		if demoted {
			q.lane = ruinedLane
			d.schedule(q)
		}
		return demoted
	}
	q.run = func(w World) func() {
		found := e.in(w).followUp(target, first)
		return func() {
			d.note(e.err)
			switch found {
			case itemWithheld:
				d.agenda.Suspect(docket.ClaimOn(batch.Lost, target), d.now.plan.Epoch)
			case shutOut, refused:
				d.shutOut[target.Provider] = &refusal{t.plan.Epoch, target, first, found == refused, again}
			}
		}
	}
	d.schedule(q)
}

// A refusal is the failure whose follow-up found the auditor shut out.
type refusal struct {
	epoch   mesh.Epoch
	target  batch.Target
	outcome mesh.Outcome
	certain bool // the provider answered, so the auditor's link played no part
	again   bool // it was doubted once, and found a second time
}

// backed reports whether r may be reported. One that rests on silence needs a
// failed run too, from a slot that was not discarded.
func (d *Desk) backed(r *refusal) bool {
	return r.certain || slices.ContainsFunc([]*term{d.now, d.termOf(r.epoch)}, func(t *term) bool {
		return t != nil && t.runs.anyEnded(r.target.Provider)
	})
}

func (d *Desk) scheduleRechecks(now time.Time) {
	t, schedule := d.now, d.Genesis.Schedule
	room := laneLimits[recheckLane].waiting - d.lanes[recheckLane].Len()
	due := d.agenda.Due(t.plan, len(t.Charter.Roster), schedule.Slots, room, d.unreachable)
	d.freshDue = len(due) == room // the rest follow as the lane empties
	for _, c := range due {
		q := &Inquiry{at: d.within(now, schedule.SlotLength()/3), lane: recheckLane}
		if c.Kind == batch.WrongJob {
			d.recheckJob(q, c)
		} else {
			d.recheckItem(q, c)
		}
		if q.lane == jobLane && !d.hasRoomFor(c) || !d.schedule(q) {
			d.agenda.Conclude(c, docket.Undecided)
		}
	}
}

func (d *Desk) recheckItem(q *Inquiry, c docket.Case) {
	e := d.examiner(d.now)
	q.run = func(w World) func() {
		vote := e.in(w).recheck(c.Claim)
		return func() {
			d.note(e.err)
			d.agenda.Conclude(c, vote)
		}
	}
}

// probeLosses looks for repairs. Each lost copy is tried about ten times an
// epoch by the whole mesh, and only one that answers is put to everyone.
func (d *Desk) probeLosses(start time.Time) {
	t, rows := d.now, d.agenda.State().Placements
	for i := range rows {
		row := &rows[i]
		if !row.Lost || d.rand.IntN(t.Charter.Roster.Quorum()) != 0 {
			continue
		}
		e := d.examiner(t)
		d.schedule(&Inquiry{
			at: d.within(start, d.Genesis.Schedule.SlotLength()), lane: followUpLane,
			moot: func() bool { return d.unreachable(row.Provider) },
			run: func(w World) func() {
				claim := docket.ClaimOn(batch.Restored, row.Target)
				vote := e.in(w).recheck(&claim)
				return func() {
					if d.note(e.err); vote == docket.Confirm {
						d.agenda.Suspect(claim, d.now.plan.Epoch)
					}
				}
			},
		})
	}
}
