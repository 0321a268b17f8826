package judge

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/hashsort"
)

// decider builds the next state.
type decider struct {
	docket.Input
	evidence            *docket.Evidence
	providers           []docket.ProviderFindings
	next                *docket.State
	restored, withdrawn map[*verdict.PlacementRow]bool // rows of Prev
	rows                []verdict.PlacementRow         // new findings, oldest claim first, and then earlier losses
}

// keepJobCases carries over the holds, and the wrong jobs that still matter.
func (d *decider) keepJobCases() error {
	for _, row := range d.Prev.WrongJobs {
		// Outliving the claims that could name it keeps one result from counting twice.
		claimable := max(row.Caught, batch.LastEpoch(d.Charter, &row.Record))
		stalled := d.Charter.Rules().AgesJobsByVerdicts && d.next.ClaimsFrom() <= claimable+docket.Lifetime+1
		if stalled || d.Plan.Epoch < max(row.OutUntil, claimable+2*docket.Lifetime) {
			d.next.WrongJobs = append(d.next.WrongJobs, row)
		}
	}
	d.next.Holds = slices.Clone(d.Prev.Holds)
	return nil
}

// decideClaims applies the withdrawals, the votes on every open claim, and then the admissions.
func (d *decider) decideClaims() error {
	admissions := d.takeWithdrawals(d.evidence.Admissions)
	ballots, unrefuted, f := d.evidence.Ballots, 0, d.Charter.Roster.Faulty()
	for _, b := range ballots {
		for i := range docket.Members(b.Open) {
			if int(b.Refuters[i]) <= f {
				unrefuted++
			}
		}
	}
	d.rows = make([]verdict.PlacementRow, 0, unrefuted+len(d.Prev.Placements))
	for _, b := range ballots {
		if err := d.decideFiling(b); err != nil {
			return err
		}
	}
	return d.admit(admissions)
}

// decideJobs draws new holds, and ends those that need no re-run.
func (d *decider) decideJobs() error {
	d.next.WrongJobs = firstOfEach(d.next.WrongJobs)
	d.drawHolds()
	if err := d.settleHolds(d.missingParts()); err != nil {
		return err
	}
	d.listUndrawn(d.evidence)
	return nil
}

// decideCopies merges the epoch's findings about copies with the earlier losses and trials.
func (d *decider) decideCopies() error {
	earlier := len(d.rows)
	if err := d.keepLosses(); err != nil {
		return err
	}
	d.next.Placements = bestOfEach(d.rows, earlier)
	if err := d.dropUnowed(); err != nil {
		return err
	}
	return d.keepTrials()
}

// firstOfEach sorts rows, and of equal ones keeps the first.
func firstOfEach(rows []verdict.WrongJobRow) []verdict.WrongJobRow {
	slices.SortStableFunc(rows, func(a, b verdict.WrongJobRow) int { return bytes.Compare(a.Key(), b.Key()) })
	return slices.CompactFunc(rows, func(a, b verdict.WrongJobRow) bool { return bytes.Equal(a.Key(), b.Key()) })
}

// bestOfEach sorts rows, and keeps one for each copy: an earlier loss, which are
// those from that index on; or else its first new loss; or else its first suspicion.
//
// An unavailable copy becomes lost if one of the epoch's own rows has it as lost.
// It keeps its confirmers, so no withdrawal lets it pass.
func bestOfEach(rows []verdict.PlacementRow, earlier int) []verdict.PlacementRow {
	type key struct {
		prefix      uint64 // of the item's ID, which nearly always decides
		rank, index int32
	}
	unsorted := func(yield func(key) bool) {
		for i := range rows {
			k := key{binary.BigEndian.Uint64(rows[i].Item[:]), 2, int32(i)}
			if i >= earlier {
				k.rank = 0
			} else if rows[i].Fails() {
				k.rank = 1
			}
			if !yield(k) {
				return
			}
		}
	}
	compare := func(a, b key) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return docket.ComparePlacements(&rows[a.index].Target, &rows[b.index].Target)
	}
	keys := hashsort.Sorted(unsorted, len(rows), func(k key) uint64 { return k.prefix }, func(a, b key) int {
		if order := compare(a, b); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.index, b.index))
	})
	best := make([]verdict.PlacementRow, 0, len(keys))
	for i, k := range keys {
		row := &rows[k.index]
		if i == 0 || compare(keys[i-1], k) != 0 {
			best = append(best, *row)
		}
		if kept := &best[len(best)-1]; kept.Unavailable && row.Lost && int(k.index) < earlier {
			kept.Lost, kept.Unavailable = true, false
		}
	}
	return best
}

