package repack

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// checkTables compares the tables of some old stripes with the layouts that the chain has ever had, where that matters.
// A stripe whose table is unread gets the items of those layouts in its place, since a stolen key may have deleted one.
func checkTables(store *catalog.Store, v *catalog.Version, olds []*old) error {
	doubtful, coding := map[stripe.ID]*old{}, health.CodingOf(v)
	for _, o := range olds {
		for _, e := range o.table {
			if whole, err := hasOnlyCopies(v, coding, e); err != nil {
				return err
			} else if whole {
				o.unlaid = append(o.unlaid, e)
			}
		}
		if o.table == nil || o.unlaid != nil {
			doubtful[o.id] = o
		}
	}
	laid, err := everLaidIn(store, v, doubtful)
	for id, o := range doubtful {
		o.unlaid = slices.DeleteFunc(o.unlaid, func(e stripe.Entry) bool { return laid[id][e.Item] })
		if o.table == nil {
			for item := range laid[id] {
				o.table = append(o.table, stripe.Entry{Item: item})
			}
		}
	}
	return err
}

// hasOnlyCopies reports whether an entry is all of a listed item that has whole copies and no layout.
func hasOnlyCopies(v *catalog.Version, coding *health.Coding, e stripe.Entry) (bool, error) {
	it, _, err := v.Item(e.Item)
	return len(it.Holders) > 0 && e.Size == it.Size && e.Length == stripe.StoredSize(it.Size) && !coding.IsCoded(it), err
}

// everLaidIn returns, for some stripes, the listed items that a layout has ever put in them. Unless there are no stripes, it reads all the changes.
func everLaidIn(store *catalog.Store, v *catalog.Version, stripes map[stripe.ID]*old) (map[stripe.ID]map[mesh.ItemID]bool, error) {
	laid := map[stripe.ID]map[mesh.ItemID]bool{}
	for id := range stripes {
		laid[id] = map[mesh.ItemID]bool{}
	}
	for seq := uint64(1); len(laid) > 0 && seq <= v.Ref().Seq; seq++ {
		var unread error
		err := store.RecordsEditedBy(seq, func(key catalog.RecordKey, value []byte) {
			prefix := stripe.ItemPrefix(key)
			if e, is := stripe.DecodeExtent(value); prefix != nil && is && laid[e.Stripe] != nil && unread == nil {
				unread = v.ItemsWithPrefix(prefix, func(it catalog.Item) error { laid[e.Stripe][it.ID] = true; return nil })
			}
		})
		if err := cmp.Or(err, unread); err != nil {
			return nil, err
		}
	}
	return laid, nil
}

// relist makes a draft give layouts to the stripe's unlaid items, and reports whether there are any. Nothing here
// proves their copies, so the stripe cannot go for those. With a layout, such an item is repacked like any other.
func (o *old) relist(v *catalog.Version, d *catalog.Draft) (relisted bool, _ error) {
	for _, e := range o.unlaid {
		if still, err := hasOnlyCopies(v, health.CodingOf(v), e); err != nil {
			return false, err
		} else if still {
			stripe.PutLayout(d, e.Item, stripe.Layout{e.Extent(o.id)})
			relisted = true
		}
	}
	return relisted, nil
}
