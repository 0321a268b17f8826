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
	// listedBy is the verdict that proved the item. It is an earlier one if the item has been dropped.
	listedBy *Verdict
}

// heldAt returns an item that is held by the verdict which routed it. Nothing in a hint may outlive its read.
func heldAt(r routed) *heldItem {
	h := &heldItem{id: r.item.ID}
	h.last.Store(&holding{r.verdict.Root, r.item, r.verdict})
	return h
}

// hold returns an item by the latest verdict.
func (c *Client) hold(ctx context.Context, h *heldItem) (*Item, error) {
	v, err := c.recent(ctx)
	if err != nil {
		return nil, err
	}
	return h.by(ctx, v)
}

// by returns the item's holders by the latest verdict. If that gives none,
// it returns the last that were known, at their present addresses.
func (h *heldItem) by(ctx context.Context, latest *Verdict) (*Item, error) {
	last := h.last.Load()
	if last != nil && last.verdict == latest.Root {
		return last.item, nil
	}
	proved, listedBy := latest.client.proved, latest
	item, err := proved.item(ctx, latest, h.id)
	dropped := errors.Is(err, ErrNotFound) || err == nil && len(item.Holders)+len(item.Layouts) == 0
	switch {
	case dropped && last != nil:
		item, listedBy = latest.readdress(ctx, last.item), last.listedBy
	case dropped && h.began != nil:
		if item, err = proved.item(ctx, h.began, h.id); err != nil {
			return nil, err
		}
		item, listedBy = latest.readdress(ctx, item), h.began
	case err != nil && last != nil: // no server gives a proof just now
		return last.item, nil
	case err != nil:
		return nil, err
	}
	h.last.Store(&holding{latest.Root, item, listedBy})
	return item, nil
}

// stripe returns one of the stripes of an item that by has returned. If the latest verdict
// does not give it, it comes from the one that listed the item.
func (h *heldItem) stripe(ctx context.Context, latest *Verdict, id StripeID) (*Stripe, error) {
	s, err := latest.Stripe(ctx, id)
	if earlier := h.last.Load().listedBy; err != nil && earlier.Root != latest.Root {
		if s, err := earlier.Stripe(ctx, id); err == nil {
			return s, nil
		}
	}
	return s, err
}

// readdress returns an item of an earlier verdict with the providers' rows of this one, where those can be had.
func (v *Verdict) readdress(ctx context.Context, earlier *Item) *Item {
	item := &Item{ID: earlier.ID, Size: earlier.Size, Holders: slices.Clone(earlier.Holders), Layouts: earlier.Layouts}
	for i, h := range item.Holders {
		if row, err := v.Provider(ctx, h.Provider.ID); err == nil {
			item.Holders[i].Provider = *row
		}
	}
	return item
}