// decideFiling applies the claims that stand, and carries over those that are
// neither refuted nor too old.
//
// A claim stands if more than f confirm it and fewer refute it. The second
// condition costs a true claim nothing, as only liars refute that. It stops f
// slanderers from failing an intact copy with one unlucky honest recheck, as long
// as every auditor rechecks. Only some recheck a copy, so those votes must be decisive.
func (d *decider) decideFiling(b *docket.Ballot) error {
	f, carried, standing := d.Charter.Roster.Faulty(), b.Filing, uint32(0)
	losses := uint32(0) // the claims that need the catalog
	carried.Open = 0
	for i := range docket.Members(b.Open) {
		c, yes, no := &b.Claims[i], int(b.Confirmers[i]), int(b.Refuters[i])
		stands := yes >= d.needed(c) && yes > no
		if !c.Kind.OfJob() {
			stands = stands && docket.Stands(c.Kind, yes, no, len(d.Charter.Roster))
		}
		if stands {
			standing |= 1 << i
		} else if no > f {
			continue
		} else if d.Plan.Epoch+1 >= b.Epoch+lifetime(c) {
			d.expire(c)
			continue
		}
		if c.Kind != batch.Lost && d.apply(c, uint32(yes), stands) {
			carried.Open |= 1 << i
		} else if c.Kind == batch.Lost && (stands || d.Prev.Loss(c.Provider, c.Item) == nil) {
			losses |= 1 << i
		}
	}
	err := d.Locator.Locate(d.Plan, &b.Filing, losses, func(i int, t batch.Target) {
		row := verdict.PlacementRow{Target: t, Lost: standing>>i&1 != 0, Since: b.Epoch, Confirmers: uint32(b.Confirmers[i])}
		if row.Fails() {
			row.Since = d.Plan.Epoch
			if docket.Unavailable(int(b.Confirmers[i]), int(b.Silent[i]), len(d.Charter.Roster)) {
				row.Lost, row.Unavailable = false, true
			}
		}
		d.rows = append(d.rows, row)
		carried.Open |= 1 << i
	})
	if carried.Open &^= standing; carried.Open != 0 {
		d.next.Filings = append(d.next.Filings, carried)
	}
	return err
}

// expire notes a claim that ran out of time.
func (d *decider) expire(c *batch.Claim) {
	if c.Kind == batch.Lost && int(c.Provider) < len(d.providers) && d.Prev.Loss(c.Provider, c.Item) == nil {
		d.providers[c.Provider].Expired = true
	}
}

func lifetime(c *batch.Claim) mesh.Epoch {
	if !c.Kind.OfJob() {
		return docket.CopyLifetime
	}
	return docket.Lifetime
}

// takeWithdrawals applies those among the carried admissions, and returns the others.
// It leaves out any that a retired key signed: in a quiet archive, a batch can name that key's version for good.
func (d *decider) takeWithdrawals(carried []docket.Carried) (admissions []batch.Admission) {
	for _, a := range carried {
		switch {
		case !sameKey(a.Under, d.InForce, a.Provider):
		case a.Catalog == batch.Withdrawal:
			d.withdraw(&a.Admission)
		default:
			admissions = append(admissions, a.Admission)
		}
	}
	return admissions
}

// admit marks the copies that providers have owned up to. That also holds back
// a restoration, since only the provider may know where a copy is damaged.
func (d *decider) admit(admissions []batch.Admission) error {
	for _, a := range admissions {
		claim := func(i int) batch.Claim { return batch.Claim{Provider: a.Provider, Item: a.Items[i], Chunks: 1} }
		if err := d.Locator.Owed(d.Plan, len(a.Items), claim, func(_ int, t batch.Target) {
			d.rows = append(d.rows, verdict.PlacementRow{Target: t, Lost: true, Since: d.Plan.Epoch})
		}); err != nil {
			return err
		}
	}
	return nil
}

// sameKey reports whether a provider of an older version has the same key in a newer one.
func sameKey(older, newer challenge.Catalog, p mesh.ProviderID) bool {
	return older.Providers()[p].Key == newer.Providers()[p].Key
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

// apply records a claim about a job or a restoration that stands or stays
// open. It reports false for one that could change nothing.
func (d *decider) apply(c *batch.Claim, confirmers uint32, stands bool) (relevant bool) {
	if c.Kind.OfHold() {
		return d.applyHold(c, stands)
	}
	if epoch := d.Plan.Epoch; c.Kind == batch.WrongJob {
		if stands {
			d.next.WrongJobs = append(d.next.WrongJobs,
				verdict.WrongJobRow{Record: *c.Job, Caught: epoch, OutUntil: epoch + mesh.Epoch(d.Charter.Params.CheatEpochs), Confirmers: confirmers})
		}
		return int(c.Provider) < d.Plan.Providers()
	}
	return d.restore(c, stands)
}
