package shards

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// Proved returns a stripe with the holders that a verdict proves, in random order. Source gives each its address and tier.
func Proved(proved *proof.StripeVerdict, source func(proof.Holder) download.Holder) Stripe {
	s := Stripe{Stripe: proved.Stripe(), Holders: make([]Holder, 0, len(proved.Shards))}
	for _, i := range rand.Perm(len(proved.Shards)) {
		for _, h := range proved.Shards[i].Holders {
			s.Holders = append(s.Holders, Holder{Holder: source(h), Provider: h.Provider.ID, Shard: i})
		}
	}
	return s
}

// ByVerdict returns the holder of a copy or shard, as a last resort unless the verdict passes it.
func ByVerdict(h proof.Holder) download.Holder {
	p := &h.Provider
	from := download.Holder{Source: fetch.Source{URL: p.URL, Stock: p.Stock, Key: p.Key}, Name: p.Name}
	if !h.Status.Passes() {
		from.Tier = download.LastResort
	}
	return from
}

// Download returns what download.Range needs to read an item from its whole copies and the stripes that came with it.
func (r *Reader) Download(item *proof.ItemVerdict) download.Item {
	coded := Item{ID: item.ID, Size: item.Size, Layouts: item.Layouts}
	coded.Stripe = func(_ context.Context, id stripe.ID) (Stripe, error) {
		i := slices.IndexFunc(item.Stripes, func(s *proof.StripeVerdict) bool { return s.ID == id })
		if i < 0 {
			return Stripe{}, fmt.Errorf("the verdict does not list stripe %s", id)
		}
		return Proved(item.Stripes[i], ByVerdict), nil
	}
	from := download.Item{ID: item.ID, Size: item.Size, Coded: r.Source(coded).Ways()}
	for _, h := range item.Holders {
		from.Holders = append(from.Holders, ByVerdict(h))
	}
	return from
}
