package audit

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// These tests show what the reports cannot tell apart. docs/concepts/scoring.md gives the reasons.

// A sound provider that is cut off with f auditors looks like a dead one with f silent liars. See journal/limits/splits-and-the-dead.md.
//
// Limit (reports): A split with at most `f` auditors on its small side fails the sound providers there, undisputed.
func TestLimitASplitFailsTheProvidersOnItsSmallSide(t *testing.T) {
	var failed bool
	withRig(t, 6, 5, 5, func(r *rig) {
		small := func(seat int) bool { return seat < 2 }
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			return outcomeIf(small(seat) != (t.Provider == 0), mesh.NoAnswer)
		}
		r.adjust = func(seat int, c *Config) {
			if small(seat) { // its batches reach no input set
				c.Peers, c.Publish = &rigPeers{cut: func() bool { return true }}, func(*batch.Batch) error { return nil }
			}
		}
		r.startAll()
		r.verdict()
		failed = r.rows[0].ProvenFailed()
	})
	if !failed {
		t.Error("the provider on the small side does not fail undisputed")
	}
	t.Skip("a sound provider fails")
}

// No honest auditor reaches it in the split, whether it is dead or sound.
//
// Limit (reports): A provider that is dead only during a split, or while most auditors are down, is paid for that time as for the rest of the period.
func TestLimitAProviderThatIsDeadOnlyDuringASplitIsPaid(t *testing.T) {
	var own, other float64
	withRig(t, 4, 5, 5, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(r.cut.Load() && t.Provider == 0, mesh.NoAnswer)
		}
		r.startAll()
		r.until(1, 9)
		r.cut.Store(true)
		pay := &payroll{rig: r}
		pay.verdict()
		pay.verdict()
		r.cut.Store(false)
		pay.verdict()
		own, other = pay.perByte(0), pay.perByte(1)
	})
	knownbug.Expect(t, own > 0.99*other, "it gets %.2f of a sound provider's pay", own/other)
}

// Those f honest auditors report what f slanderers of a perfect provider would.
//
// Limit (reports): A provider that shuts out up to `f` honest auditors passes, though it fails over a tenth of the honest challenges.
func TestLimitAProviderThatShutsOutFAuditorsPasses(t *testing.T) {
	var passes bool
	withRig(t, 4, 5, 5, func(r *rig) {
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			return outcomeIf(seat < 2 && t.Provider == 0, mesh.NoAnswer)
		}
		r.startAll()
		r.verdict()
		passes = r.rows[0].Standing.Passes() && r.rows[0].Share > 0
	})
	if !passes {
		t.Error("it does not pass with a share of the reward")
	}
	t.Skip("it passes")
}
