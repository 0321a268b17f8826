package judge

import (
	"fmt"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const drawSeats, drawLiars = 16, 5

// epochOf returns every auditor's seed and the IDs of some jobs. The liars' seeds come first.
func epochOf(run, epoch, jobs int) (seeds []challenge.Seed, ids []mesh.Hash) {
	for i := range drawSeats {
		seeds = append(seeds, mesh.Sum("test", fmt.Append(nil, run, epoch, i)))
	}
	for i := range jobs {
		ids = append(ids, mesh.Hash{byte(i)})
	}
	return seeds, ids
}

func draw(seeds []challenge.Seed, earlier int, ids []mesh.Hash) []int {
	return DrawJobs(DrawingSeeds(slices.Clone(seeds), drawSeats), 7, uint32(earlier), ids)
}

// A cheat's held pay is freed only if no draw hits a wrong result.
func TestWrongResultsLowerTheHeldPayThatACheatCanExpect(t *testing.T) {
	const epochs, jobs, runs = 20, 10, 2000
	for name, isWrong := range map[string]func(n int) bool{
		"every tenth": func(n int) bool { return n%10 == 3 },
		"the first":   func(n int) bool { return n < epochs*jobs/10 },
		"the last":    func(n int) bool { return n >= epochs*jobs*9/10 },
	} {
		freed, holds := 0, 0
		for run := range runs {
			var drawn []int
			for epoch := range epochs {
				seeds, ids := epochOf(run, epoch, jobs)
				for _, at := range draw(seeds, epoch*jobs, ids) {
					drawn = append(drawn, epoch*jobs+at)
				}
			}
			holds += len(drawn)
			if !slices.ContainsFunc(drawn, isWrong) {
				freed++
			}
		}
		if freed > runs*85/100 || holds > 8*runs {
			t.Errorf("%s: with 90%% of results right, pay is freed in %d of %d runs, after %d holds", name, freed, runs, holds)
		}
	}
}

func TestLiarsThatKeepBatchesBackDoNotMakeWrongResultsPay(t *testing.T) {
	const jobs, runs = 10, 1000
	for _, wrong := range []int{1, 5, 9} {
		freed := 0
		for run := range runs {
			seeds, ids := epochOf(run, 0, jobs)
			for sent := range 1 << drawLiars { // they try every set of their batches
				shown := slices.Clone(seeds[drawLiars:])
				for liar := range drawLiars {
					if sent>>liar&1 != 0 {
						shown = append(shown, seeds[liar])
					}
				}
				if slices.Min(draw(shown, 0, ids)) >= wrong {
					freed++
					break
				}
			}
		}
		if t.Logf("with %d of %d results wrong, pay is freed in %d of %d runs", wrong, jobs, freed, runs); freed*jobs > runs*(jobs-wrong) {
			t.Fail()
		}
	}
}
