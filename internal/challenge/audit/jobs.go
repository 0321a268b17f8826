package audit

import (
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// How often a job is re-run, in tenths of the rerun_percent parameter. They come
// to that parameter in all when one job in thirty-one is a newcomer's.
const (
	newcomerTenths    = 40
	establishedTenths = 9
)

// rerunTries is how often a sampled job is tried while it gives no result.
const rerunTries = 3

// recordsFor returns the records for a slot's batch, within room bytes.
func (d *Desk) recordsFor(s *Sheet, room int) batch.JobList {
	records, missed := d.Records.Take(s.Epoch, s.Slot, s.Charter, room, func(id mesh.Hash) bool { return s.jobs[id] })
	if missed > 0 {
		d.note(fmt.Errorf("%d job records that this auditor accepted are in no verdict, and it is too late to carry them", missed))
	}
	return batch.NewJobList(records...)
}

// sampleJobs picks records of a batch to re-run. The record is fixed by then,
// and the choice is secret, so its provider could not know to be honest.
//
// The chance is shared among a quorum, not among all: the promised rate must
// hold when f auditors do nothing.
func (d *Desk) sampleJobs(t *term, b *batch.Batch) {
	if t.forgers[b.Author] {
		return
	}
	records, ok := d.Vouchers.Check(d.mesh, t.clients, d.agenda.State().Paid, b)
	t.forgers[b.Author] = !ok
	for _, rec := range records {
		id := rec.ID()
		// Until the last verdict is known, a late record may be a liar's copy of one that it counts.
		if t.jobs[id] || d.before != nil && d.before != t && d.before.jobs[id] {
			continue
		}
		tenths := establishedTenths
		if d.agenda.State().JobsOnRecord(rec.Provider)+t.jobsBy[rec.Provider] < docket.NewcomerJobs {
			tenths = newcomerTenths
		}
		t.jobs[id] = true
		t.jobsBy[rec.Provider]++
		if d.rand.IntN(1000*t.Charter.Roster.Quorum()) < tenths*int(t.Charter.Params.RerunPercent) {
			d.rerun(t, new(*rec), time.Time{}, rerunTries) // a copy lets the batch's other records go
		}
	}
}

func (d *Desk) rerun(t *term, rec *job.Record, at time.Time, tries int) {
	d.schedule(&Inquiry{
		at: at,
		moot: func() bool {
			return d.agenda.Suspects(rec.Provider) || d.agenda.State().Barred(rec.Provider, d.now.plan.Epoch)
		},
		run: func(w World) func() {
			vote, err := judgeJob(w, d.mesh, t, rec)
			return func() {
				d.noteRerun(vote, err)
				if vote == agenda.Confirm {
					d.agenda.Suspect(batch.Claim{Kind: batch.WrongJob, Provider: rec.Provider, Job: rec}, d.now.plan.Epoch)
				} else if err != nil && tries > 1 {
					d.rerun(t, rec, d.Genesis.Schedule.SlotStart(d.now.plan.Epoch, d.slot+1), tries-1)
				}
			}
		},
	})
}

// doubtedJobs is how many re-runs may be waiting for a doubted accuser's to join them.
const doubtedJobs = 8

// hasRoomFor keeps claims about jobs from filling the queue, which would stop
// the sampling of results, and those of doubted accusers from delaying others.
func (d *Desk) hasRoomFor(c agenda.Case) bool {
	if d.agenda.Doubted(c, d.now.plan.Epoch) {
		return d.reruns.waiting.Len() < doubtedJobs
	}
	return d.reruns.waiting.Len() < maxWaitingJobs/2
}

func (d *Desk) recheckJob(c agenda.Case, at time.Time) {
	t, q := d.now, &Inquiry{at: at}
	q.moot = func() bool {
		skipped := c.Decided() || d.agenda.Discredited(c) || !d.hasRoomFor(c)
		if skipped {
			d.agenda.Conclude(c, agenda.Undecided)
		}
		return skipped
	}
	q.run = func(w World) func() {
		vote, err := judgeJob(w, d.mesh, t, c.Job)
		return func() {
			d.noteRerun(vote, err)
			d.agenda.Conclude(c, vote)
		}
	}
	if !d.hasRoomFor(c) || !d.schedule(q) {
		d.agenda.Conclude(c, agenda.Undecided)
	}
}

func (d *Desk) noteRerun(vote agenda.Vote, err error) {
	if d.note(err); vote == agenda.Confirm || vote == agenda.Refute {
		d.stats.Reruns++
	}
}

// judgeJob confirms that a record's result is wrong only if its provider signed
// it and a complete re-run gives another. A record that no client vouched for
// is not run at all: liars could otherwise have any code run by every auditor.
func judgeJob(w World, meshID mesh.Hash, t *term, rec *job.Record) (agenda.Vote, error) {
	providers := t.Catalog.Providers()
	if int(rec.Provider) >= len(providers) || !rec.VerifyClient(meshID, t.clients) ||
		!rec.VerifyProvider(meshID, providers[rec.Provider].Key) {
		return agenda.Dismiss, nil
	}
	digest, err := w.Rerun(t.View, rec)
	switch {
	case err != nil:
		return agenda.NoResult, fmt.Errorf("re-running job %s of provider %d: %w", rec.ID().Short(), rec.Provider, err)
	case digest != rec.Result:
		return agenda.Confirm, nil
	}
	return agenda.Refute, nil
}
