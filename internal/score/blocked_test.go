package score

import (
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// blockMost makes most auditors meet silence in most runs, from some slot on.
func blockMost(r *rand.Rand, all []said) {
	from, share := r.IntN(slots), 0.4+r.Float64()
	for _, s := range all[r.IntN(mesh.Faulty(len(all))+2):] {
		for _, results := range s[from:] {
			for run := range results {
				if r.Float64() < share {
					results[run] = batch.Result{End: mesh.NoAnswer}
				}
			}
		}
	}
}

// slowBlocked tells whether an auditor is no accuser of a provider because it may be behind a firewall.
func slowBlocked(layout Layout, all []said, rows []verdict.ProviderRow) func(seat, p int) bool {
	var vouched []int
	runs, reached := 0, false
	for p, row := range rows {
		clean, steady := 0, false
		for _, s := range all {
			if tally, _ := slowTally(s, layout[p], layout[p+1]-layout[p]); tally.Failures == 0 {
				_, broke := slowSilentAtOnce(layout, s)
				clean, steady = clean+int(min(tally.Challenges, 1)), steady || !broke
			}
		}
		reached = reached || clean > mesh.Faulty(len(all))
		if row.Standing.Failed() && clean > 0 && steady {
			vouched, runs = append(vouched, p), runs+layout[p+1]-layout[p]
		}
	}
	return func(seat, p int) bool {
		silent, _ := slowSilentAtOnce(layout, all[seat])
		return !reached && len(vouched) >= 2 && slices.Contains(vouched, p) && float64(silent) > 0.75*float64(runs)
	}
}

// slowSilentAtOnce returns the most runs that two reports in a row ended in silence, and whether the auditor had a break.
func slowSilentAtOnce(layout Layout, s said) (most int, broke bool) {
	ended, asked := make([]bool, layout.Total()), map[int]bool{}
	last, mostUnasked := 0, 0
	for _, results := range s {
		if results == nil {
			broke = true
			continue
		}
		silent, unasked := 0, 0
		for run := range ended {
			switch {
			case ended[run]:
			case run >= len(results) || results[run].Challenges() == 0:
				unasked++
			default:
				asked[run], ended[run] = true, results[run].End.Failed()
				if results[run] == (batch.Result{End: mesh.NoAnswer}) {
					silent++
				}
			}
		}
		most, last, mostUnasked = max(most, last+silent), silent, max(mostUnasked, unasked)
	}
	never := len(ended) - len(asked)
	return most, broke || 10*(mostUnasked-never) > len(ended) || 2*never > len(ended)
}
