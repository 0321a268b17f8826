package world

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/synth"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The shards of the founding stripes are synthetic items, so their challenges have real proofs.
// The coded items in those stripes have records and layouts, but no bytes have their IDs.

// stripesInPart is for how many stripes' items one change has layouts.
const stripesInPart = 28_000

// Shards returns the number of shards in the founding catalog.
func (w *World) Shards() int { return w.Stripes * scenario.StripeCode.N }

// FirstShard returns the number that the first shard of stripe s has in Content. The others follow it.
func (w *World) FirstShard(s int) int { return w.Items + s*scenario.StripeCode.N }

// ShardHolders appends the holder of each shard of stripe s.
func (w *World) ShardHolders(holders []mesh.ProviderID, s int) []mesh.ProviderID {
	for try := uint64(s) << 32; len(holders) < scenario.StripeCode.N; try++ {
		if p := w.drawProvider(synth.Uniform(w.Seed, streamShards, try)); !slices.Contains(holders, p) {
			holders = append(holders, p)
		}
	}
	return holders
}

// CodedItems returns the number of items that lie only in stripes.
func (w *World) CodedItems() int { return w.Stripes * stripetest.ItemsInStripe }

// Coded returns the nth of those items, and its offset in its stripe.
func (w *World) Coded(n int) (it catalog.Item, offset uint64) {
	var random rand.PCG
	random.Seed(w.Seed^streamCodedID, uint64(n)*0x9e3779b97f4a7c15)
	for at := 0; at < len(it.ID); at += 8 {
		binary.BigEndian.PutUint64(it.ID[at:], random.Uint64())
	}
	rows, _ := w.Content.StripeShape(n / stripetest.ItemsInStripe)
	room := uint64(rows-1) * scenario.StripeCode.RowSize() / stripetest.ItemsInStripe
	it.Size = room - room/16 - uint64(synth.Uniform(w.Seed, streamCodedSize, uint64(n))*float64(room/2))
	return it, stripe.CellSize + uint64(n%stripetest.ItemsInStripe)*room
}

func (w *World) layoutParts() int { return (w.Stripes + stripesInPart - 1) / stripesInPart }

func (all *itemList) stripe(number int) stripe.Stripe {
	rows, trailer := all.Content.StripeShape(number)
	s := stripe.Stripe{Code: scenario.StripeCode, Length: uint64(rows) * scenario.StripeCode.RowSize(), Shards: all.ids[all.FirstShard(number):all.FirstShard(number+1)]}
	s.Contents = mesh.Hash(s.Shards[0])
	binary.BigEndian.PutUint16(s.Contents[:], uint16(trailer)) // these bytes fix the length of a shard's end
	return s
}

// putStripes makes a draft list all stripes, and returns their IDs.
func (all *itemList) putStripes(draft *catalog.Draft) []stripe.ID {
	names := make([]stripe.ID, all.Stripes)
	onAllCores(all.Stripes, func(s int) { names[s] = all.stripe(s).ID() })
	for s := range all.Stripes {
		stripe.Put(draft, all.stripe(s))
	}
	return names
}

// layouts returns a change with the layouts of one range of IDs, so that no part of the tree is written twice.
func (w *World) layouts(part int, stripes []stripe.ID) (draft catalog.Draft) {
	for n := range w.CodedItems() {
		if it, offset := w.Coded(n); int(it.ID[0])*w.layoutParts()/256 == part {
			stripe.PutLayout(&draft, it.ID, stripe.Layout{{Stripe: stripes[n/stripetest.ItemsInStripe], Offset: offset, Length: stripe.StoredSize(it.Size)}})
		}
	}
	return draft
}
