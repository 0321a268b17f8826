package undo

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// A thief can have the archive's own repair give bytes up, often within a day. Repair retires the stripe of an item that the
// thief has dropped. It also retires a stripe, or releases whole copies, for one that the thief has stored at its own providers.
// Daemons keep those bytes for a week. So such a change is undone too, whatever key signed it. Repair later gives up again what is still not needed.

// takings are what the stolen keys have done so far that can make a stripe or a copy look needless.
type takings struct {
	// items has those that they have dropped or given a layout, by the starts of their IDs.
	items map[string]bool
	// layouts says that they have deleted some layout.
	layouts bool
}

// add takes in a change of a stolen key.
func (t *takings) add(store *catalog.Store, seq uint64) error {
	return store.Replay(seq, catalog.Visitor{
		Record: func(key catalog.RecordKey, value []byte) {
			if key.Kind == catalog.LayoutKind {
				t.items[string(stripe.ItemPrefix(key))], t.layouts = true, t.layouts || len(value) == 0
			}
		},
	}, func(it catalog.Item, dropped bool) {
		if dropped {
			t.items[string(stripe.PrefixOf(it.ID))] = true
		}
	})
}

// misled reports whether another key's change retires a stripe, or releases all of an item's copies, that the takings may have made to look needless.
func (t *takings) misled(store *catalog.Store, seq uint64) (bool, error) {
	if len(t.items) == 0 {
		return false, nil
	}
	var retires, concerned bool
	onlyReleases := true
	err := store.Replay(seq, catalog.Visitor{
		Record: func(key catalog.RecordKey, value []byte) {
			if len(value) == 0 {
				retires, concerned = retires || key.Kind == catalog.StripeKind, concerned || t.items[string(stripe.ItemPrefix(key))]
			}
		},
	}, func(it catalog.Item, dropped bool) {
		onlyReleases, concerned = onlyReleases && !dropped && len(it.Holders) == 0, concerned || t.items[string(stripe.PrefixOf(it.ID))]
	})
	return retires && (concerned || t.layouts) || onlyReleases && concerned, err
}

// isOfStripes reports whether a record says where coded items lie.
func isOfStripes(key catalog.RecordKey) bool {
	return key.Kind == catalog.StripeKind || key.Kind == catalog.LayoutKind
}
