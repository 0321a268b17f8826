package audit

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// These tests show what the reports cannot tell apart. docs/scoring.md gives the reasons.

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
// Limit (reports): A provider that is dead only during a split, or while most auditors are down, is paid for that time.
// So is one that goes off in a split, and is back before the epoch ends.
func TestLimitAProviderThatIsDeadOnlyDuringASplitIsPaid(t *testing.T) {
	var paid bool
	withRig(t, 4, 5, 5, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(r.cut.Load() && t.Provider == 0, mesh.NoAnswer)
		}
		r.startAll()
		r.until(1, 9)
		r.cut.Store(true)
		r.verdict()
		r.verdict()
		var ledger reward.Ledger
		if err := ledger.Add(2, r.Genesis.Charter, r.rows, must(r.table.HeldShares()), nil, r.table.Unallocated); err != nil {
			r.t.Fatal(err)
		}
		r.cut.Store(false)
		for range 2 {
			r.verdict()
			ledger.Settle(r.Genesis.Charter, r.rows, nil)
		}
		payout := must(ledger.Split(must(reward.ParseAmount("100"))))
		paid = slices.ContainsFunc(payout.Payments, func(p reward.Payment) bool { return p.Payee == r.rows[0].Name && p.Amount.String() != "0" })
	})
	if !paid {
		t.Error("the epoch of the split is not paid")
	}
	t.Skip("a dead provider is paid")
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
