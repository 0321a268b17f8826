package client

import (
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// Layout says where in some stripes an item's bytes lie.
type Layout = stripe.Layout

// SoundLayouts returns those of an item's layouts that could stand in for a whole copy. item is from v.Item.
// In each of their stripes, the shards that have been audited and pass are as many as those at which the
// archive rebuilds, and are at different providers. Only a read shows that a layout gives the item.
func (v *Verdict) SoundLayouts(ctx context.Context, item *Item) ([]Layout, error) {
	if len(item.Layouts) == 0 {
		return nil, nil
	}
	provers, err := v.proversInForce(ctx)
	if provers == nil {
		return nil, err
	}
	sound := map[StripeID]bool{}
	for _, s := range item.Stripes {
		audited, err := provers[len(provers)-1].Stripe(ctx, s.ID)
		if errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		sound[s.ID] = v.soundShards(s, audited) >= s.Code.RebuildAt()
	}
	return slices.DeleteFunc(slices.Clone(item.Layouts), func(l Layout) bool {
		return slices.ContainsFunc(l, func(e stripe.Extent) bool { return !sound[e.Stripe] })
	}), nil
}

// soundShards counts the shards that have a sound copy, and no provider twice.
func (v *Verdict) soundShards(newest, audited *Stripe) int {
	counted := map[ProviderID]bool{}
	for i, shard := range newest.Shards {
		for _, h := range shard.Holders {
			if !counted[h.Provider.ID] && v.isSound(h, &audited.Shards[i]) {
				counted[h.Provider.ID] = true
				break
			}
		}
	}
	return len(counted)
}

// hasSoundLayout reports whether an item has any of SoundLayouts.
func (v *Verdict) hasSoundLayout(ctx context.Context, id ItemID) (bool, error) {
	item, err := v.Item(ctx, id)
	if err != nil {
		return false, err
	}
	layouts, err := v.SoundLayouts(ctx, item)
	return len(layouts) > 0, err
}
