package score

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// TestTheWorkedExamplesOfStandingHold grades the examples of docs/concepts/scoring.md.
func TestTheWorkedExamplesOfStandingHold(t *testing.T) {
	// A group of auditors passes the provider in so many slots, and meets silence in the next, if there is one.
	type group struct{ auditors, passes int }
	for _, c := range []struct {
		name                 string
		groups               []group // the rest of 300 are down
		failures, challenges uint64  // of the auditors that rule 1 believes
		standing             verdict.Standing
		disputed             bool
	}{
		{"slandered", []group{{99, 0}, {201, 10}}, 99, 1119, verdict.Passing, false},
		{"drops reads", []group{{200, 4}, {100, 10}}, 200, 1010, verdict.FailedRate, false},
		{"three minutes off", []group{{150, 9}, {150, 10}}, 150, 2010, verdict.FailedRuns, false},
		{"slandered while others are down", []group{{99, 0}, {102, 10}}, 99, 129, verdict.FailedRate, true},
	} {
		var all []said
		for _, g := range c.groups {
			var s said
			for slot := range s {
				s[slot] = []batch.Result{{}, batch.Passed} // the second provider is sound
				if slot < g.passes {
					s[slot][0] = batch.Passed
				} else if slot == g.passes {
					s[slot][0].End = mesh.NoAnswer
				}
			}
			for range g.auditors {
				all = append(all, s)
			}
		}
		row := grade(freshRows(300, 2), Layout{0, 1, 2}, append(all, make([]said, 300-len(all))...)).Providers[0]
		if row.HarshFailures != c.failures || row.HarshChallenges != c.challenges || row.Standing != c.standing || row.Disputed != c.disputed {
			t.Errorf("%s: the row is %+v", c.name, row)
		}
	}
}
