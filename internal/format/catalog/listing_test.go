package catalog_test

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// listed returns a catalog in which provider 0 holds total items, and provider 1 as many others.
func listed(t testing.TB, total int) *catalog.Version {
	var items []catalog.Item
	for i := range 2 * total {
		holder := catalog.Holder{Provider: mesh.ProviderID(i % 2), Due: mesh.Epoch(i % 3)}
		items = append(items, catalog.Item{ID: mesh.ItemID(mesh.Sum("item", []byte{byte(i), byte(i >> 8)})), Size: 1, Holders: []catalog.Holder{holder}})
	}
	return catalogtest.New(t, 4, catalogtest.Providers(2), slices.Collect(catalog.Sorted(items...))).Version
}

func TestAListingGivesAllOfAProvidersCopiesOrIsRefused(t *testing.T) {
	const total = 2*catalog.ListingPage + 10
	v := listed(t, total)
	read := func(page func(first uint64) ([]byte, error)) (all []catalog.Placement, err error) {
		for len(all) < total && err == nil {
			var more []catalog.Placement
			more, err = catalog.VerifyListing(v.Ref().Root, 0, all, total, must(page(uint64(len(all)))))
			all = append(all, more...)
		}
		return all, err
	}
	var want []catalog.Placement
	must(0, v.HeldBy(0, func(p catalog.Placement) error { want = append(want, p); return nil }))
	if got, err := read(func(first uint64) ([]byte, error) { return v.ListingFrom(0, first) }); err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d placements, %v", len(got), err)
	}
	other := listed(t, total+1)
	for lie, page := range map[string]func(uint64) ([]byte, error){
		"skips one":          func(first uint64) ([]byte, error) { return v.ListingFrom(0, first+1) },
		"repeats one":        func(first uint64) ([]byte, error) { return v.ListingFrom(0, first-first/catalog.ListingPage%2) },
		"another provider's": func(first uint64) ([]byte, error) { return v.ListingFrom(1, first) },
		"another catalog's":  func(first uint64) ([]byte, error) { return other.ListingFrom(0, first) },
	} {
		if _, err := read(page); err == nil {
			t.Errorf("a listing was accepted: %s", lie)
		}
	}
}

func FuzzOnlyATrueListingVerifies(f *testing.F) {
	v := listed(f, 3)
	page := must(v.ListingFrom(0, 0))
	want := must(catalog.VerifyListing(v.Ref().Root, 0, nil, 3, page))
	f.Add(page)
	f.Fuzz(func(t *testing.T, page []byte) {
		if got, err := catalog.VerifyListing(v.Ref().Root, 0, nil, 3, page); err == nil && !slices.Equal(got, want) {
			t.Errorf("accepted %v", got)
		}
	})
}
