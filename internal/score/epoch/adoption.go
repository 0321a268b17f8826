package epoch

import (
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// An Adoption is the part of a verdict that depends only on the catalog version that it adopts.
// A Draft can work it out before cutoff.
type Adoption struct {
	Newest        *challenge.Plan // under the newest version adopted, by this verdict too
	Names, Copies *merkle.Map     // the sections verdict.Names and verdict.CopiesSection
}

// adopt returns the adoption of a plan's version by the verdict after prev, which adopted the version before.
func adopt(prev *verdict.Table, before *catalog.Version, plan *challenge.Plan) (a Adoption, err error) {
	a = Adoption{Newest: plan, Names: prev.Section(verdict.Names), Copies: prev.Section(verdict.CopiesSection)}
	unchanged := plan.Catalog.Ref() == before.Ref()
	if !unchanged || a.Names == nil {
		named := before.Providers()
		named = named[:min(len(named), a.Names.Len())] // The origin names nobody.
		a.Names = verdict.NameSection(a.Names, newNames(named, plan.Catalog.Providers()))
	}
	if !unchanged || a.Copies == nil {
		a.Copies, err = copiesSection(plan.Catalog, a.Copies)
	}
	return a, err
}

func newNames(before, after []catalog.Provider) map[string]mesh.ProviderID {
	changed := map[string]mesh.ProviderID{}
	for i := range after {
		if i >= len(before) || before[i].Name != after[i].Name {
			changed[after[i].Name] = after[i].ID
		}
	}
	return changed
}

func copiesSection(version challenge.Catalog, last *merkle.Map) (*merkle.Map, error) {
	copies := make([]uint64, len(version.Providers()))
	for p := range copies {
		held, err := version.Holdings(mesh.ProviderID(p), catalog.Eventually)
		if err != nil {
			return nil, err
		}
		copies[p] = held.Placements
	}
	return verdict.NumberSectionLike(copies, last), nil
}

// Expect prepares for the verdict to adopt a version, in place of the one expected so far.
// An error is left for Compute to meet again.
func (d *Draft) Expect(version *catalog.Version) {
	defer d.forgetOusted()
	if version.Ref().Seq <= d.adoptedBefore.Ref().Seq || version.NotBefore() > d.plan.Epoch+2 {
		version = d.adoptedBefore
	}
	if a := d.expects(version.Ref()); a != nil {
		d.prefer(a)
		return
	}
	plan := d.plan
	if version.Ref() != plan.Catalog.Ref() {
		var err error
		if plan, err = challenge.NewPlan(version, d.plan.Epoch); err != nil {
			return
		}
	}
	if a, err := adopt(d.prev, d.adoptedBefore, plan); err == nil {
		d.prefer(&a)
	}
}

func (d *Draft) prefer(a *Adoption) {
	if last := d.expected.Swap(a); last != a {
		d.displaced.Store(last)
	}
}

// stands reports whether the catalog still has the version of an adoption.
func (d *Draft) stands(a *Adoption) bool {
	ref := a.Newest.Catalog.Ref()
	if ref == d.adoptedBefore.Ref() {
		return true
	}
	_, err := VersionAt(d.catalogs, ref)
	return err == nil
}

// forgetOusted drops the adoptions of changes that have been set aside. A version opens its files by number
// when it first reads them, so it may by now have a rival's, and must not be used if its change comes back.
func (d *Draft) forgetOusted() {
	for _, kept := range [...]*atomic.Pointer[Adoption]{&d.expected, &d.displaced} {
		if a := kept.Load(); a != nil && !d.stands(a) {
			kept.CompareAndSwap(a, nil)
		}
	}
}

// expects returns the adoption of a version if d, which may be nil, has prepared it.
func (d *Draft) expects(ref mesh.CatalogRef) *Adoption {
	if d == nil {
		return nil
	}
	for _, a := range [...]*Adoption{d.expected.Load(), d.displaced.Load()} {
		if a != nil && a.Newest.Catalog.Ref() == ref {
			return a
		}
	}
	return nil
}

// setAdoption sets e.Adoption and e.AdoptedBefore.
func (e *Epoch) setAdoption() (err error) {
	if e.AdoptedBefore, err = VersionAt(e.Catalogs, e.Prev.After.Catalog); err != nil {
		return err
	}
	ref := e.Header.After.Catalog
	if a := e.Draft.expects(ref); a != nil {
		e.Adoption, e.Plans[ref.Seq] = *a, a.Newest
		return nil
	}
	plan, err := e.Plan(ref)
	if err == nil {
		e.Adoption, err = adopt(e.Prev, e.AdoptedBefore, plan)
	}
	if err == nil && e.Draft != nil { // The next computation may adopt it too.
		e.Draft.prefer(new(e.Adoption))
	}
	return err
}
