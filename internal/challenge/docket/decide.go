package docket

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// decider builds the next state.
type decider struct {
	Input
	providers []ProviderFindings
	next      *State
	restored  map[*verdict.PlacementRow]bool // rows of Prev
	lost      []verdict.PlacementRow         // newly, oldest claim first
	suspect   []verdict.PlacementRow
}

func (d *decider) decide(authors [][]*batch.Batch) error {
	d.restored = map[*verdict.PlacementRow]bool{}
	for _, row := range d.Prev.WrongJobs {
		// Outliving the claims that could name it keeps one result from counting twice.
		if d.Plan.Epoch < max(row.OutUntil, row.Record.Due+2*Lifetime) {
			d.next.WrongJobs = append(d.next.WrongJobs, row)
		}
	}
	for _, b := range hold(d.Input, authors) {
		if err := d.decideFiling(b); err != nil {
			return err
		}
	}
	if err := d.admit(authors); err != nil {
		return err
	}
	d.next.WrongJobs = firstOfEach(d.next.WrongJobs, func(a, b *verdict.WrongJobRow) int { return bytes.Compare(a.Key(), b.Key()) })
	kept, err := d.stillLost()
	d.next.Placements = firstOfEach(slices.Concat(kept, d.lost, d.suspect), func(a, b *verdict.PlacementRow) int {
		return comparePlacements(&a.Target, &b.Target)
	})
	return err
}

// firstOfEach sorts rows, and of equal ones keeps the first.
func firstOfEach[T any](rows []T, compare func(a, b *T) int) []T {
	order := make([]int, len(rows))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return cmp.Or(compare(&rows[i], &rows[j]), i-j) })
	var sorted []T
	for n, i := range order {
		if n == 0 || compare(&rows[order[n-1]], &rows[i]) != 0 {
			sorted = append(sorted, rows[i])
		}
	}
	return sorted
}

// decideFiling applies the claims that stand, and carries over those that are
// neither refuted nor too old.
//
// A claim stands if more than f confirm it and fewer refute it. The second
// condition costs a true claim nothing, as only liars refute that. It stops f
// slanderers from failing an intact copy with one unlucky honest recheck, as long
// as every auditor rechecks. With V2 only some may, so the votes must be decisive.
func (d *decider) decideFiling(b *ballot) error {
	f, carried := d.Charter.Roster.Faulty(), b.Filing
	carried.Open = 0
	confirmers, refuters := &b.confirmers, &b.refuters
	for i := range Members(b.Open) {
		stands := confirmers[i] >= d.needed(&b.Claims[i]) && confirmers[i] > refuters[i]
		if b.Claims[i].Kind != batch.WrongJob && batch.VersionUnder(d.Charter) >= batch.V2 {
			stands = stands && Decisive(confirmers[i], refuters[i], len(d.Charter.Roster))
		}
		if !stands && (refuters[i] > f || d.Plan.Epoch+1 >= b.Epoch+d.lifetime(&b.Claims[i])) {
			continue
		}
		relevant, err := d.apply(&b.Claims[i], b.Epoch, uint32(confirmers[i]), stands)
		if err != nil {
			return err
		}
		if relevant && !stands {
			carried.Open |= 1 << i
		}
	}
	if carried.Open != 0 {
		d.next.Filings = append(d.next.Filings, carried)
	}
	return nil
}

// marginShare is the part of f by which decisive votes exceed f.
const marginShare = 5

// Decisive reports whether these votes on a claim settle it against the others.
// They are more than liars could cast with the help of a few unlucky rechecks, and
// so also more than liars could outvote.
func Decisive(these, others, auditors int) bool {
	f := mesh.Faulty(auditors)
	return these > others && these > f+(f+marginShare-1)/marginShare
}

func (d *decider) lifetime(c *batch.Claim) mesh.Epoch {
	if c.Kind != batch.WrongJob && batch.VersionUnder(d.Charter) >= batch.V2 {
		return copyLifetime
	}
	return Lifetime
}

// admit marks the copies that providers have owned up to. That also holds back
// a restoration, since only the provider may know where a copy is damaged.
func (d *decider) admit(authors [][]*batch.Batch) error {
	for _, batches := range authors {
		account := NewAccount(len(authors))
		for _, b := range batches {
			for a := range account.Admitted(d.Mesh, d.Drawn[b.Catalog], b, d.Vouchers) {
				for _, item := range a.Items {
					target, owed, err := Locate(d.Plan, &batch.Claim{Provider: a.Provider, Item: item, Chunks: 1})
					if err != nil {
						return err
					} else if owed {
						d.lost = append(d.lost, verdict.PlacementRow{Target: target, Lost: true, Since: d.Plan.Epoch})
					}
				}
			}
		}
	}
	return nil
}

// needed returns how many auditors must confirm c. Those that a provider shuts
// out get bad data whatever they ask, which says nothing of any one copy. So if
// they are more than f, it takes a quorum to show a loss.
func (d *decider) needed(c *batch.Claim) int {
	if c.Kind == batch.Lost && int(c.Provider) < len(d.providers) && d.providers[c.Provider].ShutOut {
		return d.Charter.Roster.Quorum()
	}
	return d.Charter.Roster.Faulty() + 1
}

// apply records a claim that stands or stays open. It reports false for one
// that could change nothing.
func (d *decider) apply(c *batch.Claim, made mesh.Epoch, confirmers uint32, stands bool) (relevant bool, err error) {
	epoch := d.Plan.Epoch
	if c.Kind == batch.WrongJob {
		if stands {
			d.next.WrongJobs = append(d.next.WrongJobs,
				verdict.WrongJobRow{Record: *c.Job, Caught: epoch, OutUntil: epoch + mesh.Epoch(d.Charter.Params.CheatEpochs), Confirmers: confirmers})
		}
		return int(c.Provider) < d.Plan.Providers(), nil
	}
	loss := d.Prev.Loss(c.Provider, c.Item)
	if c.Kind == batch.Restored {
		relevant = loss != nil && *c == ClaimOn(batch.Restored, loss.Target)
		if relevant && stands {
			d.restored[loss] = true
		}
		return relevant, nil
	}
	if loss != nil && !stands {
		return false, nil
	}
	target, owed, err := Locate(d.Plan, c)
	switch {
	case owed && stands:
		d.lost = append(d.lost, verdict.PlacementRow{Target: target, Lost: true, Since: epoch, Confirmers: confirmers})
	case owed:
		d.suspect = append(d.suspect, verdict.PlacementRow{Target: target, Lost: false, Since: made, Confirmers: confirmers})
	}
	return owed, err
}

// stillLost returns the earlier losses that are neither restored nor released.
func (d *decider) stillLost() (kept []verdict.PlacementRow, err error) {
	for i := range d.Prev.Placements {
		row := &d.Prev.Placements[i]
		owed := row.Lost && !d.restored[row] && d.Plan.RunsOf(row.Provider) > 0
		if owed && d.Plan.Catalog.ReleasedSince(row.Provider, d.Prev.Catalog) {
			claim := ClaimOn(batch.Lost, row.Target)
			if _, owed, err = Locate(d.Plan, &claim); err != nil {
				return nil, err
			}
		}
		if owed {
			kept = append(kept, *row)
		}
	}
	return kept, nil
}
