package score

import (
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An epoch is an input set together with the catalog versions it is read under.
type epoch struct {
	header  verdict.Header
	charter *mesh.Charter
	rules   Rules
	batches []*batch.Batch // those that name a readable version, by author and slot
	away    []bool         // by seat, as the last verdict left them
	prev    *verdict.Header

	draft     *Draft // nil unless it is of this epoch
	catalogs  Catalogs
	plans     map[uint64]*challenge.Plan // by version
	terms     *catalog.Version           // in force
	usual     *challenge.Plan            // the one that most auditors followed
	newest    *challenge.Plan            // under the newest version adopted, by this verdict too
	unplanned bool                       // too few reported to show that auditors followed any plan
	damage    error                      // met while looking for released placements
}

// adopted returns the version that this verdict puts in force two epochs on.
// A set adopts only what an honest seal names, which is due. The verdict checks
// that again, since its reader sees no seals.
func (e *epoch) adopted(in Input) (*catalog.Version, error) {
	if in.Set.Adopt.Seq > in.Prev.After.Catalog.Seq {
		if v, err := versionAt(e.catalogs, in.Set.Adopt); err != nil || v.NotBefore() <= in.Set.Epoch+2 {
			return v, err
		}
	}
	return versionAt(e.catalogs, in.Prev.After.Catalog)
}

func openEpoch(in Input) (*epoch, error) {
	if in.Set.Epoch != in.Prev.Epoch+1 {
		return nil, fmt.Errorf("the verdict given as the one before is of epoch %d", in.Prev.Epoch)
	}
	e := &epoch{prev: &in.Prev.Header, catalogs: in.Catalogs, plans: map[uint64]*challenge.Plan{}}
	if in.Draft.Follows(in.Prev) {
		e.draft = in.Draft
	}
	adopted, err := e.adopted(in)
	if err != nil {
		return nil, err
	}
	e.header = in.Prev.Successor(in.Set.Root(), adopted.Ref(), adopted.CharterHash())
	terms, err := versionAt(e.catalogs, e.header.Terms.Catalog)
	if err != nil {
		return nil, err
	}
	e.terms, e.charter = terms, terms.Charter()
	e.away = awayAfter(in.Prev, e.charter.Roster)
	if e.rules, err = RulesOf(e.charter.Params.Rules); err != nil {
		return nil, err
	}
	e.rules = e.rules.Paced(in.Genesis)
	if e.newest, err = e.plan(e.header.After.Catalog); err != nil {
		return nil, err
	}

	// Each author has one vote for the usual plan: the version of its last batch.
	// If liars could pick the plan, they would pick the one with most runs.
	votes := make([]int, len(e.header.Readable))
	var voter *batch.Batch
	for _, b := range slices.Backward(in.Set.Batches) {
		i := slices.IndexFunc(e.header.Readable, func(ref mesh.CatalogRef) bool { return ref.Seq == b.Catalog })
		if i < 0 {
			continue
		}
		if _, err := e.plan(e.header.Readable[i]); err != nil {
			return nil, err
		}
		if voter == nil || voter.Author != b.Author {
			voter = b
			votes[i]++
		}
		e.batches = append(e.batches, b)
	}
	slices.Reverse(e.batches)
	winner := len(votes) - 1
	for i := winner; i >= 0; i-- {
		if votes[i] > votes[winner] {
			winner = i
		}
	}
	if e.unplanned = votes[winner] <= e.charter.Roster.Faulty(); e.rules.Revised && e.unplanned {
		winner = len(votes) - 1 // They may all be liars, so the version in force stands.
	}
	e.usual, err = e.plan(e.header.Readable[winner])
	return e, err
}

// versionAt returns a version of the catalog, which must be the one that the
// verdicts adopted and not merely have its number.
func versionAt(catalogs Catalogs, ref mesh.CatalogRef) (*catalog.Version, error) {
	v, err := catalogs.At(ref.Seq)
	if err == nil && v.Ref() != ref {
		return nil, fmt.Errorf("catalog version %d has the root %s here, but the mesh adopted %s", ref.Seq, v.Ref().Root.Short(), ref.Root.Short())
	}
	return v, err
}

func (e *epoch) plan(ref mesh.CatalogRef) (*challenge.Plan, error) {
	if e.draft != nil && e.draft.plan.Catalog.Ref() == ref {
		e.plans[ref.Seq] = e.draft.plan
	}
	if e.plans[ref.Seq] == nil {
		v, err := versionAt(e.catalogs, ref)
		if err != nil {
			return nil, err
		}
		if e.plans[ref.Seq], err = challenge.NewPlan(v, e.header.Epoch); err != nil {
			return nil, err
		}
	}
	return e.plans[ref.Seq], nil
}

// hearing returns the epoch's results as its rules count them.
func (e *epoch) hearing(slots int) (*Hearing, error) {
	if !e.rules.Waits {
		return e.excusedHearing(slots)
	}
	hearing := e.newHearing(slots)
	hearing.away = e.away
	freed, err := e.freed()
	if err != nil {
		return nil, err
	}
	e.record(hearing, func(b *batch.Batch, r *Report) {
		if freed == nil || b.Catalog >= freed.Ref().Seq {
			return
		}
		// Which reads a deletion concerns must not depend on what they met.
		r.Ignored = func(p mesh.ProviderID) bool { return freed.ReleasedSince(p, b.Catalog) }
		if r.Layout == nil {
			r.Layout = hearing.layout
		}
	})
	return hearing, nil
}

// freed returns the newest version whose released copies a provider may have deleted,
// or nil if no batch can be older. Most auditors have stopped drawing those. Under the
// revised rules the last verdict's epoch also ran without them, which is when they are pruned.
func (e *epoch) freed() (challenge.Catalog, error) {
	last := e.prev.Terms.Catalog
	switch {
	case !e.rules.Revised || last.Seq >= e.usual.Catalog.Ref().Seq:
		return e.usual.Catalog, nil
	case last.Seq <= e.header.Readable[0].Seq:
		return nil, nil
	}
	return versionAt(e.catalogs, last)
}

func layoutOf(plan *challenge.Plan) Layout { return NewLayout(plan.Providers(), plan.RunsOf) }

func (e *epoch) newHearing(slots int) *Hearing {
	return e.rules.NewHearing(layoutOf(e.usual), len(e.charter.Roster), slots, int(e.charter.Params.ContestExtra))
}

// record enters every batch's results, once release has said in each report what
// the archive's releases mean for it.
func (e *epoch) record(hearing *Hearing, release func(*batch.Batch, *Report)) {
	others := map[uint64]Layout{}
	for seq, plan := range e.plans {
		if layout := layoutOf(plan); !slices.Equal(layout, hearing.layout) {
			others[seq] = layout
		}
	}
	reports := make([][]Report, len(e.charter.Roster))
	for _, b := range e.batches {
		if seat, ok := e.charter.Roster.Seat(b.Author); ok {
			r := Report{Batch: b.ID(), Slot: b.Slot, Catalog: b.Catalog, Results: &b.Results, Layout: others[b.Catalog]}
			release(b, &r)
			reports[seat] = append(reports[seat], r)
		}
	}
	for seat := range reports {
		var drafted *testimony
		if e.draft != nil && e.draft.plan == e.usual {
			drafted = e.draft.testimony(seat, reports[seat])
		}
		if drafted != nil {
			hearing.enter(seat, drafted)
		} else {
			hearing.Record(seat, reports[seat])
		}
	}
}
