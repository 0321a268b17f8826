package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This file connects a desk to its rerun.Machine.

// World is how jobs are re-run. Its methods may block.
type World interface {
	// FetchInput adds to a job's input on disk.
	FetchInput(view View, rec *job.Record, order *rerun.Fetch) rerun.Outcome
	// Rerun runs a job on that input. An error accuses nobody.
	Rerun(view View, rec *job.Record) (job.Digest, error)
}

// Inquiry is one task of a job's re-run. It may outlast its slot.
type Inquiry struct {
	task    *rerun.Task
	terms   jobTerms
	outcome rerun.Outcome
}

// Run does the work, on any goroutine. Hand the inquiry to Desk.Finish afterwards.
//
// A record that no client vouched for is neither fetched nor run: liars could otherwise
// have any code run by every auditor.
func (q *Inquiry) Run(w World) {
	rec := q.task.Record
	switch view, err := q.terms.viewFor(rec); {
	case err != nil:
		q.outcome.Err = err
	case q.task.Fetch != nil:
		q.outcome = w.FetchInput(view.View, rec, q.task.Fetch)
		q.outcome.Gone = q.outcome.Gone && view.abandoned
	default:
		view.Charter.Params.JobMillis <<= q.task.Doublings
		q.outcome.Digest, q.outcome.Err = w.Rerun(view.View, rec)
		if q.outcome.Err == nil && q.outcome.Digest != rec.Result && view.unproved != nil {
			q.outcome.Err = fmt.Errorf("%w: %w", rerun.ErrUnproved, view.unproved)
		}
	}
}

// NextInquiry returns a task to start now, or nil.
func (d *Desk) NextInquiry(now time.Time) *Inquiry {
	d.exams.HandOut(now)
	if d.now == nil || d.RunsNoJobs {
		return nil
	}
	d.reruns.TakeDisputes(d.Disputes)
	task := d.reruns.Next(now)
	if task == nil {
		return nil
	}
	q := &Inquiry{task: task, terms: d.jobTerms()}
	q.terms.held = d.agenda.State().Holding(task.Record)
	return q
}

// Finish acts on an inquiry that has run. What it found goes into the next batch to be closed.
func (d *Desk) Finish(q *Inquiry) {
	rec, err := q.task.Record, q.outcome.Err
	if err != nil && !errors.Is(err, rerun.ErrIncomplete) && !errors.Is(err, rerun.ErrUnsigned) {
		d.note(fmt.Errorf("re-running job %s of provider %d: %w", rec.ID().Short(), rec.Provider, err))
	}
	if q.task.Fetch == nil {
		d.stats.Inquiries++
	}
	if q.task.Fetch == nil && err == nil {
		d.stats.Reruns++
	}
	d.reruns.Finish(q.task, q.outcome)
}

// beginReruns tells the re-runs of a new slot.
func (d *Desk) beginReruns() {
	seat, _ := d.now.Charter.Roster.Seat(d.now.self)
	root := d.verdict.Root()
	d.reruns.BeginSlot(rerun.Slot{
		Epoch: d.now.plan.Epoch, Charter: d.now.Charter, Seat: seat, Holds: d.agenda.State().Holds,
		Final: d.final, Beacon: binary.BigEndian.Uint64(root[:]), Rand: d.rand,
	})
}

func (d *Desk) recheckJob(c agenda.Case, at time.Time) {
	d.reruns.Hear(c.Job, rerun.Claim{
		Kind: c.Kind, Origin: c.Origin(),
		Open: func() bool {
			decided := c.Fallen() || c.Decided() && c.Kind != batch.Unserved
			return !decided && !d.agenda.Discredited(c) && !d.agenda.State().Barred(c.Provider, d.now.plan.Epoch)
		},
		Doubted: func() bool { return d.agenda.Doubted(c, d.now.plan.Epoch) },
		Vote:    func(vote agenda.Vote) { d.agenda.Conclude(c, vote) },
	}, at)
}

// rerunHost is a desk as a rerun.Host.
type rerunHost struct{ *Desk }

func (h rerunHost) Accuse(kind batch.ClaimKind, rec *job.Record) {
	h.agenda.Suspect(batch.ClaimOnJob(kind, new(*rec)), h.now.plan.Epoch)
}

func (h rerunHost) Claimable(rec *job.Record) bool {
	claim, state, epoch := batch.ClaimOnJob(batch.WrongJob, rec), h.agenda.State(), h.now.plan.Epoch
	return !state.Barred(rec.Provider, epoch) && state.Timely(&claim, epoch, h.now.Charter)
}

func (h rerunHost) Holding(rec *job.Record) bool { return h.agenda.State().Holding(rec) }

func (h rerunHost) PayWaits(p mesh.ProviderID) bool {
	state := h.agenda.State()
	return state.HeldJobs[p] > 0 || slices.ContainsFunc(state.Holds, func(hold docket.Hold) bool { return hold.Record.Provider == p })
}

// Reaching takes dead providers for no fault of the auditor's, since they fail its peers alike. It is
// cut off if it passes nothing, or if more than f peers, so an honest one, pass over twice as much.
func (h rerunHost) Reaching() bool {
	own := h.lastHeard[h.now.self]
	if h.reaching || own == nil {
		return h.reaching
	}
	passed, better, f := own.Results.PassedRuns(), 0, h.now.Charter.Roster.Faulty()
	for _, peer := range h.now.Charter.Roster {
		if b := h.lastHeard[peer.ID]; passed > 0 && better <= f && b != nil && b.Epoch+1 >= own.Epoch && b.Results.PassedRuns() > 2*passed {
			better++
		}
	}
	return passed > 0 && better <= f
}
