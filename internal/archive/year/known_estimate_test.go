package year

import (
	"math"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/health"
)

// This is TestTheExpectedLossesAreThoseCountedWhereLossesAreCommon under the rule that ships.
//
// Known issue (harm): The simulated year's estimate of lost items is confirmed by a count only without the quick repair of last copies. With that rule, which ships, the manual's figures for losses may be wrong.
func TestKnownBugTheExpectedLossesAreNotConfirmedWithUrgentRepairs(t *testing.T) {
	t.Parallel()
	s := Scenario{Items: 8000, Providers: 600, Policy: health.Policy{Copies: 2, Patience: 48}, Volunteers: Volunteers{Leaving: 0.3, Outages: 2}, NoBulletins: true}
	out := run(t, s)
	if expected := out.Lost * float64(s.Items); out.Counted < 200 || math.Abs(expected/float64(out.Counted)-1) > 0.2 {
		t.Skipf("%.0f losses were expected, and %d counted", expected, out.Counted)
	}
	t.Fatal("the bug is gone")
}
