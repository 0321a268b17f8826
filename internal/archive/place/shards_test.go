package place_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var twoOfFour = stripe.Code{K: 2, N: 4}

func TestRepairCopiesNoShardAndNoCodedItem(t *testing.T) {
	f, data := archivetest.NewFixture(t, 8), stripetest.Bytes(1, 50_000)
	f.Write("coded", data)
	f.Reimport()
	c := f.StoreStripe(twoOfFour, 0, data)
	h := archivetest.NewHealth(0, 100, 0, 0, 0, 0, 0, 0)
	h.Lost[health.Placed{Item: c.Shards[0], Provider: 0}] = true
	placed, errPlace := place.Place(t.Context(), f.Archive, 3, f.How)
	repaired, errRepair := place.Repair(t.Context(), f.Archive, h, health.Policy{}, f.How)
	if err := errors.Join(errPlace, errRepair); err != nil || placed.Failed.Count+repaired.Failed.Count > 0 {
		t.Fatal(err, placed.Failed, repaired.Failed)
	}
	f.WantCopies(1, c.Shards...)
	f.WantCopies(0, content.ID(data))
	policy, err := place.PolicyToJudge(f.Archive, health.Policy{})
	var census health.Census
	if err := errors.Join(err, census.Update(f.Store, f.Version, h.Judge(policy))); err != nil || census.ToRepair != 0 || census.Coded != 1 || census.ByGood[0]+census.ByGood[1] != 0 {
		t.Errorf("the census has %+v, %v", census.Counts, err)
	}
	if needs, err := health.RepairList(f.Version, h, policy); len(needs) > 0 || err != nil {
		t.Errorf("the repair list has %v, %v", needs, err)
	}
}

// Any key that may store can list a layout, so one must not let an item's copies decay.
func TestAnItemKeepsItsCopiesUntilTheyAreReleasedForAStripe(t *testing.T) {
	f, data := archivetest.NewFixture(t, 6), stripetest.Bytes(1, 50_000)
	id := f.Write("converting", data)
	f.Reimport()
	if _, err := place.Place(t.Context(), f.Archive, 2, f.How); err != nil {
		t.Fatal(err)
	}
	f.StoreStripe(twoOfFour, 0, data)
	failed := make([]uint32, 6)
	failed[f.Item(id).Holders[0].Provider] = 100
	if _, err := place.Repair(t.Context(), f.Archive, archivetest.NewHealth(failed...), health.Policy{Copies: 3}, f.How); err != nil {
		t.Fatal(err)
	}
	if holders := f.Item(id).Holders; len(holders) < 3 {
		t.Errorf("its absent copy is not replaced: %v", holders)
	}
}

func TestAShardMovesOnlyToAHomeWithoutAnotherOfItsStripe(t *testing.T) {
	f := archivetest.NewFixture(t, 6)
	c := f.StoreStripe(twoOfFour, 0, stripetest.Bytes(1, 50_000))
	providers := slices.Clone(f.Version.Providers())
	providers[1].SetHome(2)
	providers[4].SetHome(2)
	if err := errors.Join(f.Begin(), f.Commit(catalog.Draft{Providers: providers}), f.Close()); err != nil {
		t.Fatal(err)
	}
	f.How.Verdict = func() *health.Health { return archivetest.NewHealth(0, 0, 0, 0, 0, 0) }
	if moved, err := place.Move(t.Context(), f.Archive, "p0", nil, 3, f.How); err != nil || moved.Failed.Count > 0 {
		t.Fatal(err, moved.Failed)
	}
	f.WantCopies(1, c.Shards...)
	if holders := archive.HolderIDs(f.Item(c.Shards[0])); !slices.Equal(holders, []mesh.ProviderID{5}) {
		t.Errorf("the shard went to %v", holders)
	}
	f.How.Targets, f.How.Insist = func(p mesh.ProviderID) bool { return p == 4 }, true
	if moved, err := place.Move(t.Context(), f.Archive, "p2", nil, 0, f.How); err != nil || moved.Failed.Count != 1 {
		t.Errorf("a move to the home of another shard: %v, %v", moved.Failed, err)
	}
	if err := place.Release(t.Context(), f.Archive, "p2", nil, f.How); err == nil {
		t.Error("a shard's only copy was released")
	}
	f.WantCopies(1, c.Shards...)
}

func TestTwoShardsThatMoveAtOnceDoNotMeet(t *testing.T) {
	f := archivetest.NewFixture(t, 5)
	c := f.StoreStripe(twoOfFour, 0, stripetest.Bytes(1, 50_000))
	if err := errors.Join(place.MoveLater(f.Archive, "p0", nil), place.MoveLater(f.Archive, "p1", nil)); err != nil {
		t.Fatal(err)
	}
	if _, err := place.Repair(t.Context(), f.Archive, archivetest.NewHealth(0, 0, 0, 0, 0), health.Policy{Copies: 3}, f.How); err != nil {
		t.Fatal(err)
	}
	f.WantCopies(1, c.Shards...)
	holders := map[mesh.ProviderID]bool{}
	for _, shard := range c.Shards {
		holders[f.Item(shard).Holders[0].Provider] = true
	}
	if len(holders) != 4 || !holders[4] {
		t.Errorf("the shards are at %v", holders)
	}
}
