package v1to4

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Votes restore a few copies in an epoch, and a provider can admit thousands. So under the
// revised rules it may also withdraw its word. That clears only a loss which rests on nothing
// else, and it must not pay to lie: the copy is then on trial, drawn and read but not paid for.

// trialEpochs is how many epochs a provider must pass, with none of its copies on trial
// lost again, before those are paid for.
const trialEpochs = 2

// withdraw takes the copies of a withdrawal off the earlier losses, and puts them on trial.
func (d *decider) withdraw(a *batch.Admission) {
	for _, item := range a.Items {
		if loss := d.Prev.Loss(a.Provider, item); loss != nil && loss.Confirmers == 0 && !d.restored[loss] {
			d.restored[loss] = true
			d.next.Trials = append(d.next.Trials, verdict.PlacementRow{Target: loss.Target, Lost: true, Since: d.Plan.Epoch})
		}
	}
}

// settleTrials adds the earlier trials that go on, once the epoch's losses are known.
func (d *decider) settleTrials() error {
	trials := slices.Concat(d.next.Trials, d.Prev.Trials)
	claims, relapsed := make([]batch.Claim, len(trials)), map[mesh.ProviderID]bool{}
	for i, row := range trials {
		if claims[i] = docket.ClaimOn(batch.Lost, row.Target); d.next.Loss(row.Provider, row.Item) != nil {
			relapsed[row.Provider] = true
		}
	}
	d.next.Trials = nil
	err := docket.LocateAll(d.Plan, claims, func(i int, _ batch.Target) {
		row := trials[i]
		switch {
		case relapsed[row.Provider]:
			row.Since = d.Plan.Epoch
		case row.Since+1 < d.Plan.Epoch && !d.Passed(row.Provider):
			row.Since++ // the last epoch does not count
		}
		if d.Plan.Epoch <= row.Since+trialEpochs && d.next.Loss(row.Provider, row.Item) == nil {
			d.next.Trials = append(d.next.Trials, row)
		}
	})
	slices.SortFunc(d.next.Trials, func(a, b verdict.PlacementRow) int { return docket.ComparePlacements(&a.Target, &b.Target) })
	return err
}
