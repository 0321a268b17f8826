package undo

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// Once a thief has dropped a coded item, the archive's own repair retires its stripe, often within a day. Daemons keep
// the shards for a week. So that change is undone too, whatever key signed it. It does nothing but retire stripes,
// and repair retires again those that are still not needed.

// takings are what the stolen keys have done so far that can make a stripe look needless.
type takings struct {
	// dropped has the dropped items, by the starts of their IDs.
	dropped map[string]bool
	// layouts says that they have deleted some layout.
	layouts bool
}

// add takes in a change of a stolen key.
func (t *takings) add(store *catalog.Store, seq uint64) error {
	return store.Replay(seq, catalog.Visitor{
		Record: func(key catalog.RecordKey, value []byte) {
			t.layouts = t.layouts || key.Kind == catalog.LayoutKind && len(value) == 0
		},
	}, func(it catalog.Item, dropped bool) {
		if dropped {
			t.dropped[string(stripe.PrefixOf(it.ID))] = true
		}
	})
}

// misled reports whether another key's change retires a stripe that the takings may have made to look needless.
func (t *takings) misled(store *catalog.Store, seq uint64) (bool, error) {
	if !t.layouts && len(t.dropped) == 0 {
		return false, nil
	}
	retires, concerned := false, t.layouts
	err := store.Replay(seq, catalog.Visitor{
		Record: func(key catalog.RecordKey, value []byte) {
			if len(value) == 0 {
				retires, concerned = retires || key.Kind == catalog.StripeKind, concerned || t.dropped[string(stripe.ItemPrefix(key))]
			}
		},
	}, func(catalog.Item, bool) {})
	return retires && concerned, err
}
