package judge

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The liars go by their own seeds alone. If two of those are low, they tell the cheat which
// jobs they draw, and it does only those right. See journal/bugs/jobs/liar-steers-job-draw.md.
//
// Known issue (harm): If a third of the auditors lie, both draws of held jobs are theirs in about one verdict of
// nine. They know their seeds beforehand, and can tell a cheat which results it must get right to be paid for all.
func TestKnownBugLiarsCanTellACheatWhichHeldJobsWillBeDrawn(t *testing.T) {
	const jobs, verdicts = 100, 2000
	var told, right int
	for epoch := range verdicts {
		seeds, ids := epochOf(0, epoch, jobs)
		own := DrawingSeeds(slices.Clone(seeds[:drawLiars]), drawSeats)
		if scaled(own[1], drawSeats) > 1 {
			continue
		}
		if told++; slices.Equal(draw(own, 0, ids), draw(seeds, 0, ids)) {
			right++
		}
	}
	// A guess at two jobs of 100 is right once in 5,000 times.
	knownbug.Expect(t, 10*right > told, "in %d verdicts they foretell the draw %d times, and %d times rightly", verdicts, told, right)
}
