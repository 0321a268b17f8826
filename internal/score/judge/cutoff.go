package judge

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// disputeByCutOffReads disputes each failure that the planned challenges of the auditors which were not cut off do not bear out.
//
// Counting accusers is not enough. Nearly every auditor meets some failure at a large provider that drops
// a few reads, so the cut-off auditors' reads would cost it all its pay, and a small one none.
func disputeByCutOffReads(s *tally.Hearing, providers []verdict.ProviderRow, findings []epoch.Finding, cutOff []int) {
	if len(cutOff) == 0 {
		return
	}
	others := s.ScanPlannedOf(func(seat int) bool { return !slices.Contains(cutOff, seat) })
	for p := range providers {
		row := &providers[p]
		if !row.ProvenFailed() || row.Unverified || findings[p].ShutOut {
			continue
		}
		rate, ended := others.Harshest(mesh.ProviderID(p)), int64(0)
		for _, m := range others.Marks() {
			ended += m.Failures()
		}
		row.Disputed = !rate.Fails() && !tooManyEnded(ended, int64(row.Runs)*int64(len(others.Seated())))
	}
}
