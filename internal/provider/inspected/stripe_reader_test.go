package inspected_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAReadOfAStripeWaitsOutAPauseOfAllItsHolders(t *testing.T) {
	data := stripetest.Bytes(1, 8<<20)
	coded := stripetest.Pack(t, stripe.Code{K: 4, N: 8}, data)
	withWorld(t, func(w *world) {
		s := shards.Stripe{Stripe: coded.Stripe}
		for i, shard := range coded.Bytes {
			h, b := w.host(), &blob{data: shard}
			b.id, b.Item = content.InMemory(shard)
			h.shards, h.wrap = []*blob{b}, throttled(500_000)
			s.Holders = append(s.Holders, shards.Holder{Holder: download.Holder{Source: h.at}, Provider: mesh.ProviderID(i), Shard: i})
			time.AfterFunc(time.Second, func() { w.post(h, w.order(h, inspection.Pause, b, nil)) })
		}
		item := shards.Item{ID: content.ID(data), Size: uint64(len(data)), Layouts: []stripe.Layout{coded.Layout(0)}}
		item.Stripe = func(context.Context, stripe.ID) (shards.Stripe, error) { return s, nil }
		var got bytes.Buffer
		began := time.Now()
		shares, err := shards.NewReader(w.client).Item(w.t.Context(), item, 0, item.Size, &got)
		if took := time.Since(began); err != nil || !bytes.Equal(got.Bytes(), data) || took < 4*answerTime || took > 6*answerTime {
			t.Errorf("got %d bytes in %v, and %v", got.Len(), took, err)
		}
		for _, share := range shares {
			if share.Err != nil {
				t.Errorf("shard %d is reported with %v", share.Shard, share.Err)
			}
		}
	})
}
