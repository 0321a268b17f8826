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
//
// Known issue (harm): With over 16 auditors, or epochs of under 30 s for each of `f`+1, steady jobs at a slow sole
// holder swamp its line with re-runs. An honest one can forfeit its job pay, and a cheat can keep it.
// To avoid it: Keep a second copy of inputs.
func TestKnownBugWithoutTurnsSteadyJobsForfeitAnHonestProvidersPayAndShieldACheat(t *testing.T) {
	honest := steadyJobs{epoch: 80 * time.Second, result: job.Digest{1}, rerun: new(narrowLine).rerun}
	cheat := steadyJobs{epoch: time.Minute, result: job.Digest{2}, rerun: drip}
	shows := !cheat.reaches(t, 3*docket.Lifetime, isHeld) && honest.reaches(t, 40, forfeits)
	expectKnownBug(t, shows, "epochs are too short for turns, so re-runs crowd each other out")
}

// See journal/bug-held-job-too-slow.md.
//
// Known issue (harm): A held job that is too slow for auditors to re-run is never freed, so its provider forfeits
// all its held job pay.
// To avoid it: Keep jobs well within `job_ms`.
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
//
// Known issue (harm): One slow download makes all of a provider's re-runs wait for turns. With short epochs a cheat
// is then barred two or three epochs later, and paid meanwhile.
// To avoid it: Use longer epochs.
func TestKnownBugOneSlowInputMakesAProvidersSmallJobsWaitForTurns(t *testing.T) {
	d := NewDesk(setup(rigMesh(t, 1, 1, 1).Mesh, 0))
	d.rotas.all = []*rota{{provider: 0}}
	small := &Inquiry{record: &job.Record{Job: job.Job{Provider: 0, InputSize: 1}}}
	expectKnownBug(t, d.awaitTurn(small), "the re-run of a job on one byte waits, so a cheat is barred later")
}
