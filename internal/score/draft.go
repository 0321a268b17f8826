package score

import (
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Draft reads an epoch's batches as they arrive, so that little is left to do at
// cutoff, whichever input set wins. What it works out depends on one author at a
// time, and Compute redoes that only for authors of whom the set lacks a batch that
// the draft has read. So a draft changes the time taken, and never the verdict.
//
// It holds a testimony for each auditor, and a byte for each vote. It is safe
// for concurrent use: Hear and Compute take turns.
type Draft struct {
	prev  *verdict.Table
	plan  *challenge.Plan // under the epoch's terms, which is nearly always the usual one
	state *docket.State   // of prev

	mu sync.Mutex
	recorder
	tags    *docket.Tags
	authors []author // by seat
}

// author is what a draft has from one auditor.
type author struct {
	early [mesh.MaxSlots]*batch.Batch // that came before those of earlier slots
	read  []mesh.Hash                 // the batches in testimony
	testimony
}

// NewDraft returns an empty draft of the verdict after prev. It returns nil under
// rules 1 and 2, whose excuses depend on the whole input set.
func NewDraft(g *mesh.Genesis, prev *verdict.Table, catalogs Catalogs) (*Draft, error) {
	terms, err := versionAt(catalogs, prev.Next.Catalog)
	if err != nil {
		return nil, err
	}
	rules, err := RulesOf(terms.Charter().Params.Rules)
	if err != nil || !rules.Waits {
		return nil, err
	}
	d := &Draft{prev: prev, authors: make([]author, len(terms.Charter().Roster))}
	if d.plan, err = challenge.NewPlan(terms, prev.Epoch+1); err != nil {
		return nil, err
	}
	if d.state, err = docket.Load(prev); err != nil {
		return nil, err
	}
	d.recorder, d.tags = rules.newRecorder(layoutOf(d.plan), g.Schedule.Slots), docket.NewTags(d.state)
	d.away = awayAfter(prev, terms.Charter().Roster)
	for seat := range d.authors {
		d.authors[seat].testimony = d.blank(seat)
	}
	return d, nil
}

// Follows reports whether d is a draft of the verdict after prev. It may be nil.
func (d *Draft) Follows(prev *verdict.Table) bool { return d != nil && d.prev == prev }

// Hear reads a valid batch, which may come in any order or more than once. It
// ignores one of another epoch or plan, and all but the first version of a slot.
func (d *Draft) Hear(b *batch.Batch) {
	seat, seated := d.plan.Catalog.Charter().Roster.Seat(b.Author)
	if !seated || b.Epoch != d.plan.Epoch || !d.fits(b.Catalog, &b.Results) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	a := &d.authors[seat]
	if int(b.Slot) < a.next || a.early[b.Slot] != nil {
		return
	}
	d.tags.Hear(b)
	for a.early[b.Slot] = b; a.next < len(a.early) && a.early[a.next] != nil; {
		b, a.early[a.next] = a.early[a.next], nil
		d.read(a, &Report{Batch: b.ID(), Slot: b.Slot, Catalog: b.Catalog, Results: &b.Results})
	}
}

// fits reports whether results follow the draft's plan. Reading others takes a bit
// for each run that they claim, which liars could make megabytes for each author.
func (d *Draft) fits(catalog uint64, rs *batch.Results) bool {
	return catalog == d.plan.Catalog.Ref().Seq && rs.Runs == d.plan.Runs()
}

func (d *Draft) read(a *author, r *Report) {
	d.add(&a.testimony, r)
	a.read = append(a.read, r.Batch)
}

// testimony returns that of a seat's reports, or nil unless they all fit. The caller
// holds d.mu for as long as it uses the result.
func (d *Draft) testimony(seat int, reports []Report) *testimony {
	if slices.ContainsFunc(reports, func(r Report) bool { return !d.fits(r.Catalog, r.Results) }) {
		return nil
	}
	a := &d.authors[seat]
	if len(a.read) > len(reports) || !slices.EqualFunc(a.read, reports[:len(a.read)], func(id mesh.Hash, r Report) bool { return id == r.Batch }) {
		a.read, a.testimony = nil, d.blank(seat)
	}
	for i := len(a.read); i < len(reports); i++ {
		d.read(a, &reports[i])
	}
	return &a.testimony
}
