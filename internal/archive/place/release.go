package place

import (
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Release frees a provider of items, or of all that it holds if there are no IDs.
// Unless forced, it gives up a finished copy only if the item has another that is
// good by h, which is nil if the mesh has had no verdict.
func Release(a *archive.Archive, provider string, ids []mesh.ItemID, h *health.Health, force bool) error {
	p, items, err := a.HeldBy(provider, ids)
	if err != nil {
		return err
	}
	if h == nil {
		h = health.Unaudited(a)
	}
	now := max(a.Epoch(), h.Epoch)
	if a.Genesis != nil { // a mesh that is founded anew has had epochs before its start
		now = max(now, a.Genesis.Schedule.First-1)
	}
	for _, it := range items {
		if own, _ := it.Holder(p); !force && own.Due <= now && !h.CanSpare(it, p) {
			if h.Late {
				return fmt.Errorf("verdict %d may not be the latest, so it cannot tell whether the other copies are good; wait for the next, or release with --force", h.Epoch)
			}
			if slices.ContainsFunc(archive.HolderIDs(it), func(other mesh.ProviderID) bool { return other != p && h.Missed(other) && h.Usable(other) }) {
				return fmt.Errorf("verdict %d is thin, so it cannot tell whether %q has the only finished copy of item %s; wait for the next, or release with --force", h.Epoch, provider, it.ID)
			}
			return fmt.Errorf("%q has the only finished copy of item %s that may be good; move it, or release it with --force", provider, it.ID)
		}
	}
	return a.EditItems(0, items, func(it *catalog.Item) bool {
		it.Holders = slices.DeleteFunc(it.Holders, func(h catalog.Holder) bool { return h.Provider == p })
		return true
	})
}
