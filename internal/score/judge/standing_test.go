package judge

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
)

func TestReportsOfAShutOutNeedAsManyAccusers(t *testing.T) {
	for accusers, want := range map[int]verdict.Standing{0: verdict.Passing, 2: verdict.Passing, 3: verdict.FailedShutOut} {
		row := verdict.ProviderRow{Runs: 1, PlannedRuns: 7, Reporters: 7, Accusers: uint32(accusers), HarshChallenges: 100}
		if judge(&row, epoch.Finding{ShutOut: true}, 7, 7); row.Standing != want {
			t.Errorf("with %d accusers it is %v", accusers, row.Standing)
		}
	}
}
