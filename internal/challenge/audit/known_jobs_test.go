package audit

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

// These tests are expected to fail, and are skipped when they do.

// See journal/bug-steady-jobs-swamp-a-holder.md.
func TestKnownBugWithoutTurnsSteadyJobsForfeitAnHonestProvidersPayAndShieldACheat(t *testing.T) {
	honest := steadyJobs{epoch: 80 * time.Second, result: job.Digest{1}, rerun: new(narrowLine).rerun}
	cheat := steadyJobs{epoch: time.Minute, result: job.Digest{2}, rerun: drip}
	shows := !cheat.reaches(t, 3*docket.Lifetime, isHeld) && honest.reaches(t, 40, forfeits)
	expectKnownBug(t, shows, "epochs are too short for turns, so re-runs crowd each other out")
}

// See journal/bug-held-job-too-slow.md.
func TestKnownBugAHeldJobThatIsTooSlowForAuditorsIsNeverFreed(t *testing.T) {
	forfeited := false
	withRig(t, 4, 5, 2, func(r *rig) {
		var serving atomic.Bool
		r.adjust = func(_ int, c *Config) {
			c.Rerun = func(context.Context, View, *job.Record) (job.Digest, error) {
				if !serving.Load() {
					return job.Digest{}, ErrUnserved
				}
				return job.Digest{}, errors.New("job ran out of time")
			}
		}
		r.startAll()
		r.until(1, 0.5)
		r.carry(r.jobOnItem(0, 0, job.Digest{1}), 1)
		r.verdict()
		serving.Store(true)
		for range r.Genesis.Charter.Params.CheatEpochs + 2 {
			r.verdict()
			forfeited = forfeited || forfeits(r)
		}
	})
	expectKnownBug(t, forfeited, "its input is served again, but no re-run ends, and all the held pay is forfeited")
}

// See journal/bug-steady-jobs-swamp-a-holder.md.
func TestKnownBugOneSlowInputMakesAProvidersSmallJobsWaitForTurns(t *testing.T) {
	d := NewDesk(setup(rigMesh(t, 1, 1, 1).Mesh, 0))
	d.rotas.all = []*rota{{provider: 0}}
	small := &Inquiry{record: &job.Record{Job: job.Job{Provider: 0, InputSize: 1}}}
	expectKnownBug(t, d.awaitTurn(small), "the re-run of a job on one byte waits, so a cheat is barred later")
}
