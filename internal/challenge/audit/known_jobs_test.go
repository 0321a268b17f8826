package audit

import (
	"context"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The life of a claim counts epochs in which nobody could hear it.
//
// Known issue (harm): If the auditors are split for about ten epochs, their claims against a cheat's results from that
// time expire unheard, and it is never barred.
func TestKnownBugACheatOutlastsALongSplit(t *testing.T) {
	barredAfter := func(split mesh.Epoch) (barred bool) {
		withRig(t, 2, 5, 1, func(r *rig) {
			r.adjust = func(seat int, c *Config) {
				c.Publish = func(b *batch.Batch) error {
					if !r.cut.Load() {
						return r.publish(b)
					}
					r.mu.Lock()
					defer r.mu.Unlock()
					r.published[b.Origin()] = b
					r.runners[seat].Hear(b)
					return nil
				}
			}
			r.startAll()
			r.until(1, 0.5)
			r.cut.Store(true)
			for seat := range r.runners {
				r.carry(r.jobOnItem(0, seat, job.Digest{2}), seat)
			}
			r.until(split+1, 0.5)
			r.cut.Store(false)
			for _, b := range r.batches(func(*batch.Batch) bool { return true }) {
				for _, runner := range r.runners {
					runner.Hear(b)
				}
			}
			for range split + docket.Lifetime {
				r.verdict()
			}
			barred = isBarred(r)
		})
		return barred
	}
	if !barredAfter(2) {
		t.Fatal("it is not barred after a split of two epochs either")
	}
	knownbug.Expect(t, !barredAfter(10), "it is not barred after a split of ten epochs")
}

// Known issue (harm): A job that its provider can finish, and that auditors cannot within three times `job_ms`, is
// never judged. It is paid, even if its result is wrong.
func TestKnownBugAWrongJobThatAuditorsCannotFinishIsPaid(t *testing.T) {
	getsAway := func(endless bool) (free bool) {
		withRig(t, 4, 5, 2, func(rig *rig) {
			r := &payroll{rig: rig}
			r.adjust = func(_ int, c *Config) {
				if endless {
					c.Rerun = func(context.Context, View, *job.Record) (job.Digest, error) { return job.Digest{}, rerun.ErrEndless }
				}
			}
			r.startAll()
			r.until(1, 0.5)
			for n := range 5 {
				r.carry(r.jobOnItem(0, n, job.Digest{2}), 1)
			}
			for range docket.Lifetime + 1 {
				r.verdict()
			}
			free = r.paid[0] > 190_000 && !isBarred(rig)
		})
		return free
	}
	if getsAway(false) {
		t.Fatal("it is paid even if auditors finish it")
	}
	knownbug.Expect(t, getsAway(true), "five wrong results are paid, and their provider is not barred")
}

// A hold convicts nobody. See journal/job-pay-waits.md.
//
// Known issue (harm): A cheat that never serves its jobs' inputs is never barred. Its pay is held, but it still gets
// jobs, so clients go on getting wrong results.
// To avoid it: Keep a second copy of any input whose results matter.
func TestKnownBugACheatThatNeverServesItsInputsIsNeverBarred(t *testing.T) {
	var barred bool
	withRig(t, 4, 5, 2, func(r *rig) {
		r.adjust = func(_ int, c *Config) { c.FetchInput = refusing(func(*job.Record) bool { return true }) }
		r.startAll()
		for epoch := range mesh.Epoch(2 * docket.Lifetime) {
			r.until(epoch+1, 0.5)
			r.carry(r.jobOnItem(0, int(epoch), job.Digest{2}), 1)
			r.verdict()
		}
		if barred = isBarred(r); !barred && !isHeld(r) {
			r.t.Fatal("no auditor has missed an input")
		}
	})
	knownbug.Expect(t, !barred, "it is not barred after wrong results in %d epochs", 2*docket.Lifetime)
}

// The first re-runs here give no result, which stands for their not being sampled.
//
// Known issue (harm): A cheat is paid for wrong results until one is sampled and voted on. It keeps that pay when it is barred.
func TestKnownBugABarredCheatKeepsItsEarlierPay(t *testing.T) {
	var paid int
	withRig(t, 4, 5, 2, func(rig *rig) {
		r := &payroll{rig: rig}
		r.adjust = func(_ int, c *Config) {
			c.Rerun = func(_ context.Context, _ View, rec *job.Record) (job.Digest, error) {
				if rec.Epoch == 1 {
					return job.Digest{}, rerun.ErrEndless
				}
				return job.Digest{1}, nil
			}
		}
		r.startAll()
		for epoch := range mesh.Epoch(3) {
			r.until(epoch+1, 0.5)
			for n := range 5 {
				r.carry(r.jobOnItem(0, n, job.Digest{2}), 1)
			}
			r.verdict()
		}
		if paid = r.paid[0]; !isBarred(rig) {
			r.t.Fatal("the cheat is not barred")
		}
	})
	const rounding = 100
	knownbug.Expect(t, paid > rounding, "it keeps %d for wrong results", paid)
}
