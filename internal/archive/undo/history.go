package undo

import (
	"cmp"
	"context"
	"math"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// history has the trail of each entry that a stolen or misled key has edited.
type history struct {
	changes   int
	items     map[mesh.ItemID]*itemTrail
	providers map[mesh.ProviderID]*providerTrail
	records   map[catalog.RecordKey]*recordTrail

	store   *catalog.Store
	theft   Theft
	takings *takings
	// needed has the items whose drop is undone whatever key signed it.
	needed map[mesh.ItemID]bool
	// retirements has the changes in which a misled key retires stripes.
	retirements map[uint64]bool
	// stolenUntil is the undo by which all the stolen changes that follow has seen are undone.
	stolenUntil uint64
}

// trace reads the changes since the theft began to find the entries that it concerns, and then the whole chain for those.
// So it needs no version of the catalog but v, the newest, and its memory depends only on what was edited since.
func trace(ctx context.Context, store *catalog.Store, v *catalog.Version, theft Theft, needed []mesh.ItemID) (*history, error) {
	h := &history{
		items: map[mesh.ItemID]*itemTrail{}, providers: map[mesh.ProviderID]*providerTrail{}, records: map[catalog.RecordKey]*recordTrail{},
		store: store, theft: theft, takings: newTakings(v), needed: map[mesh.ItemID]bool{}, retirements: map[uint64]bool{},
	}
	for _, id := range needed {
		h.needed[id], h.items[id] = true, new(itemTrail)
		h.takings.addItem(id, theft.After+1)
	}
	if err := eachHeader(ctx, store, theft.After, h.watch); err != nil || h.changes == 0 {
		return h, err
	}
	return h, eachHeader(ctx, store, 0, h.follow)
}

func eachHeader(ctx context.Context, store *catalog.Store, after uint64, visit func(*catalog.Header) error) error {
	for seq := after + 1; seq <= store.Head().Seq && ctx.Err() == nil; seq++ {
		h, err := store.Header(seq)
		if err == nil {
			err = visit(h)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// watch gives a trail to each entry that a stolen key's change edits, and to those in which the thief may have misled another key.
func (h *history) watch(header *catalog.Header) (err error) {
	seq, stolen := header.Seq, h.theft.covers(header)
	switch {
	case stolen && header.Signer == h.theft.Root: // a part of an undo misleads nobody, since no verdict adopts it alone
		h.changes++
	case stolen:
		h.changes++
		err = h.takings.add(h.store, seq)
	case h.changes == 0:
		return nil
	default:
		h.retirements[seq], err = h.takings.explainRetirement(h.store, seq)
	}
	return cmp.Or(err, h.store.Replay(seq, catalog.Visitor{
		Provider: func(p catalog.Provider) {
			if stolen {
				h.providers[p.ID] = new(providerTrail)
			}
		},
		Record: func(key catalog.RecordKey, _ []byte) {
			p, requested := settings.RequestedBy(key)
			if stolen || h.retirements[seq] && isOfStripes(key) || requested && h.providers[p] != nil {
				h.records[key] = new(recordTrail)
			}
		},
	}, func(it catalog.Item, dropped bool) {
		if stolen || h.authorOf(seq, it.ID, dropped) != trusted {
			h.items[it.ID] = new(itemTrail)
		}
	}))
}

// authorOf says how far another key's edit of an item is trusted.
func (h *history) authorOf(seq uint64, id mesh.ItemID, dropped bool) author {
	if h.retirements[seq] || dropped && h.needed[id] && seq > h.theft.After || !dropped && h.takings.explainRelease(id, seq) {
		return misled
	}
	return trusted
}

// follow takes a change into the trails.
func (h *history) follow(header *catalog.Header) error {
	seq, stolen := header.Seq, h.theft.covers(header)
	undoneIn, partOf := h.theft.undoneIn(header), h.theft.partOf(header)
	stolenEarlier := undoneIn != 0 // no value of an earlier thief is to come back
	if stolen || stolenEarlier {
		h.stolenUntil = max(h.stolenUntil, cmp.Or(undoneIn, math.MaxUint64))
	}
	// An undo that left some stolen changes standing has trusted those, so what it puts back may be a thief's.
	misledUndo := partOf != 0 && partOf < h.stolenUntil
	// An undo has dealt with its own thief's edits of items, unless the present thief had edited them too by then.
	overlaps := (stolenEarlier || misledUndo) && h.takings.began(max(undoneIn, partOf))
	return h.store.Replay(seq, catalog.Visitor{
		Provider: func(p catalog.Provider) {
			if t := h.providers[p.ID]; t != nil {
				if misledUndo && t.now.Retired && !p.Retired { // the archive needs its copies
					t.trusted.Retired = false
				}
				t.edit(seq, p, stolen || (stolenEarlier || misledUndo) && t.known)
			}
		},
		Record: func(key catalog.RecordKey, value []byte) {
			if t := h.records[key]; t != nil {
				p, requested := settings.RequestedBy(key)
				ofThief := stolen || stolenEarlier || misledUndo && t.stolen
				t.edit(key, value, ofThief || h.retirements[seq] && isOfStripes(key) || requested && h.providers[p].isImpersonated())
			}
		},
	}, func(it catalog.Item, dropped bool) {
		if t := h.items[it.ID]; t != nil && (stolen || overlaps) {
			t.edit(it, dropped, thief, true)
		} else if t != nil {
			t.edit(it, dropped, h.authorOf(seq, it.ID, dropped), h.takings.began(seq))
		}
	})
}
