package route

import (
	"context"
	"io"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// addStripes lets the fetch read the input from any stripes that it lies in.
func (s *sources) addStripes(view audit.View, probe bool) error {
	coded, err := shards.ItemIn(view.Catalog, s.item.ID, s.item.Size, nil)
	if err != nil {
		return err
	}
	listed := coded.Stripe
	coded.Stripe = func(ctx context.Context, id stripe.ID) (shards.Stripe, error) {
		found, err := listed(ctx, id)
		for i, h := range found.Holders {
			found.Holders[i].Source = source(&view, h.Provider)
		}
		return found, err
	}
	s.stripes = shards.NewBackgroundReader(s).Source(coded)
	for _, way := range s.stripes.Ways() {
		if probe {
			way = onlyTheStart(way)
		}
		s.item.Coded = append(s.item.Coded, way)
	}
	return nil
}

// onlyTheStart keeps a probe, which stops at its first bytes, from fetching a whole window.
func onlyTheStart(way download.Way) download.Way {
	return func(ctx context.Context, w io.Writer, offset, length uint64, patient bool) error {
		return way(ctx, w, offset, min(length, content.GroupSize), patient)
	}
}

// shardShares returns what the holders of shards have done.
func (s *sources) shardShares() []shards.Share {
	if s.stripes == nil {
		return nil
	}
	return s.stripes.Shares
}
