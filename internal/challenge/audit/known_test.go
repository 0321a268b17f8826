package audit

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// These tests are expected to fail, and are skipped when they do. See journal/bugs/scoring/two-worlds.md.

func expectKnownBug(t *testing.T, shows bool, what string) {
	t.Helper()
	if !shows {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug:", what)
}

// The time to answer is 5 s, and a slot 6 s. See journal/bugs/auditors/one-late-round.md.
//
// Limit (delay): With epochs of a minute and no auditor to spare, one late round of pings leaves that epoch's
// passes unverified.
// To avoid it: Use longer epochs.
func TestLimitOneLateRoundUnverifiesAMinuteWhenNoAuditorIsSpare(t *testing.T) {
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
	expectKnownBug(t, unverified > 0, "perfect providers pass unverified")
}
