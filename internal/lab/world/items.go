package world

import (
	"cmp"
	"encoding/binary"
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// itemList numbers all that the founding catalog lists: items with whole copies, then shards, then coded items.
type itemList struct {
	*World
	ids     []mesh.ItemID     // of all but the coded items
	holders []mesh.ProviderID // of the shards
}

// allItems costs 0.7 µs of processor time for each item or shard.
func (w *World) allItems() *itemList {
	all := &itemList{w, make([]mesh.ItemID, w.Items+w.Shards()), make([]mesh.ProviderID, w.Shards())}
	onAllCores(len(all.ids), func(n int) { all.ids[n] = w.Content.ID(n) })
	onAllCores(w.Stripes, func(s int) { w.ShardHolders(all.holders[s*scenario.StripeCode.N:][:0], s) })
	return all
}

// onAllCores calls do with each number below count.
func onAllCores(count int, do func(int)) {
	step := count/runtime.GOMAXPROCS(0) + 1
	var working sync.WaitGroup
	for from := 0; from < count; from += step {
		working.Go(func() {
			for n := from; n < min(from+step, count); n++ {
				do(n)
			}
		})
	}
	working.Wait()
}

func (all *itemList) id(n int) mesh.ItemID {
	if n < len(all.ids) {
		return all.ids[n]
	}
	it, _ := all.Coded(n - len(all.ids))
	return it.ID
}

// byID returns the items' numbers in the low halves of its entries, by rising ID. The high halves have the starts of the IDs.
func (all *itemList) byID() []uint64 {
	order := make([]uint64, len(all.ids)+all.CodedItems())
	onAllCores(len(order), func(n int) {
		id := all.id(n)
		order[n] = uint64(binary.BigEndian.Uint32(id[:]))<<32 | uint64(n)
	})
	slices.SortFunc(order, func(a, b uint64) int {
		if a>>32 != b>>32 {
			return cmp.Compare(a, b)
		}
		return catalog.CompareIDs(all.id(int(uint32(a))), all.id(int(uint32(b))))
	})
	return order
}

// placed yields, with their holders below to, the items that have one at or above from. Coded items go with provider 0.
func (all *itemList) placed(from, to int) iter.Seq[catalog.Item] {
	return func(yield func(catalog.Item) bool) {
		var ids []mesh.ProviderID
		var holders []catalog.Holder
		for _, entry := range all.byID() {
			var item catalog.Item
			switch n := int(uint32(entry)); {
			case n < all.Items:
				item, ids = catalog.Item{ID: all.ids[n], Size: all.Content.Size(n)}, all.Holders(ids[:0], n)
			case n < len(all.ids):
				item, ids = catalog.Item{ID: all.ids[n], Size: all.Content.Size(n)}, append(ids[:0], all.holders[n-all.Items])
			default:
				item, _ = all.Coded(n - len(all.ids))
				ids = ids[:0]
			}
			wanted := from == 0
			holders = holders[:0]
			for _, p := range ids {
				if wanted = wanted || int(p) >= from; int(p) < to {
					holders = append(holders, catalog.Holder{Provider: p})
				}
			}
			if item.Holders = holders; wanted && !yield(item) {
				return
			}
		}
	}
}
