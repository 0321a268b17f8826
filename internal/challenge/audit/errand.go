package audit

import (
	"errors"
	"iter"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// errand runs an inquiry as a coroutine, which stops at each read.
type errand struct {
	*Inquiry
	next   func() (Read, bool)
	stop   func()
	yield  func(Read) bool
	answer Answer
}

// errands are the inquiries under way.
type errands struct {
	all           map[*errand]bool
	ready, parked []Read // parked ones wait for the next slot's allowance
}

func (e *errand) Read(view View, t batch.Target) ([]byte, mesh.Outcome) {
	kind := FollowUp
	if e.lane == recheckLane {
		kind = Recheck
	}
	if !e.yield(Read{Kind: kind, View: &view, Target: t, Patience: view.Charter.Params.AnswerTime(), Tag: e}) {
		return nil, mesh.NotAsked
	}
	return e.answer.Data, e.answer.Outcome
}

func (*errand) Rerun(View, *job.Record) (job.Digest, error) {
	return job.Digest{}, errors.ErrUnsupported
}

// nextJob returns a re-run to start now, or nil. Other inquiries become errands.
func (d *Desk) nextJob(now time.Time) *Inquiry {
	for {
		q := d.NextInquiry(now)
		if q == nil || q.lane == jobLane {
			return q
		}
		e := &errand{Inquiry: q}
		e.next, e.stop = iter.Pull(func(yield func(Read) bool) {
			e.yield = yield
			q.Run(e)
		})
		d.errands.all[e] = true
		d.FinishRead(Read{Tag: e}, Answer{})
	}
}

// NextRead returns an inquiry's read to begin now.
func (d *Desk) NextRead(time.Time) (Read, bool) {
	for q := &d.errands; len(q.ready) > 0; {
		r := q.ready[0]
		if q.ready = q.ready[1:]; d.spend(r.Provider) {
			return r, true
		}
		q.parked = append(q.parked, r)
	}
	return Read{}, false
}

// FinishRead takes what a read from NextRead met.
func (d *Desk) FinishRead(r Read, a Answer) {
	e := r.Tag.(*errand)
	e.answer = a
	if next, more := e.next(); more {
		d.errands.ready = append(d.errands.ready, next)
	} else {
		delete(d.errands.all, e)
		d.Finish(e.Inquiry)
	}
}

// Stop abandons the inquiries under way.
func (d *Desk) Stop() {
	for e := range d.errands.all {
		e.stop()
	}
}
