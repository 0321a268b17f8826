package place

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestPlaceFindsAWholeCopyAtAProviderThatHadOnlyShards(t *testing.T) {
	defer func(was uint64) { smallCatalog = was }(smallCatalog)
	smallCatalog = 0
	const providers = 100
	f, rng, failed := archivetest.NewFixture(t, 0), rand.New(rand.NewPCG(1, 1)), make([]uint32, providers)
	look := func(d catalog.Draft) (short []mesh.ItemID, holders health.WholeHolders) {
		check(t, errors.Join(f.Begin(), f.Commit(d)))
		judge := archivetest.NewHealth(failed...).Judge(health.Policy{Copies: 1, Coding: health.CodingOf(f.Version)})
		holders = must(eachMaybeShort(f.Archive, judge, func(it catalog.Item) error { short = append(short, it.ID); return nil }))
		NoteChecked(f.Archive, f.Version, judge, short, holders)
		return short, holders
	}
	d := catalog.Draft{Providers: catalogtest.Providers(providers)}
	var items []catalog.Item
	for range 200 {
		_, listed := stripetest.MadeUp(rng, &d, stripe.Code{K: 4, N: 8}, 4, stripetest.AtRandom(rng, 0, providers, 0))
		items = append(items, listed...)
	}
	d.Items = catalog.Sorted(items...)
	if short, holders := look(d); len(short) > 0 || holders.Has(9) {
		t.Fatalf("with only stripes %d items are short, and the holders are %v", len(short), holders)
	}
	whole := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 9}}}
	look(catalog.Draft{Items: catalog.Sorted(whole)})
	failed[9], failed[10] = 100, 100
	if short, holders := look(catalog.Draft{Items: catalog.Sorted(items[0])}); !slices.Equal(short, []mesh.ItemID{whole.ID}) || holders.Has(10) {
		t.Errorf("the short items are %v, and the holders %v", short, holders)
	}
}
