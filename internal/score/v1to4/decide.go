package v1to4

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// decider builds the next state.
type decider struct {
	docket.Input
	providers []docket.ProviderFindings
	next      *docket.State
	restored  map[*verdict.PlacementRow]bool // rows of Prev
	rows      []verdict.PlacementRow         // new findings, oldest claim first, and then earlier losses
	// The claims of loss in the filing being decided that need the catalog, and their numbers there.
	located []batch.Claim
	numbers []int
}

func (d *decider) decide(evidence *docket.Evidence) error {
	d.restored = map[*verdict.PlacementRow]bool{}
	for _, row := range d.Prev.WrongJobs {
		// Outliving the claims that could name it keeps one result from counting twice.
		claimable := row.Record.Due
		if d.Charter.Rules().HoldsJobPay {
			claimable = max(row.Caught, batch.LastEpoch(d.Charter, &row.Record))
		}
		if d.Plan.Epoch < max(row.OutUntil, claimable+2*docket.Lifetime) {
			d.next.WrongJobs = append(d.next.WrongJobs, row)
		}
	}
	d.carryHolds()
	ballots, open := evidence.Ballots, 0
	for _, b := range ballots {
		open += bits.OnesCount32(b.Open)
	}
	d.rows = make([]verdict.PlacementRow, 0, open+len(d.Prev.Placements))
	for _, b := range ballots {
		if err := d.decideFiling(b); err != nil {
			return err
		}
	}
	if err := d.admit(evidence.Admissions); err != nil {
		return err
	}
	d.next.WrongJobs = firstOfEach(d.next.WrongJobs)
	if err := d.settleHolds(); err != nil {
		return err
	}
	earlier := len(d.rows)
	err := d.keepLosses()
	provedLost(d.rows, earlier)
	if d.next.Placements = bestOfEach(d.rows, earlier); err != nil || !d.Charter.Rules().TakesWithdrawals {
		return err
	}
	if err := d.dropUnowed(); err != nil {
		return err
	}
	return d.settleTrials()
}

// firstOfEach sorts rows, and of equal ones keeps the first.
func firstOfEach(rows []verdict.WrongJobRow) []verdict.WrongJobRow {
	slices.SortStableFunc(rows, func(a, b verdict.WrongJobRow) int { return bytes.Compare(a.Key(), b.Key()) })
	return slices.CompactFunc(rows, func(a, b verdict.WrongJobRow) bool { return bytes.Equal(a.Key(), b.Key()) })
}

// bestOfEach sorts rows, and keeps one for each copy: an earlier loss, which are
// those from that index on; or else its first new loss; or else its first suspicion.
func bestOfEach(rows []verdict.PlacementRow, earlier int) []verdict.PlacementRow {
	type key struct {
		prefix      uint64 // of the item's ID, which nearly always decides
		rank, index int32
	}
	keys := make([]key, len(rows))
	for i := range rows {
		keys[i] = key{binary.BigEndian.Uint64(rows[i].Item[:]), 2, int32(i)}
		if i >= earlier {
			keys[i].rank = 0
		} else if rows[i].Fails() {
			keys[i].rank = 1
		}
	}
	compare := func(a, b key) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return docket.ComparePlacements(&rows[a.index].Target, &rows[b.index].Target)
	}
	slices.SortFunc(keys, func(a, b key) int {
		if order := compare(a, b); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.index, b.index))
	})
	keys = slices.CompactFunc(keys, func(a, b key) bool { return compare(a, b) == 0 })
	best := make([]verdict.PlacementRow, len(keys))
	for i, k := range keys {
		best[i] = rows[k.index]
	}
	return best
}

