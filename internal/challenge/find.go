package challenge

import (
	"cmp"
	"sort"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Asking returns a test of whether a lot draws an item from a provider. It
// finds the item's place in the provider's order once, so the test reads no
// catalog, where Draw reads it for every lot.
func (p *Plan) Asking(id mesh.ProviderID, itemID mesh.ItemID) (func(Lot) bool, error) {
	item, _, err := p.Catalog.Item(itemID)
	holder, placed := item.Holder(id)
	held := p.Holdings(id)
	if !placed || holder.Due > p.Epoch || item.Size == 0 || held.Placements == 0 {
		return func(Lot) bool { return false }, err
	}
	reached := func(pl catalog.Placement, readErr error) bool {
		err = cmp.Or(err, readErr)
		return cmp.Or(cmp.Compare(pl.Due, holder.Due), catalog.CompareIDs(pl.Item, itemID)) >= 0
	}
	rank := uint64(sort.Search(int(held.Placements), func(k int) bool { return reached(p.Catalog.Nth(id, p.Epoch, uint64(k))) }))
	start := uint64(sort.Search(int(held.Bytes), func(at int) bool {
		pl, _, err := p.Catalog.AtByte(id, p.Epoch, uint64(at))
		return reached(pl, err)
	}))
	return func(lot Lot) bool {
		if lot.byItem() {
			return lot.below(8, held.Placements) == rank
		}
		at := lot.below(8, held.Bytes)
		return start <= at && at < start+item.Size
	}, err
}
