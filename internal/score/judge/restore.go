package judge

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// A copy that was proved lost comes back in two steps. Somebody must read it whole, since
// samples miss damage in the middle. And auditors must read from it themselves, since a
// provider's word must not earn pay.
//
//	the copy is                   votes that it is restored   its daemon withdraws the loss
//	lost, by its provider's word  count if it is small        it passes, on trial: not yet paid
//	lost, as auditors confirmed   count if it is small        it becomes unavailable
//	unavailable, or on trial      count                       nothing happens
//
// Votes also count in the epoch of the withdrawal.
// Voters read a small copy whole, and a daemon reads a copy whole before it withdraws. For a
// stock server the archive reads it, releases it and lists it again, which clears any finding.

// restore takes a claim that a copy is restored. It reports false for one that could change nothing.
func (d *decider) restore(c *batch.Claim, stands bool) (relevant bool) {
	row := d.Prev.AwaitingVotes(c.Provider, c.Item)
	if loss := d.Prev.Loss(c.Provider, c.Item); d.withdrawn[loss] {
		row = loss
	}
	relevant = row != nil && *c == docket.ClaimOn(batch.Restored, row.Target)
	if relevant && stands {
		d.restored[row] = true
	}
	return relevant
}

// withdraw notes the earlier losses that a daemon says it has read whole.
func (d *decider) withdraw(a *batch.Admission) {
	for _, item := range a.Items {
		if loss := d.Prev.Loss(a.Provider, item); loss != nil && loss.Lost {
			d.withdrawn[loss] = true
		}
	}
}

// keepLosses adds the earlier losses that are neither restored nor released, and applies the withdrawals.
func (d *decider) keepLosses() error {
	return d.eachKept(d.Prev.Placements, func(earlier *verdict.PlacementRow) {
		row := *earlier
		switch {
		case !d.withdrawn[earlier]:
			d.rows = append(d.rows, row)
		case row.Confirmers == 0:
			row.Since = d.Plan.Epoch
			d.next.Trials = append(d.next.Trials, row)
		default:
			row.Lost, row.Unavailable = false, true // Since stays, so that withdrawing delays no repair.
			d.rows = append(d.rows, row)
		}
	})
}

// keepTrials adds the earlier trials that go on, once the epoch's losses are known.
func (d *decider) keepTrials() error {
	err := d.eachKept(d.Prev.Trials, func(row *verdict.PlacementRow) { d.next.Trials = append(d.next.Trials, *row) })
	d.next.Trials = slices.DeleteFunc(d.next.Trials, func(row verdict.PlacementRow) bool { return d.next.Loss(row.Provider, row.Item) != nil })
	slices.SortFunc(d.next.Trials, func(a, b verdict.PlacementRow) int { return docket.ComparePlacements(&a.Target, &b.Target) })
	return err
}

// eachKept calls keep for the last verdict's rows that fail a copy which is neither restored nor released.
func (d *decider) eachKept(rows []verdict.PlacementRow, keep func(*verdict.PlacementRow)) error {
	var maybeReleased []*verdict.PlacementRow
	for i := range rows {
		switch row := &rows[i]; {
		case !row.Fails() || d.restored[row] || d.Plan.RunsOf(row.Provider) == 0:
		case d.Plan.Catalog.ReleasedSince(row.Provider, d.Prev.Catalog):
			maybeReleased = append(maybeReleased, row)
		default:
			keep(row)
		}
	}
	claim := func(i int) batch.Claim { return docket.ClaimOn(batch.Lost, maybeReleased[i].Target) }
	return d.Locator.Owed(d.Plan, len(maybeReleased), claim, func(i int, _ batch.Target) { keep(maybeReleased[i]) })
}
