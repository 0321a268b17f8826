package place

import (
	"errors"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestRepairMakesRoomInAFullListOfHoldersOnlyIfTheLastCopyIsWhole(t *testing.T) {
	t.Parallel()
	t.Run("lost", func(t *testing.T) { repairFullList(t, func(h *health.Health, c health.Placed) { h.Lost[c] = true }) })
	t.Run("absent", func(t *testing.T) {
		repairFullList(t, func(h *health.Health, c health.Placed) { h.Epoch, h.Unavailable[c] = 100, 90 })
	})
}

// repairFullList has only p0 serve two items, and marks the copies of all other holders that can be listed.
func repairFullList(t *testing.T, mark func(*health.Health, health.Placed)) {
	f := archivetest.NewFixture(t, catalog.MaxHolders+1)
	ids, h := f.ImportFiles(2), archivetest.NewHealth(make([]uint32, catalog.MaxHolders+1)...)
	h.Unavailable = map[health.Placed]mesh.Epoch{}
	first := f.How
	first.Targets = func(p mesh.ProviderID) bool { return p == 0 }
	must(Place(t.Context(), f.Archive, 1, first))
	var items []catalog.Item
	for _, id := range ids {
		it := f.Item(id)
		for p := mesh.ProviderID(1); p < catalog.MaxHolders; p++ {
			it.Holders = append(slices.Clip(it.Holders), catalog.Holder{Provider: p})
			mark(h, health.Placed{Item: id, Provider: p})
		}
		items = append(items, it)
	}
	check(t, errors.Join(f.Begin(), f.Commit(catalog.Draft{Items: catalog.Sorted(items...)}), f.Close()))
	sound, rotten := ids[0], ids[1]
	rot(f, 0, rotten)

	got := must(Repair(t.Context(), f.Archive, h, health.Policy{Copies: 2}, f.How))
	if whole := wholeAt(f, sound); len(whole) != 2 {
		t.Errorf("the item is whole at %v, after %+v", whole, got)
	}
	if listed := len(f.Item(rotten).Holders); listed != catalog.MaxHolders {
		t.Errorf("an item with no whole copy is left with %d holders", listed)
	}
}
