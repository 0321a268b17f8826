package audit

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// rerunSeconds is a re-run's patience, at the default parameters.
const rerunSeconds = 90

// sharedLine is a holder's, which its readers share equally.
type sharedLine struct {
	seconds float64 // that an input takes with all of it
	reading atomic.Int32
}

func (l *sharedLine) rerun(ctx context.Context) (job.Digest, error) {
	l.reading.Add(1)
	defer l.reading.Add(-1)
	for second, got := 0, 0.0; got < l.seconds; second++ {
		if second == rerunSeconds {
			return job.Digest{}, ErrSlowInput
		}
		wait.For(ctx, time.Second)
		got += 1 / float64(l.reading.Load())
	}
	return job.Digest{1}, nil
}

func drip(ctx context.Context) (job.Digest, error) {
	wait.For(ctx, rerunSeconds*time.Second)
	return job.Digest{}, ErrSlowInput
}

// steadyJobs is 20 jobs an epoch at provider 0, of which each auditor samples three or four.
type steadyJobs struct {
	epoch  time.Duration
	result job.Digest
	rerun  func(context.Context) (job.Digest, error)
	// lie, if not nil, is the claim that two auditors make of each epoch's first job.
	lie func(*job.Record) batch.Claim
}

// reaches reports whether one of so many verdicts is as wanted.
func (s steadyJobs) reaches(t *testing.T, verdicts int, wanted func(*rig) bool) (reached bool) {
	m := rigMeshUnder(t, mesh.DefaultParams().Rules, 4, 5, 2, func(g *mesh.Genesis) {
		g.Schedule = mesh.NewSchedule(time.Date(2000, 1, 1, 0, 0, 1, 0, time.UTC), s.epoch)
		g.Charter.Params.AnswerMillis = 2000
	})
	onRig(t, m, func(r *rig) {
		var first atomic.Pointer[job.Record]
		r.adjust = func(seat int, c *Config) {
			c.Rerun = func(ctx context.Context, _ View, _ *job.Record) (job.Digest, error) { return s.rerun(ctx) }
			if seat > 4 && s.lie != nil {
				c.Edit = func(_ batch.Origin, _ *challenge.Plan, body *batch.Body) {
					if rec := first.Load(); rec != nil {
						body.Claims = []batch.Claim{s.lie(rec)}
					}
				}
			}
		}
		r.startAll()
		for ; verdicts > 0 && !reached; verdicts-- {
			r.until(r.table.Epoch+1, 0.5)
			for n := range 20 {
				r.carry(r.jobOnItem(0, n, s.result), n%7)
			}
			first.Store(new(r.jobOnItem(0, 0, s.result)))
			r.verdict()
			reached = wanted(r)
		}
	})
	return reached
}

func isBarred(r *rig) bool { return r.rows[0].BarredUntil != 0 }
func isHeld(r *rig) bool   { return len(r.state.Holds) > 0 }
func forfeits(r *rig) bool { return must(r.table.JobPays())[0].Forfeits }

func callUnserved(rec *job.Record) batch.Claim { return batch.ClaimOnJob(batch.Unserved, rec) }

func TestSteadyJobsOnANarrowLineCostAnHonestProviderNoPay(t *testing.T) {
	for name, s := range map[string]steadyJobs{
		"it feeds one at a time": {rerun: new(narrowLine).rerun},
		"it is shared":           {rerun: (&sharedLine{seconds: 60}).rerun},
		"liars call it unserved": {rerun: (&sharedLine{seconds: 60}).rerun, lie: callUnserved},
	} {
		s.epoch, s.result = 90*time.Second, job.Digest{1}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if s.reaches(t, 40, func(r *rig) bool { return forfeits(r) || isBarred(r) }) {
				t.Error("the provider loses its pay")
			}
		})
	}
}

func TestACheatWhoseLineSteadyJobsSwampIsBarred(t *testing.T) {
	for name, s := range map[string]steadyJobs{
		"short epochs": {epoch: 90 * time.Second},
		"long epochs":  {epoch: 5 * time.Minute},
		"with liars":   {epoch: 5 * time.Minute, lie: callUnserved},
	} {
		s.result, s.rerun = job.Digest{2}, (&sharedLine{seconds: 60}).rerun
		if !s.reaches(t, 2*docket.Lifetime, isBarred) {
			t.Errorf("%s: it is not barred", name)
		}
	}
}

func TestSteadyJobsWhoseInputsAlwaysDripAreHeld(t *testing.T) {
	if !(steadyJobs{epoch: 90 * time.Second, result: job.Digest{2}, rerun: drip}).reaches(t, 3*docket.Lifetime, isHeld) {
		t.Error("nothing is held")
	}
}

func TestStallingEachAuditorOnceSparesNoJobItsSample(t *testing.T) {
	const jobs = 100
	var reruns [2]atomic.Int32 // without the stall, and with it
	for stalls := range reruns {
		withLongRig(t, func(r *rig) {
			r.adjust = func(_ int, c *Config) {
				var tries atomic.Int32
				c.Rerun = func(ctx context.Context, _ View, _ *job.Record) (job.Digest, error) {
					if int(tries.Add(1)) <= stalls {
						return drip(ctx)
					}
					reruns[stalls].Add(1)
					return job.Digest{1}, nil
				}
			}
			r.startAll()
			r.until(1, 0.5)
			for n := range jobs {
				r.carry(r.jobOnItem(0, n, job.Digest{1}), n%7)
			}
			for range docket.Lifetime {
				r.verdict()
			}
		})
	}
	if without, with := reruns[0].Load(), reruns[1].Load(); without < jobs || with < without*3/4 {
		t.Errorf("there were %d re-runs without the stall, and %d with it", without, with)
	}
}
