package judge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A verdict is a whole epoch late, so liars know the seeds of its draw before its input set is agreed.
// They try every set of their batches, and leave out each wrong record that is drawn, if all its three auditors lie.
func TestLiarsThatKnowTheSeedsOfALateVerdictDoNotMakeWrongResultsPay(t *testing.T) {
	const jobs, runs = 10, 1000
	for _, wrong := range []int{1, 5, 9} {
		paid, r := 0, rand.New(rand.NewPCG(1, 1))
		for run := range runs {
			seeds, ids := epochOf(run, 0, jobs)
			theirs, best := map[mesh.Hash]bool{}, 0
			for _, id := range ids {
				theirs[id] = slices.Max(r.Perm(drawSeats)[:3]) < drawLiars
			}
			for sent := range 1 << drawLiars {
				shown := slices.Clone(seeds[drawLiars:])
				for liar := range drawLiars {
					if sent>>liar&1 != 0 {
						shown = append(shown, seeds[liar])
					}
				}
				left, first := slices.Clone(ids), slices.Min(draw(shown, 0, ids))
				for int(left[first][0]) < wrong && theirs[left[first]] {
					left = slices.Delete(left, first, first+1)
					first = slices.Min(draw(shown, 0, left))
				}
				if int(left[first][0]) >= wrong {
					best = max(best, len(left))
				}
			}
			paid += best
		}
		if t.Logf("with %d of %d results wrong, %d jobs are paid in %d runs", wrong, jobs, paid, runs); paid > runs*(jobs-wrong) {
			t.Fail()
		}
	}
}
