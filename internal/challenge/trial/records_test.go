package trial

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/suspend"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// flakyRig returns an auditor that has found provider 0 flaky, as the bulletin has.
func flakyRig(t *testing.T) *rig {
	r, reads := newRig(1, 4, 1), 0
	r.reply = func(mesh.ProviderID) (mesh.Outcome, time.Duration) {
		if reads++; reads%5 == 0 {
			return mesh.NoAnswer, tick
		}
		return mesh.Pass, tick
	}
	r.list(bulletin.Flaky)
	r.until(t, bulletin.Flaky)
	return r
}

func (r *rig) restart(off time.Duration) {
	records := r.Records()
	r.Machine, r.pending, r.elapsed = New(r.rand), nil, r.elapsed+off
	clear(r.said)
	r.Recall(records)
	r.list(bulletin.Flaky)
	r.Follow(r.terms)
	r.step()
}

func TestARestartedAuditorStillFindsAFlakyProvider(t *testing.T) {
	r := flakyRig(t)
	r.restart(time.Minute)
	for range 20 * time.Minute / tick {
		if r.said[0] != bulletin.Flaky {
			t.Fatalf("at %v the finding is %v", r.elapsed, r.said[0])
		}
		r.step()
	}
}

func TestRestartsProlongNoFinding(t *testing.T) {
	for _, clockStep := range []time.Duration{0, -time.Hour} {
		r := flakyRig(t)
		for r.linked = false; r.said[0].Listed(); r.restart(10 * time.Second) {
			if r.skew += clockStep; r.elapsed > r.failure[0]+FindingLife {
				t.Fatalf("with clock steps of %v, a failure at %v still counts at %v", clockStep, r.failure[0], r.elapsed)
			}
		}
	}
}

// After suspend.Warmup, a restarted auditor's silence about a provider counts as its word that the provider is sound.
//
// Limit (delay): After a rolling restart of auditors that have no saved findings, as at the upgrade to this release,
// fresh bulletins leave out providers that are still flaky, until the auditors have found them again.
func TestLimitAnAuditorWithNoRecordsFindsAFlakyProviderTooLate(t *testing.T) {
	took := flakyRig(t).elapsed
	knownbug.Expect(t, took > suspend.Warmup, "it takes %v, and is given %v", took, suspend.Warmup)
}