// decideFiling applies the claims that stand, and carries over those that are
// neither refuted nor too old.
//
// A claim stands if more than f confirm it and fewer refute it. The second
// condition costs a true claim nothing, as only liars refute that. It stops f
// slanderers from failing an intact copy with one unlucky honest recheck, as long
// as every auditor rechecks. With V2 only some may, so the votes must be decisive.
func (d *decider) decideFiling(b *docket.Ballot) error {
	f, carried, standing := d.Charter.Roster.Faulty(), b.Filing, uint32(0)
	carried.Open, d.located, d.numbers = 0, d.located[:0], d.numbers[:0]
	for i := range docket.Members(b.Open) {
		c, yes, no := &b.Claims[i], int(b.Confirmers[i]), int(b.Refuters[i])
		stands := yes >= d.needed(c) && yes > no
		if !c.Kind.OfJob() && batch.VersionUnder(d.Charter) >= batch.V2 {
			stands = stands && docket.Stands(c.Kind, yes, no, len(d.Charter.Roster))
		}
		if stands {
			standing |= 1 << i
		} else if no > f || d.Plan.Epoch+1 >= b.Epoch+d.lifetime(c) {
			continue
		}
		if c.Kind != batch.Lost && d.apply(c, uint32(yes), stands) {
			carried.Open |= 1 << i
		} else if c.Kind == batch.Lost && (stands || d.Prev.Loss(c.Provider, c.Item) == nil) {
			d.located, d.numbers = append(d.located, *c), append(d.numbers, i)
		}
	}
	err := docket.LocateAll(d.Plan, d.located, func(n int, t batch.Target) {
		i := d.numbers[n]
		row := verdict.PlacementRow{Target: t, Lost: standing>>i&1 != 0, Since: b.Epoch, Confirmers: uint32(b.Confirmers[i])}
		if row.Fails() {
			row.Since = d.Plan.Epoch
			if d.Charter.Rules().MarksUnavailable && docket.Unavailable(int(b.Confirmers[i]), int(b.Silent[i]), len(d.Charter.Roster)) {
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

func (d *decider) lifetime(c *batch.Claim) mesh.Epoch {
	if !c.Kind.OfJob() && batch.VersionUnder(d.Charter) >= batch.V2 {
		return docket.CopyLifetime
	}
	return docket.Lifetime
}

// admit marks the copies that providers have owned up to. That also holds back
// a restoration, since only the provider may know where a copy is damaged.
func (d *decider) admit(admissions []docket.Carried) error {
	for _, a := range admissions {
		if d.Charter.Rules().TakesWithdrawals && !sameKey(a.Under, d.InForce, a.Provider) {
			continue // In a quiet archive, a batch can name a retired key's version for good.
		}
		if d.Charter.Rules().TakesWithdrawals && a.Catalog == batch.Withdrawal {
			d.withdraw(&a.Admission)
			continue
		}
		d.located = d.located[:0]
		for _, item := range a.Items {
			d.located = append(d.located, batch.Claim{Provider: a.Provider, Item: item, Chunks: 1})
		}
		if err := docket.LocateAll(d.Plan, d.located, func(_ int, t batch.Target) {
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
	loss := d.Prev.Loss(c.Provider, c.Item)
	if relevant = loss != nil && *c == docket.ClaimOn(batch.Restored, loss.Target); relevant && stands {
		d.restored[loss] = true
	}
	return relevant
}

// keepLosses adds the earlier losses that are neither restored nor released.
func (d *decider) keepLosses() error {
	var doubtful []*verdict.PlacementRow
	d.located = d.located[:0]
	for i := range d.Prev.Placements {
		switch row := &d.Prev.Placements[i]; {
		case !row.Fails() || d.restored[row] || d.Plan.RunsOf(row.Provider) == 0:
		case d.Plan.Catalog.ReleasedSince(row.Provider, d.Prev.Catalog):
			d.located, doubtful = append(d.located, docket.ClaimOn(batch.Lost, row.Target)), append(doubtful, row)
		default:
			d.rows = append(d.rows, *row)
		}
	}
	return docket.LocateAll(d.Plan, d.located, func(i int, _ batch.Target) { d.rows = append(d.rows, *doubtful[i]) })
}

// provedLost makes a loss of each unavailable copy that the rows before earlier, which are the
// epoch's own, have as lost. It keeps its confirmers, so its provider cannot withdraw it.
func provedLost(rows []verdict.PlacementRow, earlier int) {
	lost := map[batch.Target]bool{}
	for _, row := range rows[:earlier] {
		if row.Lost {
			lost[batch.Target{Provider: row.Provider, Item: row.Item}] = true
		}
	}
	for i := range rows {
		if row := &rows[i]; row.Unavailable && lost[batch.Target{Provider: row.Provider, Item: row.Item}] {
			row.Lost, row.Unavailable = true, false
		}
	}
}
