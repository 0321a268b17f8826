package audit

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

func TestARefusalNeedNotWaitForTheLinksProof(t *testing.T) {
	withRig(t, 50, 5, 2, func(r *rig) {
		var dead atomic.Bool
		var mu sync.Mutex
		refused, soonest := map[int]time.Time{}, time.Hour // by seat, the first; from there to a finding
		r.refusing, r.answer = true, func(seat int, t batch.Target) mesh.Outcome {
			mu.Lock()
			defer mu.Unlock()
			fails := t.Provider == 3 && dead.Load()
			if fails && refused[seat].IsZero() {
				refused[seat] = time.Now()
			}
			return outcomeIf(fails, mesh.NoAnswer)
		}
		found := r.holdTrials()
		trials := r.adjust
		r.adjust = func(seat int, c *Config) {
			trials(seat, c)
			tell := c.Found
			c.Found = func(changes []bulletin.Entry) {
				mu.Lock()
				defer mu.Unlock()
				soonest = min(soonest, time.Since(refused[seat]))
				tell(changes)
			}
		}
		r.startAll()
		r.until(1, 1)
		dead.Store(true)
		r.until(1, 3)
		found.expect(r.t, 3, bulletin.Down)
		mu.Lock()
		defer mu.Unlock()
		if soonest >= rigAnswer/2 { // which is how long the link must be proven after a read
			r.t.Errorf("the quickest finding came %v after a refusal", soonest)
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
		for i := range 50 { // each listing makes the auditors read the provider
			for _, runner := range r.runners {
				runner.LearnBulletin(bulletin.NewList([]bulletin.Entry{{Reason: bulletin.Down}}[i%2:]))
			}
			time.Sleep(rigAnswer)
		}
		if n, reads := found.providersEverFound(), r.runners[0].Stats().Reads.Trial-before; n != 0 || reads < 20 {
			r.t.Errorf("%d trial reads led to findings about %d providers", reads, n)
		}
	})
}

// The provider has so many copies that no other read is likely to meet the missing one.
func TestACopyThatOnlyAPatrolReadFindsMissingIsMarkedLost(t *testing.T) {
	withRig(t, 1, 20_000, 1, func(r *rig) {
		var mu sync.Mutex
		var missing *mesh.ItemID
		asked := map[mesh.ItemID]bool{}
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			mu.Lock()
			defer mu.Unlock()
			if seat == 0 && r.now().Before(r.at(1, 1)) {
				return mesh.NoAnswer // this ends its run, so it patrols for the rest of the epoch
			}
			if seat == 0 && missing == nil && r.now().After(r.at(1, 8)) && !asked[t.Item] { // a spot check repeats a read
				missing = &t.Item
			}
			asked[t.Item] = true
			return outcomeIf(missing != nil && t.Item == *missing, mesh.BadData)
		}
		r.holdTrials()
		r.startAll()
		r.verdict()
		r.verdict()
		mu.Lock()
		defer mu.Unlock()
		if lost := r.lostItems(); len(lost) != 1 || lost[0] != *missing {
			r.t.Errorf("the lost copies are %v, want %v", lost, missing)
		}
	})
}
