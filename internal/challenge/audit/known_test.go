package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/reward"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// These tests are expected to fail, and are skipped when they do. See journal/bug-two-worlds.md.

func expectKnownBug(t *testing.T, shows bool, what string) {
	t.Helper()
	if !shows {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug:", what)
}

// Known issue (harm): A split with over three-fifths of the auditors on one side fails the sound providers on the
// other, undisputed.
func TestKnownBugASplitFailsTheProvidersOnItsSmallSide(t *testing.T) {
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
	expectKnownBug(t, failed, "the sound provider fails, undisputed")
}

// Known issue (harm): A provider that is dead only during a split is paid for that time.
func TestKnownBugAProviderThatIsDeadOnlyDuringASplitIsPaid(t *testing.T) {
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
	expectKnownBug(t, paid, "the epoch in which it was dead is paid")
}

// Known issue (harm): A provider that shuts out under a third of the auditors passes. One that knows their addresses
// can refuse clients.
// To avoid it: Give auditors other addresses to challenge from.
func TestKnownBugAProviderThatShutsOutFAuditorsPasses(t *testing.T) {
	var passes bool
	withRig(t, 4, 5, 5, func(r *rig) {
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			return outcomeIf(seat < 2 && t.Provider == 0, mesh.NoAnswer)
		}
		r.startAll()
		r.verdict()
		passes = r.rows[0].Standing.Passes() && r.rows[0].Share > 0
	})
	expectKnownBug(t, passes, "it passes, and is paid")
}

// The time to answer is 5 s, and a slot 6 s. See journal/bug-one-late-round.md.
//
// Known issue (delay): With epochs of a minute and no auditor to spare, one late round of pings leaves that epoch's
// passes unverified, and their pay held.
// To avoid it: Use longer epochs.
func TestKnownBugOneLateRoundUnverifiesAMinuteWhenNoAuditorIsSpare(t *testing.T) {
	m := rigMeshUnder(t, mesh.DefaultParams().Rules, 8, 10, 3, func(g *mesh.Genesis) {
		g.Schedule, g.Charter.Params.AnswerMillis = mesh.NewSchedule(g.Schedule.Start(1), time.Minute), 5000
		g.Schedule.GraceMillis = 12_000
	})
	var unverified int
	onRig(t, m, func(r *rig) {
		cut := func() bool {
			return r.now().After(r.at(2, 4.5)) && r.now().Before(r.at(2, 4.5).Add(2500*time.Millisecond))
		}
		r.adjust = func(seat int, c *Config) {
			if seat == 0 {
				c.Peers = &rigPeers{cut: cut}
			}
		}
		for seat := range mesh.LinkSize(len(r.runners)) {
			r.start(seat)
		}
		for range 2 {
			r.verdict()
			r.expectFailed()
			for _, row := range r.rows {
				if row.Unverified && r.table.Epoch == 1 {
					r.t.Errorf("provider %d is unverified before any round was late", row.ID)
				} else if row.Unverified {
					unverified++
				}
			}
		}
	})
	expectKnownBug(t, unverified > 0, "perfect providers pass unverified, and their pay is held")
}
