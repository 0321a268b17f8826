package v5

import (
	"fmt"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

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
				for _, at := range DrawJobs(mesh.Sum("test", fmt.Append(nil, run, epoch)), 7, uint32(epoch*jobs), jobs) {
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
