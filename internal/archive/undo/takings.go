package undo

import (
	"cmp"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A thief can have the archive's own repair give bytes up, often within a day. Repair retires the stripe of an item that the
// thief has dropped, and releases copies for false ones that the thief has listed. It also moves any item to the thief's providers
// if it is told to, or if the others seem full, gone or failing. Daemons keep the released bytes for a week.
// So those releases are undone too, whatever key signed them. Repair later gives up again what is still not needed.

// takings are what the stolen keys have done that can make a stripe or a copy look needless. Each number is that of the first such change, or 0.
type takings struct {
	// first is their first change of any kind.
	first uint64
	// items has those that they have edited, dropped or given a layout, by the starts of their IDs.
	items map[string]uint64
	// layouts is a deletion of a layout, which does not say which stripe that was of.
	layouts uint64
	// steered is an edit of a provider or a setting, which can concern any item.
	steered uint64

	newest *catalog.Version
}

func newTakings(newest *catalog.Version) *takings {
	return &takings{items: map[string]uint64{}, newest: newest}
}

// add takes in a change of a stolen key. The changes come in order.
func (t *takings) add(store *catalog.Store, seq uint64) error {
	t.first = cmp.Or(t.first, seq)
	return store.Replay(seq, catalog.Visitor{
		Provider: func(catalog.Provider) { t.steered = cmp.Or(t.steered, seq) },
		Record: func(key catalog.RecordKey, value []byte) {
			switch {
			case key.Kind == catalog.LayoutKind:
				prefix := string(stripe.ItemPrefix(key))
				if t.items[prefix] = cmp.Or(t.items[prefix], seq); len(value) == 0 {
					t.layouts = cmp.Or(t.layouts, seq)
				}
			case key.Kind != catalog.StripeKind && !names.IsRecord(key.Kind) && !settings.IsOfDeposits(key.Kind):
				t.steered = cmp.Or(t.steered, seq)
			}
		},
	}, func(it catalog.Item, _ bool) { t.addItem(it.ID, seq) })
}

func (t *takings) addItem(id mesh.ItemID, seq uint64) {
	prefix := string(stripe.PrefixOf(id))
	t.items[prefix] = cmp.Or(t.items[prefix], seq)
}

// isBy reports whether a taking has happened by a change.
func isBy(taking, seq uint64) bool { return taking != 0 && taking <= seq }

// began reports whether the theft has begun by a change.
func (t *takings) began(seq uint64) bool { return isBy(t.first, seq) }

// explainRelease reports whether the takings may be why another key's change releases a copy of an item.
func (t *takings) explainRelease(id mesh.ItemID, seq uint64) bool {
	return isBy(t.steered, seq) || isBy(t.items[string(stripe.PrefixOf(id))], seq)
}

// explainRetirement reports whether another key's change retires a stripe that the takings may have made to look needless.
func (t *takings) explainRetirement(store *catalog.Store, seq uint64) (bool, error) {
	var retires bool
	var unread error
	concerned := isBy(t.layouts, seq)
	err := store.Replay(seq, catalog.Visitor{Record: func(key catalog.RecordKey, value []byte) {
		if len(value) > 0 {
			return
		}
		retires = retires || key.Kind == catalog.StripeKind
		if prefix := stripe.ItemPrefix(key); prefix != nil && !concerned {
			if concerned = isBy(t.items[string(prefix)], seq); isBy(t.steered, seq) { // any item that stays may have been moved
				unread = cmp.Or(unread, t.newest.ItemsWithPrefix(prefix, func(catalog.Item) error { concerned = true; return nil }))
			}
		}
	}}, func(it catalog.Item, _ bool) {
		concerned = concerned || isBy(t.items[string(stripe.PrefixOf(it.ID))], seq)
	})
	return retires && concerned, cmp.Or(err, unread)
}

// isOfStripes reports whether a record says where coded items lie.
func isOfStripes(key catalog.RecordKey) bool {
	return key.Kind == catalog.StripeKind || key.Kind == catalog.LayoutKind
}
