package audit

import (
	"errors"
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Bounds on the re-runs that wait: the auditor's own, and those for claims. Doubted
// accusers get little of that room, or they would delay the others.
const (
	maxWaitingJobs = 1024
	claimedJobs    = 512
	doubtedJobs    = 8
)

// World is how jobs are re-run.
type World interface {
	// Rerun runs a job again, and may block. An error accuses nobody.
	Rerun(view View, rec *job.Record) (job.Digest, error)
}

// Inquiry is the re-run of a job. One runs at a time, beside one for a hold, and it may outlast its slot.
type Inquiry struct {
	at     time.Time
	term   *term
	terms  jobTerms // set when it begins
	record *job.Record
	claim  *agenda.Case // nil if the job was sampled
	tries  int          // that a sampled job has left
	doubt  *doubt       // nil unless it is only about a hold
	rota   *rota        // nil unless it has had to wait for a turn
	began  time.Time

	vote agenda.Vote // on the result's being wrong
	err  error
}

// Due returns when the re-run is to begin.
func (q *Inquiry) Due() time.Time { return q.at }

// Run does the work, on any goroutine. Hand the inquiry to Desk.Finish afterwards.
//
// A result is wrong only if its provider signed it and a complete re-run gives another.
// A record that no client vouched for is not run at all: liars could otherwise have any
// code run by every auditor.
func (q *Inquiry) Run(w World) {
	rec, digest := q.record, job.Digest{}
	view, err := q.terms.viewFor(rec)
	if err == nil {
		digest, err = w.Rerun(view, rec)
	}
	switch {
	case errors.Is(err, errUnsigned):
		q.vote = agenda.Dismiss
	case err != nil:
		q.vote, q.err = agenda.NoResult, fmt.Errorf("re-running job %s of provider %d: %w", rec.ID().Short(), rec.Provider, err)
	case digest != rec.Result:
		q.vote = agenda.Confirm
	default:
		q.vote = agenda.Refute
	}
}

// jobQueue is re-runs that take turns. Those for claims and the auditor's own share the
// time equally while both wait. A claim expires, so no backlog of samples may starve
// it, and liars must not be able to stop the sampling with claims that are slow to check.
type jobQueue struct {
	claims, own exam.Line[*Inquiry]
	running     bool
	last        *Inquiry      // the one begun last, until its time is counted
	began       time.Time     // of last
	lead        time.Duration // of the claims' time over the others'
}

func (jq *jobQueue) lineOf(q *Inquiry) *exam.Line[*Inquiry] {
	if q.claim != nil {
		return &jq.claims
	}
	return &jq.own
}

// take removes the re-run whose turn it is. It returns nil if none is due, or one is running.
func (jq *jobQueue) take(now time.Time, s mesh.Schedule) *Inquiry {
	if jq.running {
		return nil
	}
	if jq.last != nil {
		took := min(max(now.Sub(jq.began), 0), s.EpochLength()) // the clock may have been set meanwhile
		if jq.last.claim == nil {
			took = -took
		}
		jq.last, jq.lead = nil, jq.lead+took
	}
	claims, own := jq.claims.Ripe(now, s), jq.own.Ripe(now, s)
	if !claims || !own {
		jq.lead = 0
	}
	switch {
	case claims && jq.lead <= 0:
		return jq.claims.Take()
	case own:
		return jq.own.Take()
	}
	return nil
}

// queueOf keeps the re-runs for holds apart. They wait long for their inputs, and must not delay the catching of cheats.
func (d *Desk) queueOf(q *Inquiry) *jobQueue {
	if q.doubt != nil {
		return &d.holds.reruns
	}
	return &d.reruns
}

func (d *Desk) recheckJob(c agenda.Case, at time.Time) {
	if q := (&Inquiry{at: at, term: d.now, record: c.Job, claim: &c}); c.Kind.OfHold() {
		d.recheckHold(q)
	} else {
		d.recheckResult(q)
	}
}

// schedule queues a re-run if there is room.
func (d *Desk) schedule(q *Inquiry) {
	if d.hasRoomFor(q) {
		d.queueOf(q).lineOf(q).Add(q)
	} else {
		d.abandon(q)
	}
}

func (d *Desk) abandon(q *Inquiry) {
	if q.claim != nil {
		d.agenda.Conclude(*q.claim, agenda.Undecided)
	}
	if q.doubt != nil {
		q.doubt.queued = false
	}
	if q.rota != nil {
		q.rota.running = false
	}
}

func (d *Desk) hasRoomFor(q *Inquiry) bool {
	switch waiting := d.queueOf(q).lineOf(q).Len(); {
	case q.claim == nil:
		return waiting < maxWaitingJobs
	case d.agenda.Doubted(*q.claim, d.now.plan.Epoch):
		return waiting < doubtedJobs
	default:
		return waiting < claimedJobs
	}
}

// NextInquiry returns a re-run to start now, or nil. It drops those that have become pointless.
func (d *Desk) NextInquiry(now time.Time) *Inquiry {
	d.exams.HandOut(now)
	d.takeTurns(now)
	for _, queue := range [...]*jobQueue{&d.reruns, &d.holds.reruns} {
		for q := queue.take(now, d.Genesis.Schedule); q != nil; q = queue.take(now, d.Genesis.Schedule) {
			if d.pointless(q) {
				d.abandon(q)
				continue
			}
			if d.awaitTurn(q) {
				continue
			}
			q.began = now
			queue.running, queue.last, queue.began = true, q, now
			q.terms = jobTerms{mesh: d.mesh, term: q.term, latest: d.verdict, view: d.View, first: d.Genesis.Schedule.First}
			return q
		}
	}
	return nil
}

func (d *Desk) pointless(q *Inquiry) bool {
	if q.claim != nil {
		return q.claim.Decided() || d.agenda.Discredited(*q.claim) || !d.hasRoomFor(q)
	}
	p := q.record.Provider
	return d.agenda.Suspects(p) || d.agenda.State().Barred(p, d.now.plan.Epoch) || q.doubt != nil && !d.worthRetrying(q.doubt)
}

// Finish acts on an inquiry that has run. What it found goes into the next
// batch to be closed.
func (d *Desk) Finish(q *Inquiry) {
	d.queueOf(q).running = false
	d.stats.Inquiries++
	if d.note(q.err); q.vote == agenda.Confirm || q.vote == agenda.Refute {
		d.stats.Reruns++
	}
	epoch := d.now.plan.Epoch
	unserved, putOff := d.weighInput(q)
	if q.claim != nil {
		d.agenda.Conclude(*q.claim, q.voteOnClaim(unserved, putOff))
	} else if q.err != nil && q.tries > 1 && !putOff {
		d.schedule(&Inquiry{at: d.Genesis.Schedule.SlotStart(epoch, d.slot+1), term: q.term, record: q.record, tries: q.tries - 1})
	}
	suspect := func(kind batch.ClaimKind) {
		if q.claim == nil || q.claim.Kind != kind {
			d.agenda.Suspect(batch.ClaimOnJob(kind, q.record), epoch)
		}
	}
	switch {
	case q.vote == agenda.Confirm:
		suspect(batch.WrongJob)
	case q.vote == agenda.Refute && d.agenda.State().Holding(q.record):
		suspect(batch.RightJob)
	case unserved:
		suspect(batch.Unserved)
	}
}

// voteOnClaim returns what the re-run says of the claim that called for it.
func (q *Inquiry) voteOnClaim(unserved, putOff bool) agenda.Vote {
	switch kind := q.claim.Kind; {
	case kind == batch.Unserved && unserved:
		return agenda.Confirm // as does a wrong result: a cheat that serves a few must not outvote the rest
	case kind.OfHold() && putOff:
		return agenda.Undecided
	case kind == batch.RightJob && q.vote == agenda.Confirm:
		return agenda.Refute
	case kind == batch.RightJob && q.vote == agenda.Refute:
		return agenda.Confirm
	}
	return q.vote
}
