package score

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestProvidersWithNothingToDrawMakeNoVerdictThin(t *testing.T) {
	for name, s := range map[string]struct {
		rules, kept         int // of each loser's ten copies
		seats               []int
		providers, verified uint64
	}{
		"all their copies are lost": {4, 0, everyone, 1, 1},
		"each has one left":         {4, 1, everyone, 4, 1},
		"auditors are missing":      {4, 0, everyone[:2], 4, 0},
		"under rules 3":             {3, 0, everyone, 4, 1},
	} {
		items, founders := catalogtest.Items(40, 4, 1), meshtest.New(7)
		founders.Genesis.Charter.Params.Rules = lastAdmitting
		if s.rules == 3 {
			founders.Genesis.Charter.Params.Rules = 3
		}
		m := catalogtest.Found(t, founders, catalogtest.WithJobs(catalogtest.Providers(4)), items)
		c := &chain{Mesh: m, tb: t, items: items, last: verdict.Origin(m.Genesis)}
		var admissions []batch.Admission
		for p := range mesh.ProviderID(3) {
			a := batch.Admission{Provider: p, Epoch: 1, Items: c.heldBy(p)[s.kept:]}
			a.Sign(catalogtest.ProviderKey(p), c.last.Mesh)
			admissions = append(admissions, a)
		}
		h := batch.Header{Version: batch.V2, Epoch: 1, Author: 6, Catalog: 1}
		carrier := batch.Sign(c.Auditors[6], c.last.Mesh, h, batch.Body{Admissions: batch.NewAdmissionList(admissions...)})
		c.finish(c.confirmedBy(append(c.audit(1, always, everyone[:6]...), carrier), 1, 2))
		if got := must(verdict.FindCoverage(c.last)); got.Providers != 4 || got.Verified != 4 {
			t.Errorf("%s: while they are verified, the coverage is %+v", name, got)
		}
		// A copy that is still being made is not drawn either.
		c.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Due: 24}}})})
		c.askingFrom(3, s.seats...)
		if got := must(verdict.FindCoverage(c.last)); got.Providers != s.providers || got.Verified != s.verified || c.last.Thin() != (s.providers == 4) {
			t.Errorf("%s: the coverage is %+v", name, got)
		}
	}
}
