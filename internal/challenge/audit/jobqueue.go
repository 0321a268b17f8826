package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

// maxWaitingJobs bounds the re-runs that wait.
const maxWaitingJobs = 1024

// World is how jobs are re-run.
type World interface {
	// Rerun runs a job again, and may block. An error accuses nobody.
	Rerun(view View, rec *job.Record) (job.Digest, error)
}

// Inquiry is the re-run of a job. One runs at a time, and it may outlast its slot.
type Inquiry struct {
	at   time.Time
	moot func() bool // asked just before it starts
	// run is the only part that leaves the desk's goroutine. It touches
	// nothing that changes, and returns what the desk then does.
	run      func(World) func()
	conclude func()
}

// Due returns when the re-run is to begin.
func (q *Inquiry) Due() time.Time { return q.at }

// Run does the work, on any goroutine. Hand the inquiry to Desk.Finish afterwards.
func (q *Inquiry) Run(w World) { q.conclude = q.run(w) }

// jobQueue is the re-runs.
type jobQueue struct {
	waiting exam.Line[*Inquiry]
	running bool
}

// schedule queues a re-run, and reports false if too many wait.
func (d *Desk) schedule(q *Inquiry) bool {
	fits := d.reruns.waiting.Len() < maxWaitingJobs
	if fits {
		d.reruns.waiting.Add(q)
	}
	return fits
}

// NextInquiry returns a re-run to start now, or nil.
func (d *Desk) NextInquiry(now time.Time) *Inquiry {
	d.exams.HandOut(now)
	for !d.reruns.running && d.reruns.waiting.Ripe(now, d.Genesis.Schedule) {
		if q := d.reruns.waiting.Take(); !q.moot() {
			d.reruns.running = true
			return q
		}
	}
	return nil
}

// Finish acts on an inquiry that has run. What it found goes into the next
// batch to be closed.
func (d *Desk) Finish(q *Inquiry) {
	d.reruns.running = false
	d.stats.Inquiries++
	q.conclude()
}
