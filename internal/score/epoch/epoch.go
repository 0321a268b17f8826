// Package epoch opens an input set for scoring: it finds the catalog versions and plans
// that the batches name, and counts their reports. It knows no rule, and every version
// of the rules starts from it.
package epoch

import (
	"cmp"
	"fmt"
	"slices"
	"weak"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// An Epoch is an input set together with the catalog versions that it is read under.
type Epoch struct {
	Input
	Header  verdict.Header // of the new verdict, but for what the rules decide
	Charter *mesh.Charter
	Batches []*batch.Batch // those that name a readable version, by author and slot

	Terms         *catalog.Version           // in force
	Plans         map[uint64]*challenge.Plan // by version: those that batches name, and those that Plan has given
	AdoptedBefore *catalog.Version           // by the last verdict
	Adoption

	// Like is the verdict that probably has most in common with the new one. It changes only the time taken.
	Like *verdict.Table
}

// Open returns the epoch of an input. The caller must Close it.
func Open(in Input) (*Epoch, error) {
	if in.Set.Epoch != in.Prev.Epoch+1 {
		return nil, fmt.Errorf("the verdict given as the one before is of epoch %d", in.Prev.Epoch)
	}
	e := &Epoch{Input: in, Plans: map[uint64]*challenge.Plan{}, Like: in.Prev}
	if !e.Draft.Follows(in.Prev) {
		e.Draft = nil
	}
	adopted, err := e.adopted()
	if err != nil {
		return nil, err
	}
	e.Header = in.Prev.Successor(in.Set.Root(), adopted.Ref(), adopted.CharterHash())
	if e.Terms, err = VersionAt(e.Catalogs, e.Header.Terms.Catalog); err != nil {
		return nil, err
	}
	e.Charter = e.Terms.Charter()
	if err := e.setAdoption(); err != nil {
		return nil, err
	}
	for _, b := range in.Set.Batches {
		i := e.readable(b)
		if i < 0 {
			continue
		}
		if _, err := e.Plan(e.Header.Readable[i]); err != nil {
			return nil, err
		}
		e.Batches = append(e.Batches, b)
	}
	if e.Draft != nil {
		e.Draft.mu.Lock()
		e.Like = cmp.Or(e.Draft.computed.Value(), e.Like)
		e.Draft.locator.Advance(e.Newest, 0) // It then remembers what this computation looks up.
	}
	return e, nil
}

// Table returns the new verdict, and lets the draft's next computation be like it.
func (e *Epoch) Table(sections map[verdict.SectionName]*merkle.Map) *verdict.Table {
	t := verdict.NewTable(e.Header, sections)
	if e.Draft != nil {
		e.Draft.computed = weak.Make(t)
	}
	return t
}

// Close lets the epoch's draft hear batches again.
func (e *Epoch) Close() {
	if e.Draft != nil {
		e.Draft.mu.Unlock()
	}
}

// readable returns the place in Header.Readable of the version that b names, or -1.
func (e *Epoch) readable(b *batch.Batch) int {
	return slices.IndexFunc(e.Header.Readable, func(ref mesh.CatalogRef) bool { return ref.Seq == b.Catalog })
}

// MostNamed returns the version that most authors' last batches name, the newer on a
// tie, and how many authors name it.
func (e *Epoch) MostNamed() (version mesh.CatalogRef, authors int) {
	votes := make([]int, len(e.Header.Readable))
	for i, b := range e.Batches {
		if i+1 == len(e.Batches) || e.Batches[i+1].Author != b.Author {
			votes[e.readable(b)]++
		}
	}
	winner := len(votes) - 1
	for i := winner; i >= 0; i-- {
		if votes[i] > votes[winner] {
			winner = i
		}
	}
	return e.Header.Readable[winner], votes[winner]
}

// Docket returns the input for settling the epoch's claims, but for the fields that the rules work out.
func (e *Epoch) Docket() (in docket.Input, err error) {
	in = docket.Input{
		Mesh: e.Header.Mesh, Charter: e.Charter, Plan: e.Newest, InForce: e.Terms, Versions: e.Catalogs,
		Drawn: e.Plans, Batches: e.Batches, Vouchers: e.Vouchers, AfterThin: e.Prev.Thin(),
	}
	if e.Draft != nil {
		in.Prev, in.Ballots, in.Locator = e.Draft.state, e.Draft.ballots, e.Draft.locator
		return in, nil
	}
	in.Prev, err = docket.Load(e.Prev)
	return in, err
}

// adopted returns the version that this verdict puts in force two epochs on.
// A set adopts only what an honest seal names, which is due. The verdict checks
// that again, since its reader sees no seals.
func (e *Epoch) adopted() (*catalog.Version, error) {
	if e.Set.Adopt.Seq > e.Prev.After.Catalog.Seq {
		if v, err := VersionAt(e.Catalogs, e.Set.Adopt); err != nil || v.NotBefore() <= e.Set.Epoch+2 {
			return v, err
		}
	}
	return VersionAt(e.Catalogs, e.Prev.After.Catalog)
}

// VersionAt returns a version of the catalog, which must be the one that the
// verdicts adopted and not merely have its number.
func VersionAt(catalogs Catalogs, ref mesh.CatalogRef) (*catalog.Version, error) {
	v, err := catalogs.At(ref.Seq)
	if err == nil && v.Ref() != ref {
		return nil, fmt.Errorf("catalog version %d has the root %s here, but the mesh adopted %s", ref.Seq, v.Ref().Root.Short(), ref.Root.Short())
	}
	return v, err
}

// Plan returns the epoch's plan under a version of the catalog.
func (e *Epoch) Plan(ref mesh.CatalogRef) (*challenge.Plan, error) {
	if e.Draft != nil && e.Draft.plan.Catalog.Ref() == ref {
		e.Plans[ref.Seq] = e.Draft.plan
	}
	if e.Plans[ref.Seq] == nil {
		v, err := VersionAt(e.Catalogs, ref)
		if err != nil {
			return nil, err
		}
		if e.Plans[ref.Seq], err = challenge.NewPlan(v, e.Header.Epoch); err != nil {
			return nil, err
		}
	}
	return e.Plans[ref.Seq], nil
}
