package shards

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Catalog is what finding holders needs of a *catalog.Version.
type Catalog interface {
	catalog.RecordReader
	Item(mesh.ItemID) (catalog.Item, bool, error)
	Providers() []catalog.Provider
}

// A Ranking gives the holder of a shard its tier. With a nil one, all are preferred.
type Ranking func(shard mesh.ItemID, h catalog.Holder) download.Tier

// StripeIn returns a stripe with the holders that a catalog lists, in random order.
func StripeIn(c Catalog, s stripe.Stripe, rank Ranking) (Stripe, error) {
	found := Stripe{Stripe: s}
	for _, i := range rand.Perm(len(s.Shards)) {
		shard, _, err := c.Item(s.Shards[i])
		if err != nil {
			return Stripe{}, err
		}
		for _, placed := range shard.Holders {
			p := &c.Providers()[placed.Provider]
			h := Holder{Provider: p.ID, Shard: i}
			h.Source, h.Name = fetch.Source{URL: p.URL, Stock: p.Kind == catalog.Stock, Key: p.Key}, p.Name
			if rank != nil {
				h.Tier = rank(shard.ID, placed)
			}
			found.Holders = append(found.Holders, h)
		}
	}
	return found, nil
}

// ItemIn returns an item with the layouts that a catalog lists, which may be none.
func ItemIn(c Catalog, id mesh.ItemID, size uint64, rank Ranking) (Item, error) {
	layouts, err := stripe.Layouts(c, id, size)
	return Item{ID: id, Size: size, Layouts: layouts, Stripe: func(_ context.Context, id stripe.ID) (Stripe, error) {
		s, found, err := stripe.Get(c, id)
		if err != nil {
			return Stripe{}, err
		} else if !found {
			return Stripe{}, fmt.Errorf("the catalog does not list stripe %s", id)
		}
		return StripeIn(c, s, rank)
	}}, err
}
