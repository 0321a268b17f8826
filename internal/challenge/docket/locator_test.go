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

// Claims are of either kind, and name wrong providers and ranges too. Batches share
// origins, some are never heard, and the plan changes on the way.
func TestALocatorFindsWhatTheCatalogHas(t *testing.T) {
	c, r := newCourt(t), rand.New(rand.NewPCG(1, 1))
	plans := []*challenge.Plan{c.plan(), c.plan()}
	plans[1].Catalog = &partialCatalog{Catalog: c.Version, hidden: 1}
	locator := NewLocator(c.state)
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
	in.Charter.Params.Rules, in.Plan.Catalog, in.Locator = mesh.DefaultParams().Rules, counting, NewLocator(c.state)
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
