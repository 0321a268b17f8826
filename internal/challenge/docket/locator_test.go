package docket

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// partialCatalog lacks the items whose first byte has a bit of hidden, and counts look-ups.
type partialCatalog struct {
	challenge.Catalog
	hidden  byte
	lookUps int
}

func (c *partialCatalog) Find(ids []mesh.ItemID, found func(int, catalog.Item)) error {
	c.lookUps += len(ids)
	return c.Catalog.Find(ids, func(i int, item catalog.Item) {
		if ids[i][0]&c.hidden == 0 {
			found(i, item)
		}
	})
}

func unrelated(_, _ mesh.CatalogRef) bool { return false }

// Claims are of either kind, and name wrong providers and ranges too. Batches share
// origins, some are never heard, and the plan changes on the way.
func TestALocatorFindsWhatTheCatalogHas(t *testing.T) {
	c, r := newCourt(t), rand.New(rand.NewPCG(1, 1))
	plans := []*challenge.Plan{c.plan(), c.plan()}
	plans[1].Catalog = &partialCatalog{Catalog: c.Version, hidden: 1}
	locator := NewLocator(c.state, unrelated)
	var filings []Filing
	for step := range 400 {
		claims := make([]batch.Claim, 1+r.IntN(batch.MaxClaims))
		for i := range claims {
			claims[i] = c.claim([]batch.ClaimKind{batch.Lost, batch.Restored}[r.IntN(40)/39], r.IntN(len(c.items)))
			claims[i].Provider += mesh.ProviderID(r.IntN(5) / 4)
			claims[i].Chunk = r.Uint64N(1 << r.IntN(12))
		}
		b := c.sign(r.IntN(testAuditors), 0, batch.Body{Evidence: batch.Evidence{Claims: claims}})
		if filings = append(filings, Filing{Origin: b.Origin(), Batch: b.ID(), Claims: claims}); r.IntN(5) > 0 {
			locator.Hear(b)
		}
		locator.Advance(plans[step/70%2], r.IntN(300))

		f, plan := &filings[r.IntN(len(filings))], plans[r.IntN(2)]
		mask, got, want := r.Uint32()>>(32-len(f.Claims)), map[int]batch.Target{}, map[int]batch.Target{}
		for i := range Members(mask) {
			if target, owed, _ := Locate(plan, &f.Claims[i]); owed {
				want[i] = target
			}
		}
		if err := locator.Locate(plan, f, mask, func(i int, t batch.Target) { got[i] = t }); err != nil || !maps.Equal(got, want) {
			t.Fatalf("step %d: got %v and the error %v, want %v", step, got, err, want)
		}
	}
}

func TestClaimsThatWereLookedUpAreSettledWithoutTheCatalog(t *testing.T) {
	c := newCourt(t)
	b := c.accuse(0, 0, c.claim(batch.Lost, 1), c.claim(batch.Lost, 2))
	in, counting := c.input(), &partialCatalog{Catalog: c.Version}
	in.Charter = new(*in.Charter)
	in.Charter.Params.Rules, in.Plan.Catalog, in.Locator = mesh.DefaultParams().Rules, counting, NewLocator(c.state, unrelated)
	in.Locator.Hear(b)
	in.Locator.Advance(in.Plan, 2)
	counting.lookUps = 0
	found, err := Settle(in)
	if err != nil {
		t.Fatal(err)
	}
	if len(found.State.Placements) != 2 || counting.lookUps > 0 {
		t.Errorf("%d findings took %d look-ups", len(found.State.Placements), counting.lookUps)
	}
}

func TestAChangeVoidsOnlyTheLookUpsAtProvidersThatItReleasesFrom(t *testing.T) {
	c := newCourt(t)
	filing, dropped := Filing{Claims: make([]batch.Claim, batch.MaxClaims), Open: batch.AllClaims}, c.items[0]
	affected := 0
	for i := range filing.Claims {
		filing.Claims[i] = c.claim(batch.Lost, i)
		if _, held := dropped.Holder(filing.Claims[i].Provider); held {
			affected++
		}
	}
	locator := NewLocator(&State{Filings: []Filing{filing}}, func(newer, older mesh.CatalogRef) bool { return newer.Seq >= older.Seq })
	locator.Advance(c.plan(), batch.MaxClaims)
	c.Change(t, catalog.Draft{Drop: []mesh.ItemID{dropped.ID}})
	after, counting := c.plan(), &partialCatalog{Catalog: c.Version}
	after.Catalog = counting
	locator.Advance(after, 0)
	var owed uint32
	if err := locator.Locate(after, &filing, filing.Open, func(i int, _ batch.Target) { owed |= 1 << i }); err != nil {
		t.Fatal(err)
	}
	if owed != filing.Open&^1 || counting.lookUps != affected || affected == batch.MaxClaims {
		t.Errorf("the claims %b are owed, and %d of them at the dropped item's holders took %d look-ups", owed, affected, counting.lookUps)
	}
}
