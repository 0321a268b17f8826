package epoch

import (
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// A Draft reads an epoch's batches as they arrive, so that little is left to do at
// cutoff, whichever input set wins. What it works out depends on one author at a
// time, and Compute redoes that only for authors of whom the set lacks a batch that
// the draft has read. So a draft changes the time taken, and never the verdict.
//
// It holds a testimony for each auditor, a byte for each vote, and 80 or more for each copy that is claimed lost or listed. It is safe
// for concurrent use: Hear and Compute take turns.
type Draft struct {
	prev  *verdict.Table
	plan  *challenge.Plan // under the epoch's terms, which is nearly always the usual one
	state *docket.State   // of prev

	catalogs      Catalogs
	adoptedBefore *catalog.Version // by prev
	// The adoption that it expects, and the one that it expected before, which a set without the newest change needs.
	expected, displaced atomic.Pointer[Adoption]

	mu      sync.Mutex
	counts  *tally.Draft
	ballots *docket.BallotBox
	locator *docket.Locator
	heard   int                           // batches
	stating []*batch.Batch                // those of them that carry statements
	early   [][mesh.MaxSlots]*batch.Batch // by seat: batches that came before those of earlier slots

	computed weak.Pointer[verdict.Table] // the last result, for as long as somebody else holds it
}

// NewDraft returns an empty draft of the verdict after prev, whose epoch has the given terms.
func NewDraft(g *mesh.Genesis, prev *verdict.Table, terms *catalog.Version, catalogs Catalogs) (d *Draft, err error) {
	d = &Draft{prev: prev, catalogs: catalogs, early: make([][mesh.MaxSlots]*batch.Batch, len(terms.Charter().Roster))}
	if d.plan, err = challenge.NewPlan(terms, prev.Epoch+1); err != nil {
		return nil, err
	}
	if d.adoptedBefore, err = VersionAt(catalogs, prev.After.Catalog); err != nil {
		return nil, err
	}
	if d.state, err = docket.LoadShared(prev); err != nil {
		return nil, err
	}
	d.counts = tally.NewDraft(setupOf(g, prev, terms.Charter(), d.plan))
	d.ballots = docket.NewBallotBox(d.state, d.counts.Seats, d.counts.Slots)
	d.locator = docket.NewLocator(d.state, func(newer, older mesh.CatalogRef) bool { return descends(catalogs, newer, older) })
	return d, nil
}

// descends reports whether the changes' headers lead from one version back to another. Either may have lost to a rival.
func descends(catalogs Catalogs, newer, older mesh.CatalogRef) bool {
	for newer.Seq > older.Seq {
		change, err := catalogs.Header(newer.Seq)
		if err != nil || change.Ref() != newer {
			return false
		}
		newer = mesh.CatalogRef{Seq: newer.Seq - 1, Root: change.Prev}
	}
	return newer == older
}

// Follows reports whether d is a draft of the verdict after prev. It may be nil.
func (d *Draft) Follows(prev *verdict.Table) bool { return d != nil && d.prev == prev }

// Hear reads a valid batch, which may come in any order or more than once. It
// ignores one of another epoch or plan, and all but the first version of a slot.
func (d *Draft) Hear(b *batch.Batch) {
	seat, seated := d.plan.Catalog.Charter().Roster.Seat(b.Author)
	if !seated || b.Epoch != d.plan.Epoch || d.misfit(reportOf(b)) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	early := &d.early[seat]
	if int(b.Slot) < d.counts.Next(seat) || early[b.Slot] != nil {
		return
	}
	d.ballots.Hear(seat, b)
	d.locate(b)
	early[b.Slot] = b
	for slot := d.counts.Next(seat); slot < len(early) && early[slot] != nil; slot++ {
		d.counts.Add(seat, new(reportOf(early[slot])))
		early[slot] = nil
	}
}

// copiesPerBatch is how many copies a draft looks up under a plan for each batch that it hears. A batch claims a
// quarter as many at most. The rest catches up with the last verdict's copies, and after a change of the catalog.
const copiesPerBatch = 4 * batch.MaxClaims

// locate spreads the look-ups over the epoch. It makes none for a batch of the last
// slot, which arrives during the close, where Compute looks up only the copies that matter.
func (d *Draft) locate(b *batch.Batch) {
	d.locator.Hear(b)
	if d.heard++; b.StatementCount() > 0 {
		d.stating = append(d.stating, b)
	}
	if int(b.Slot) == d.counts.Slots-1 {
		return
	}
	if d.heard%(2*d.counts.Seats) == 0 { // Counting statements reads all of them again.
		d.locateStated()
	}
	d.locator.Advance(d.plan, copiesPerBatch)
	if a := d.expected.Load(); a != nil && a.Newest != d.plan {
		d.locator.Advance(a.Newest, copiesPerBatch)
		if !d.stands(a) { // A rival has taken its place, perhaps during the look-ups.
			d.locator.Forget(a.Newest)
			d.forgetOusted()
		}
	}
}

// locateStated finds the copies of the statements that count so far. An error is left for Compute to meet again.
func (d *Draft) locateStated() {
	parts, budget := docket.CountStatements(d.plan.Catalog.Charter().Roster, d.stating), verdict.MaxAbsences
	slices.SortFunc(parts, func(a, b batch.StatementPart) int { return a.Copies.Len() - b.Copies.Len() }) // A full verdict leaves out the longest.
	for _, part := range parts {
		if budget -= part.Copies.Len(); budget < 0 {
			return
		}
		for _, version := range [...]challenge.Catalog{d.adoptedBefore, d.plan.Catalog} {
			if version.Ref().Seq == part.Catalog {
				_ = d.locator.Stated(version, part, func(batch.Target) {})
				break
			}
		}
	}
}

// misfit reports whether r does not follow the draft's plan. Reading such a report takes
// a bit for each run that it claims, which liars could make megabytes for each author.
func (d *Draft) misfit(r tally.Report) bool {
	return r.Catalog != d.plan.Catalog.Ref().Seq || r.Results.Runs != d.plan.Runs()
}
