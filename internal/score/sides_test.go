package score

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Provider 0 is with the small side, whose auditors have no link and so report every run as not asked.
func TestPromise6ASplitProvesNoFailureOnASideWithMoreThanFAuditors(t *testing.T) {
	layout := evenly(4, 2)
	unlinked := steady(layout)
	for slot := range unlinked {
		clear(unlinked[slot])
	}
	accusingLater := steady(layout, 0)
	accusingLater[0], accusingLater[1] = unlinked[0], accusingLater[0]
	for _, n := range []int{6, 13, 31, 300} {
		f := mesh.Faulty(n)
		for name, c := range map[string]struct {
			small    []said
			disputed bool
		}{
			"f are apart":                {slices.Repeat([]said{unlinked}, f), false},
			"one more is":                {slices.Repeat([]said{unlinked}, f+1), true},
			"all that a link can spare":  {slices.Repeat([]said{unlinked}, n-mesh.LinkSize(n)), true},
			"f pretend, and one is down": {append(slices.Repeat([]said{unlinked}, f), said{}), false},
			"they find it dead too":      {slices.Repeat([]said{accusingLater}, f+1), false},
		} {
			all, rows := append(c.small, slices.Repeat([]said{steady(layout, 0)}, n-len(c.small))...), established(n, layout)
			for epoch := range 3 {
				if row := grade(rows, layout, all).Providers[0]; !row.Standing.Failed() || row.Disputed != c.disputed {
					t.Errorf("%d auditors, %s: epoch %d has the row %+v", n, name, epoch, row)
				}
			}
		}
	}
}

// slowOnSmallSide reports whether, in some slot, a link's worth of batches are no break, and more than f are
// breaks whose authors met no failure in a provider's planned challenges.
func slowOnSmallSide(layout Layout, all []said, asPlanned []Tally) bool {
	var linked, content [slots]int
	for seat, s := range all {
		ended := make([]bool, layout.Total())
		for slot, results := range s {
			unasked := 0
			for run, result := range append(slices.Clone(results), make([]batch.Result, len(ended))...)[:len(ended)] {
				if !ended[run] && result.Challenges() == 0 {
					unasked++
				}
				ended[run] = ended[run] || result.End.Failed()
			}
			if results != nil && 10*unasked <= len(ended) {
				linked[slot]++
			} else if results != nil && asPlanned[seat].Failures == 0 {
				content[slot]++
			}
			if linked[slot] >= mesh.LinkSize(len(all)) && content[slot] > mesh.Faulty(len(all)) {
				return true
			}
		}
	}
	return false
}

// slowStillLate counts those of some runs that were silent while their auditor was away, and failed no other planned challenge.
func slowStillLate(s said, silent []bool, first, end int) (late int64) {
	for run := first; run < end; run++ {
		failures := 0
		for _, results := range s {
			if run < len(results) && results[run].Passes == 0 && results[run].End.Failed() {
				failures++
			}
		}
		if silent[run] && failures == 1 {
			late++
		}
	}
	return late
}
