package audit

import (
	"context"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This test is expected to fail, and is skipped when it does. See journal/bug-steady-jobs-swamp-a-holder.md.

// underSteadyJobs runs provider 0's jobs for some epochs of 90 s, and calls each after every verdict.
func underSteadyJobs(t *testing.T, epochs int, result job.Digest, rerun func(context.Context) (job.Digest, error), each func(*rig)) {
	m := rigMeshUnder(t, mesh.DefaultParams().Rules, 4, 5, 2, func(g *mesh.Genesis) {
		g.Schedule = mesh.NewSchedule(time.Date(2000, 1, 1, 0, 0, 1, 0, time.UTC), 90*time.Second)
		g.Charter.Params.AnswerMillis = 2000
	})
	onRig(t, m, func(r *rig) {
		r.adjust = func(_ int, c *Config) {
			c.Rerun = func(ctx context.Context, _ View, _ *job.Record) (job.Digest, error) { return rerun(ctx) }
		}
		r.startAll()
		for range epochs {
			r.until(r.table.Epoch+1, 0.5)
			for n := range 20 {
				r.carry(r.jobOnItem(0, n, result), n%7)
			}
			r.verdict()
			each(r)
		}
	})
}

func TestKnownBugSteadyJobsOnANarrowLineForfeitAnHonestProvidersPay(t *testing.T) {
	var line narrowLine
	forfeited := false
	underSteadyJobs(t, 40, job.Digest{1}, line.rerun, func(r *rig) { forfeited = forfeited || must(r.table.JobPays())[0].Forfeits })
	expectKnownBug(t, forfeited, "its own samples crowd out the re-runs that would free it")
}
