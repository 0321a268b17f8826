package audit

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// findings is what a rig's auditors say of providers.
type findings struct {
	mu   sync.Mutex
	now  map[[2]int]bulletin.Reason // by seat and provider
	ever map[mesh.ProviderID]bool
}

// holdTrials switches trials on. Alarms reach everyone at once.
func (r *rig) holdTrials() *findings {
	f := &findings{now: map[[2]int]bulletin.Reason{}, ever: map[mesh.ProviderID]bool{}}
	r.adjust = func(seat int, c *Config) {
		c.Trials = true
		c.Alarm = func(message []byte) {
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, runner := range r.runners {
				if err := runner.HearAlarms(mesh.AuditorID(seat), message); err != nil {
					r.t.Error(err)
				}
			}
		}
		c.Found = func(changes []bulletin.Entry) {
			f.mu.Lock()
			defer f.mu.Unlock()
			for _, e := range changes {
				f.now[[2]int{seat, int(e.Provider)}], f.ever[e.Provider] = e.Reason, true
			}
		}
	}
	return f
}

func (f *findings) expect(t *testing.T, p int, want bulletin.Reason) {
	t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	for seat := range rigAuditors {
		if got := f.now[[2]int{seat, p}]; got != want {
			t.Errorf("auditor %d finds provider %d %v, want %v", seat, p, got, want)
		}
	}
}

func (f *findings) providersEverFound() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.ever)
}

func TestFindingsFollowAProviderThatDiesAndReturns(t *testing.T) {
	withRig(t, 10, 5, 2, func(r *rig) {
		var dead atomic.Bool
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 3 && dead.Load(), mesh.NoAnswer)
		}
		found := r.holdTrials()
		r.startAll()
		r.until(1, 1)
		dead.Store(true)
		r.until(1, 3)
		found.expect(r.t, 3, bulletin.Down)

		r.verdict()
		r.expectFailed(3)
		r.until(2, 5) // its runs have ended again, so only the patrol reads it
		found.expect(r.t, 3, bulletin.Unlisted)
		dead.Store(false)
		r.until(2, 7)
		found.expect(r.t, 3, bulletin.Answering)
		if n := found.providersEverFound(); n != 1 {
			r.t.Errorf("there were findings about %d providers", n)
		}
		r.verdict()
		r.expectFailed(3)
		if passes, _ := r.reported(0, 2, 6); passes != 0 {
			r.t.Errorf("%d of the patrol's reads were reported", passes)
		}
	})
}

func TestABrokenLinkLeadsToNoFinding(t *testing.T) {
	withRig(t, 10, 5, 5, func(r *rig) {
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			return outcomeIf(r.cut.Load() && seat%2 != int(t.Provider%2), mesh.NoAnswer)
		}
		found := r.holdTrials()
		r.startAll()
		r.until(1, 2.5)
		r.cut.Store(true)
		r.until(1, 6.5)
		r.cut.Store(false)
		r.verdict()
		if n := found.providersEverFound(); n != 0 {
			r.t.Errorf("there were findings about %d providers", n)
		}
	})
}

func TestACopyThatIsKnownToBeLostLeadsToNoFinding(t *testing.T) {
	withRig(t, 3, 3, 5, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Item == r.items[0].ID, mesh.BadData) }
		found := r.holdTrials()
		r.startAll()
		r.verdict()
		r.verdict()
		r.expectFailed()
		r.until(3, 3)
		found.mu.Lock()
		clear(found.ever)
		found.mu.Unlock()
		before := r.runners[0].Stats().Reads.Trial
		for _, runner := range r.runners {
			runner.LearnBulletin(bulletin.NewList([]bulletin.Entry{{Reason: bulletin.Flaky}}))
		}
		for range 5 { // challenges stand in for most of a series' reads
			r.verdict()
		}
		if n, reads := found.providersEverFound(), r.runners[0].Stats().Reads.Trial-before; n != 0 || reads < 20 {
			r.t.Errorf("%d trial reads led to findings about %d providers", reads, n)
		}
	})
}

// This test is expected to fail, and is skipped when it does. See journal/alarms-and-trials.md.
//
// Known issue (harm): A provider that can serve its challenges, but not a trial as well, fails challenges during a trial, and so can fail the verdict.
// One lying auditor can start such a trial.
// To avoid it: Leave 1.2 Mbit/s of uplink spare. If the server limits requests, allow 50 more a second for a daemon, or 14 for a stock server.
func TestKnownBugATrialFailsAProviderThatHasRoomOnlyForItsChallenges(t *testing.T) {
	withRig(t, 3, 5, 1, func(r *rig) {
		var reads [100]atomic.Int64 // by slot
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			slot := r.now().Sub(r.at(1, 0)) / r.schedule.SlotLength()
			return outcomeIf(t.Provider == 0 && reads[slot].Add(1) > rigAuditors*LoadFactor, mesh.NoAnswer)
		}
		r.holdTrials()
		r.startAll()
		r.verdict()
		r.expectFailed()
		for _, runner := range r.runners {
			if err := runner.HearAlarms(6, trial.Encode([]trial.Alarm{{Reason: bulletin.Flaky, Paid: true}})); err != nil {
				r.t.Fatal(err)
			}
		}
		if r.verdict(); !r.rows[0].Standing.Failed() {
			r.t.Error("the known bug did not show")
		}
	})
	t.Skip("known bug: the trial made the provider fail")
}
