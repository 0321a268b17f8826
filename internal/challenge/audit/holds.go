package audit

import (
	"errors"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A claim has the whole mesh fetch one input at once, which can swamp honest holders. So an
// input that comes too slowly is unserved only if it does so again at a random later time.
// And an auditor that has found such a job right or wrong remembers that, so that votes add up.

// The error of a re-run that did not get its input wraps one of these.
var (
	ErrUnserved  = errors.New("no holder served the job's input")
	ErrSlowInput = errors.New("the job's input came too slowly")
)

const (
	// holdRetries is about how many of a quorum try each held job again after a verdict.
	holdRetries = 4
	// maxDoublings bounds how often the wait after a slow input doubles.
	maxDoublings = 2
)

// A doubt is what the auditor knows of a job whose input has been hard to get, or is said to be.
type doubt struct {
	record    *job.Record
	touched   mesh.Epoch
	right     bool        // by a re-run here
	wrong     *job.Record // as a re-run here found it, with its signatures checked
	slow      int         // tries at which the input was, each after notBefore
	notBefore time.Time
	missed    mesh.Epoch // the last in which it was slow in this auditor's own turn
	wanted    bool       // it is to be tried without a claim
	queued    bool
}

type signedResult struct {
	job    mesh.Hash
	result job.Digest
}

// holds is the auditor's work on jobs that hold pay, or may come to.
type holds struct {
	reruns  jobQueue
	doubts  []*doubt // oldest first
	byJob   map[signedResult]*doubt
	retried mesh.Epoch // the verdict whose holds were last drawn from
}

func (d *Desk) doubtOf(rec *job.Record) *doubt {
	key := signedResult{rec.ID(), rec.Result}
	x := d.holds.byJob[key]
	if x == nil {
		if x = (&doubt{record: new(*rec)}); d.holds.byJob == nil {
			d.holds.byJob = map[signedResult]*doubt{}
		}
		d.holds.byJob[key], d.holds.doubts = x, append(d.holds.doubts, x)
	}
	x.touched = d.now.plan.Epoch
	return x
}

func (d *Desk) slotStart() time.Time { return d.Genesis.Schedule.SlotStart(d.now.plan.Epoch, d.slot) }

// foundWrong reports whether a re-run here has convicted this very record. A liar's copy
// with other signatures must not become the evidence.
func (x *doubt) foundWrong(rec *job.Record) bool {
	return x.wrong != nil && x.wrong.ProviderSignature == rec.ProviderSignature && x.wrong.Due == rec.Due && x.wrong.ClientSignature == rec.ClientSignature
}

// recheckResult queues the re-run for a claim of a wrong result, unless the answer is known, or
// the input was slow and its next try has a time of its own.
func (d *Desk) recheckResult(q *Inquiry) {
	switch x := d.holds.byJob[signedResult{q.record.ID(), q.record.Result}]; {
	case x != nil && x.foundWrong(q.record):
		d.agenda.Conclude(*q.claim, agenda.Confirm)
	case x != nil && x.slow > 0 && (x.queued || d.slotStart().Before(x.notBefore)):
		d.agenda.Conclude(*q.claim, agenda.Undecided)
	default:
		d.schedule(q)
	}
}

// recheckHold queues the re-run for a claim that holds or frees pay, unless the answer is known or must wait.
func (d *Desk) recheckHold(q *Inquiry) {
	switch x := d.doubtOf(q.record); {
	case x.foundWrong(q.record):
		q.vote = agenda.Confirm
		d.agenda.Conclude(*q.claim, q.voteOnClaim(false, false))
	case x.right:
		q.vote = agenda.Refute
		d.agenda.Conclude(*q.claim, q.voteOnClaim(false, false))
	case q.claim.Kind == batch.Unserved && x.missed != 0 && x.missed+1 >= q.claim.Epoch():
		d.agenda.Conclude(*q.claim, agenda.Confirm) // its next turn could be too late
	case x.queued || d.slotStart().Before(x.notBefore):
		d.agenda.Conclude(*q.claim, agenda.Undecided)
	default:
		q.doubt, x.queued = x, true
		d.schedule(q)
	}
}

// retryHolds queues the tries that are due in the slot, and forgets old doubts.
func (d *Desk) retryHolds() {
	epoch, h := d.now.plan.Epoch, &d.holds
	if h.retried < d.final {
		h.retried = d.final
		for _, held := range d.agenda.State().Holds {
			if x := d.doubtOf(&held.Record); x.right {
				d.agenda.Suspect(batch.ClaimOnJob(batch.RightJob, x.record), epoch)
			} else if x.wrong != nil {
				d.agenda.Suspect(batch.ClaimOnJob(batch.WrongJob, x.wrong), epoch)
			} else if d.rand.IntN(d.now.Charter.Roster.Quorum()) < holdRetries {
				x.wanted = true
			}
		}
	}
	h.doubts = slices.DeleteFunc(h.doubts, func(x *doubt) bool {
		if x.wanted && !x.queued && !d.slotStart().Before(x.notBefore) {
			x.wanted, x.queued = false, true
			d.schedule(&Inquiry{at: d.slotStart(), term: d.now, record: x.record, doubt: x})
		}
		old := !x.queued && !x.wanted && epoch > x.touched+2*docket.Lifetime
		if old {
			delete(h.byJob, signedResult{x.record.ID(), x.record.Result})
		}
		return old
	})
}

// claimable reports whether a job is held, or can still be claimed wrong.
func (d *Desk) claimable(rec *job.Record) bool {
	claim := batch.ClaimOnJob(batch.WrongJob, rec)
	return d.agenda.State().Timely(&claim, d.now.plan.Epoch, d.now.Charter)
}

func (d *Desk) worthRetrying(x *doubt) bool {
	return !x.right && x.wrong == nil && d.claimable(x.record)
}

// weighInput takes a re-run that has ended. It reports whether the job's input counts
// as unserved, and whether it was slow, so that the next try is put off.
func (d *Desk) weighInput(q *Inquiry) (unserved, putOff bool) {
	revised := d.now.Charter.Params.Revised()
	putOff = revised && errors.Is(q.err, ErrSlowInput)
	unserved = revised && errors.Is(q.err, ErrUnserved)
	if q.doubt != nil {
		q.doubt.queued = false
	}
	if q.vote == agenda.Refute && (q.doubt != nil || d.agenda.State().Holding(q.record)) {
		d.doubtOf(q.record).right = true
	}
	if x := d.holds.byJob[signedResult{q.record.ID(), q.record.Result}]; (x != nil || q.rota != nil) && q.vote == agenda.Confirm {
		d.doubtOf(q.record).wrong = new(*q.record)
	}
	if putOff {
		x, now := d.doubtOf(q.record), d.slotStart()
		if !now.Before(x.notBefore) {
			spread := max(d.Genesis.Schedule.EpochLength(), 2*q.record.Patience(d.now.Charter.Params)) << min(x.slow, maxDoublings)
			x.slow, x.notBefore = x.slow+1, now.Add(1+time.Duration(d.rand.Int64N(int64(spread))))
		}
		unserved, x.wanted = x.slow > 1, x.wanted || x.slow == 1
		if q.rota != nil && d.reaching {
			unserved, x.missed = true, d.now.plan.Epoch
		}
	}
	d.noteTurn(q, putOff)
	return unserved && d.reaching, putOff // otherwise it may be this auditor's own network
}
