package attacks

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// A missing report counts as a pass in proving a failure. See journal/bugs/scoring/missing-auditors-fail-providers.md.
//
// Limit (delay): While a third of the auditors are down, many providers that drop 3 to 5% of reads are disputed,
// and about half of those that drop 10% are only disputed too.
func TestLimitMissingAuditorsLeaveProvidersOnBothSidesOfTheLineDisputed(t *testing.T) {
	const each = 100
	drops, w := []float64{0.03, 0.10}, world{cutOff: faulty}
	for _, drop := range drops {
		w.cohorts = append(w.cohorts, cohort{count: each, behaviour: behaviour{drop: drop}})
	}
	w.cohorts = append(w.cohorts, cohort{count: 4 * each})
	trial := newTrial(w, 1)
	trial.play()
	for i, drop := range drops {
		t.Run(percent(drop), func(t *testing.T) {
			disputed := 0
			for _, row := range trial.rowsOf(i) {
				if row.Disputed {
					disputed++
				}
			}
			knownbug.Expect(t, disputed > each/10, "%d of %d are disputed", disputed, each)
		})
	}
}
