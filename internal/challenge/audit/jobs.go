package audit

import (
	"fmt"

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

// recordsFor returns the records for a slot's batch, within room bytes.
func (d *Desk) recordsFor(s *Sheet, room int) batch.JobList {
	if d.hasNewest() {
		d.Records.Staying(job.ClientsOf(d.newest.Charter()))
	}
	records, missed := d.Records.Take(s.Epoch, s.Slot, s.Charter, room, func(id mesh.Hash) bool { return s.jobs[docket.ShortID(id)] })
	if untraced := d.Records.Untraced(); untraced > 0 {
		d.note(fmt.Errorf("this auditor was away for the verdicts that could count %d of its job records; `job results` lists what they counted", untraced))
	}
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
	state := d.agenda.State()
	records, ok := d.Vouchers.Check(d.mesh, docket.Counting{Charter: t.Charter, Clients: t.clients, Paid: state.Paid, Former: state.Former}, b)
	t.forgers[b.Author] = !ok
	for _, rec := range records {
		id := docket.ShortID(rec.ID())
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
		// A draw of under 1000 comes once for each job, among a quorum.
		if draw := d.rand.IntN(1000 * t.Charter.Roster.Quorum()); draw < tenths*int(t.Charter.Params.RerunPercent) {
			d.reruns.Sample(rec, draw*d.jobsInAnEpoch(t, rec.Provider) < 1000)
		}
	}
}

// jobsInAnEpoch returns about how many jobs a provider has in one: as many as in t so far, or in the epoch before.
func (d *Desk) jobsInAnEpoch(t *term, p mesh.ProviderID) int {
	if d.before == nil {
		return t.jobsBy[p]
	}
	return max(t.jobsBy[p], d.before.jobsBy[p])
}
