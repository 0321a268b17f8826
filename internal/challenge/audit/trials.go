package audit

import (
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// trialReads is how often in an epoch the whole mesh reads a copy that is on trial, room allowing.
const trialReads = 3

// checkTrials has the auditor read some of a verdict's copies on trial, as if they had been
// reported damaged. No provider can foresee which, or where.
func (d *Desk) checkTrials(trials []verdict.PlacementRow) {
	if d.now == nil || d.rand == nil {
		return
	}
	taken, left := map[mesh.ProviderID]int{}, exam.MaxReports/4
	for _, i := range d.rand.Perm(len(trials)) {
		t := trials[i].Target
		if left == 0 || d.rand.IntN(len(d.now.Charter.Roster)) >= trialReads || taken[t.Provider] >= d.now.plan.RunsOf(t.Provider)*d.Genesis.Schedule.Slots {
			continue
		}
		taken[t.Provider]++
		left--
		_ = d.Tips.Damaged(docket.ClaimOn(batch.Lost, t.Around(d.rand.Uint64N(t.Size), 1))) // if there is no room, other auditors read it
	}
}
