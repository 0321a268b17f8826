package audit

import (
	"context"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func TestPromise7ARecordIsPaidOnceThoughItsCarriersFork(t *testing.T) {
	withRig(t, 4, 5, 2, func(r *rig) {
		r.startAll()
		r.until(1, 1.5)
		r.carry(r.record(0, 0, job.Digest{1}, 1), 0, 2, 3)
		r.carry(r.record(1, 0, job.Digest{1}, 1), 0, 1, 3) // Only its last witness is honest.
		r.carry(r.record(2, 0, job.Digest{1}, 1), 2, 0, 1)
		// The forks come to light only in the input set, when no slot is left.
		fork := func(author mesh.AuditorID) inputs.Fork {
			h := batch.Header{Version: batch.V2, Epoch: r.table.Epoch + 1, Author: author}
			sign := func(newest uint64) batch.Signed {
				return batch.Sign(r.Auditors[author], r.Genesis.ID(), h, batch.Body{Newest: newest}).Signed
			}
			return inputs.Fork{Proof: [2]batch.Signed{sign(0), sign(1)}}
		}
		for _, want := range [][]uint32{{0, 0, 1, 0}, {1, 1, 0, 0}, {0, 0, 0, 0}, {0, 0, 0, 0}} {
			r.verdictWith([]inputs.Fork{fork(0), fork(1)})
			for p, row := range r.rows {
				if row.Jobs != want[p] {
					r.t.Errorf("verdict %d: provider %d has %d jobs, want %d", r.table.Epoch, p, row.Jobs, want[p])
				}
			}
		}
		if counts := r.runners[3].config.Records.Counts(); counts.Missed > 0 {
			r.t.Errorf("the honest witness counts %+v", counts)
		}
	})
}

func TestABacklogOfSamplesDelaysNoConviction(t *testing.T) {
	const slow, cheat = 0, 1
	withRig(t, 4, 5, 2, func(r *rig) {
		r.adjust = func(_ int, c *Config) {
			c.Rerun = func(ctx context.Context, _ View, rec *job.Record) (job.Digest, error) {
				if rec.Provider == slow {
					wait.For(ctx, time.Second)
				}
				return job.Digest{1}, nil
			}
		}
		r.startAll()
		r.until(1, 0.5)
		for n := range 600 {
			r.carry(r.jobOnItem(slow, n, job.Digest{1}), n%7)
			r.carry(r.jobOnItem(cheat, n, job.Digest{2}), n%7)
		}
		for range docket.Lifetime {
			r.verdict()
		}
		if r.rows[cheat].BarredUntil == 0 {
			r.t.Errorf("the cheat is not barred, and %d filings are open", len(r.state.Filings))
		}
	})
}

// On a bad day each of 16 auditors is the first witness of about 4,000 records in an epoch.
func TestOneAuditorCarriesItsShareOfABadDayIntoTheVerdict(t *testing.T) {
	const records = 4000
	m := rigMeshUnder(t, mesh.DefaultParams().Rules, 4, 5, 19, func(g *mesh.Genesis) { g.Charter.Params.RerunPercent = 1 }) // 19 runs, as in a roster of 16
	onRig(t, m, func(r *rig) {
		r.startAll()
		r.until(1, 0.5)
		for n := range records {
			r.carry(r.record(0, n, job.Digest{1}, 1), 0)
		}
		if r.verdict(); r.rows[0].Jobs != records {
			r.t.Errorf("the verdict counts %d jobs", r.rows[0].Jobs)
		}
	})
}
