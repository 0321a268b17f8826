package audit

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// jobPay reports whether the last verdict pays a provider more than one that ran no job.
func (r *rig) jobPay(p mesh.ProviderID) bool {
	return r.rows[p].Share > r.rows[3].Share+r.rows[3].Share/50
}

func TestJobPayWaitsWhileNoHolderServesAnInput(t *testing.T) {
	const cheat, away, slandered = 0, 1, 2
	withRig(t, 4, 5, 2, func(r *rig) {
		var serving atomic.Bool
		right := r.record(slandered, 0, job.Digest{1}, 1)
		r.adjust = func(seat int, c *Config) {
			c.Rerun = func(_ context.Context, _ View, rec *job.Record) (job.Digest, error) {
				if rec.Provider != slandered && (!serving.Load() || seat == 0) {
					return job.Digest{}, ErrUnserved
				}
				return job.Digest{1}, nil
			}
			if seat > 4 {
				c.Edit = func(_ batch.Origin, _ *challenge.Plan, body *batch.Body) {
					body.Claims = []batch.Claim{batch.ClaimOnJob(batch.Unserved, &right)}
				}
			}
		}
		r.startAll()
		r.until(1, 0.5)
		r.carry(right, 0)
		for n := range 5 {
			r.carry(r.record(cheat, n, job.Digest{2}, 1), 1)
			r.carry(r.record(away, n, job.Digest{1}, 1), 2)
		}
		if r.verdict(); r.jobPay(cheat) || r.jobPay(away) || !r.jobPay(slandered) {
			r.t.Fatalf("the first verdict has %+v", r.rows)
		}
		for range 2 * docket.Lifetime {
			if r.verdict(); r.jobPay(cheat) || r.jobPay(away) || r.rows[cheat].BarredUntil+r.rows[away].BarredUntil != 0 {
				r.t.Fatalf("with the inputs unserved, verdict %d has %+v", r.table.Epoch, r.rows)
			}
		}
		serving.Store(true)
		paid := map[mesh.ProviderID]int{}
		for range docket.Lifetime + 1 {
			r.verdict()
			for p := range mesh.ProviderID(3) {
				if r.jobPay(p) {
					paid[p]++
				}
			}
		}
		if len(paid) != 1 || paid[away] != 1 || r.rows[cheat].BarredUntil == 0 || r.rows[away].BarredUntil != 0 || len(r.state.Holds)+len(r.state.HeldJobs) > 0 {
			r.t.Fatalf("once they were served, verdicts paid %v, and the last has %+v and %d holds", paid, r.rows, len(r.state.Holds))
		}
	})
}

func TestPromise7ARecordWhoseAuditorsMissManyVerdictsIsPaidOnceAndRerun(t *testing.T) {
	withRig(t, 4, 5, 2, func(r *rig) {
		r.startAll()
		r.until(1, 0.5)
		for n := range 5 {
			r.carry(r.record(0, n, job.Digest{2}, 1), 0)
		}
		r.carry(r.record(1, 0, job.Digest{1}, 1), 0)
		book := r.runners[0].config.Records
		r.stop(0)
		for range 2 * docket.Lifetime {
			r.verdict()
		}
		r.adjust = func(_ int, c *Config) { c.Records = book }
		r.start(0)
		var jobs uint32
		for range docket.Lifetime {
			r.verdict()
			jobs += r.rows[1].Jobs
		}
		if jobs != 1 || r.rows[0].BarredUntil == 0 || book.Counts().Missed > 0 {
			r.t.Errorf("the right job was paid %d times, the cheat is barred until %d, and the auditor counts %+v", jobs, r.rows[0].BarredUntil, book.Counts())
		}
	})
}
