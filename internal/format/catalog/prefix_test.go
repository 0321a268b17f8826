package catalog_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The IDs use few values of each byte, so buckets lie at many depths. Each search goes on from the last one's nodes.
func TestSearchesByPrefixInAnyOrderAgreeWithAFilter(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	anyID := func() (id mesh.ItemID) {
		for i := range id {
			id[i] = []byte{0, 0, 0, 1, 0x10, 0xff}[r.IntN(6)]
		}
		return id
	}
	var ids []mesh.ItemID
	var items []catalog.Item
	for range 3000 {
		ids = append(ids, anyID())
		items = append(items, catalog.Item{ID: ids[len(ids)-1], Size: 1})
	}
	slices.SortFunc(ids, catalog.CompareIDs)
	v := catalogtest.New(t, 4, nil, items).Version
	var search func(nested bool)
	search = func(nested bool) {
		near := []mesh.ItemID{anyID(), ids[r.IntN(len(ids))]}[r.IntN(2)]
		prefix := near[:min(r.IntN(1<<r.IntN(7)), len(near))]
		var got []mesh.ItemID
		err := v.ItemsWithPrefix(prefix, func(it catalog.Item) error {
			if !nested && len(got) == 1 {
				search(true)
			}
			got = append(got, it.ID)
			return nil
		})
		want := slices.DeleteFunc(slices.Clone(ids), func(id mesh.ItemID) bool { return !bytes.HasPrefix(id[:], prefix) })
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("prefix %x gives %d items, and not %d: %v", prefix, len(got), len(want), err)
		}
	}
	for range 1000 {
		search(false)
	}
}
