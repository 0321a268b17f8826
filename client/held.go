package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
)

// A heldItem is an item that one operation reads in several steps. The operation goes on if
// a newer verdict drops the item, since providers keep a dropped copy for some time.
type heldItem struct {
	id ItemID
	// began, if not nil, is a verdict that lists the item. It is asked only if a newer one does not.
	began *Verdict
	last  atomic.Pointer[holding]
}

// A holding is where to read an item while a verdict is the latest.
type holding struct {
	verdict Hash
	item    *Item
}

// by returns the item's holders by the latest verdict. If that gives none,
// it returns the last that were known, at their present addresses.
func (h *heldItem) by(ctx context.Context, latest *Verdict) (*Item, error) {
	last := h.last.Load()
	if last != nil && last.verdict == latest.Root {
		return last.item, nil
	}
	proved := latest.client.proved
	item, err := proved.item(ctx, latest, h.id)
	dropped := errors.Is(err, ErrNotFound) || err == nil && len(item.Holders) == 0
	switch {
	case dropped && last != nil:
		item = latest.readdress(ctx, last.item)
	case dropped && h.began != nil:
		if item, err = proved.item(ctx, h.began, h.id); err != nil {
			return nil, err
		}
		item = latest.readdress(ctx, item)
	case err != nil && last != nil: // no server gives a proof just now
		return last.item, nil
	case err != nil:
		return nil, err
	}
	h.last.Store(&holding{latest.Root, item})
	return item, nil
}

// readdress returns an item of an earlier verdict with the providers' rows of this one, where those can be had.
func (v *Verdict) readdress(ctx context.Context, earlier *Item) *Item {
	item := &Item{ID: earlier.ID, Size: earlier.Size, Holders: slices.Clone(earlier.Holders)}
	for i, h := range item.Holders {
		if row, err := v.Provider(ctx, h.Provider.ID); err == nil {
			item.Holders[i].Provider = *row
		}
	}
	return item
}
