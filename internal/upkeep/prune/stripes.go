package prune

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

// A whole copy may give way to stripes. A shard is an ordinary item: it goes once another holder has served that very
// shard, or once the archive has dropped it with its stripe. So a shard that has no other holder stays until it is rebuilt.

// readFromStripes returns nil if one of an item's sound layouts has just given all of it.
// It uses the run's fetcher and not the client's, so that a daemon's read gives way to its challenges.
func (p *Run) readFromStripes(ctx context.Context, v *client.Verdict, item *client.Item) error {
	layouts, err := v.SoundLayouts(ctx, item)
	if err != nil {
		return err
	} else if len(layouts) == 0 {
		return errors.New("too few shards of its stripe pass")
	}
	shares, err := p.shards.Item(ctx, shards.Item{
		ID: item.ID, Size: item.Size, Layouts: layouts,
		Stripe: func(ctx context.Context, id client.StripeID) (shards.Stripe, error) { return passingShards(ctx, v, id) },
	}, 0, item.Size, io.Discard)
	for _, share := range shares {
		if errors.Is(share.Err, content.ErrMismatch) {
			_ = v.ReportDamage(ctx, share.Provider, share.ID, share.FailedAt) // the next read reports it again
		}
	}
	if err != nil {
		return fmt.Errorf("its stripe did not give it: %w", err)
	}
	return nil
}

// passingShards returns a stripe with its passing holders, in random order.
func passingShards(ctx context.Context, v *client.Verdict, id client.StripeID) (shards.Stripe, error) {
	proved, err := v.Stripe(ctx, id)
	if err != nil {
		return shards.Stripe{}, err
	}
	s := shards.Stripe{Stripe: proved.Stripe()}
	for _, i := range rand.Perm(len(proved.Shards)) {
		for _, h := range proved.Shards[i].Passing() {
			from := download.Holder{Source: fetch.Source{URL: h.Provider.URL, Stock: h.Provider.Stock}, Name: h.Provider.Name}
			s.Holders = append(s.Holders, shards.Holder{Holder: from, Provider: h.Provider.ID, Shard: i})
		}
	}
	return s, nil
}
