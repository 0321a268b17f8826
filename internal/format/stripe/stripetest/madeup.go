package stripetest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// ItemsInStripe is how many items a full stripe of 32-of-80 has in the design: 12 million in 224,000.
const ItemsInStripe = 54

// AnyID returns an ID that no bytes have.
func AnyID(rng *rand.Rand) (id mesh.ItemID) {
	for word := range slices.Chunk(id[:], 8) {
		binary.BigEndian.PutUint64(word, rng.Uint64())
	}
	return id
}

// MadeUp adds a full stripe to a draft, with the layouts of so many items of uneven sizes. No bytes have their IDs.
// It returns the shards and then the items, for the caller to list. holder gives the holder of each shard.
//
// All such stripes have the same number of rows, so as many share a size of shards as ever can.
func MadeUp(rng *rand.Rand, d *catalog.Draft, code stripe.Code, items int, holder func(shard int) catalog.Holder) (s stripe.Stripe, listed []catalog.Item) {
	s = stripe.Stripe{Code: code, Length: code.Capacity(), Contents: mesh.Hash(AnyID(rng))}
	holders := make([]catalog.Holder, code.N)
	for i := range holders {
		s.Shards, holders[i] = append(s.Shards, AnyID(rng)), holder(i)
		listed = append(listed, catalog.Item{ID: s.Shards[i], Size: s.ShardSize(), Holders: holders[i : i+1 : i+1]})
	}
	stripe.Put(d, s)
	for id, offset := s.ID(), uint64(stripe.CellSize); items > 0; items-- {
		share := (s.Length - offset) / uint64(items)
		it := catalog.Item{ID: AnyID(rng), Size: share - share/16 - rng.Uint64N(share/2)*rng.Uint64N(2)}
		stripe.PutLayout(d, it.ID, stripe.Layout{{Stripe: id, Offset: offset, Length: stripe.StoredSize(it.Size)}})
		listed, offset = append(listed, it), offset+stripe.StoredSize(it.Size)
	}
	return s, listed
}

// Daemons returns up to 131,072 providers with keys that nobody has. Each is a home of its own, at an address that is reserved for benchmarks.
func Daemons(rng *rand.Rand, n int) []catalog.Provider {
	all := make([]catalog.Provider, n)
	for i := range all {
		url := fmt.Sprintf("http://198.%d.%d.%d:7601", 18+i>>16, byte(i), byte(i>>8))
		all[i] = catalog.Provider{ID: mesh.ProviderID(i), Name: fmt.Sprint("provider-", i), URL: url, Key: keys.SignKey(AnyID(rng))}
	}
	return all
}

// AtRandom returns a holder function for MadeUp that gives each stripe's shards to different providers from first to before limit.
func AtRandom(rng *rand.Rand, first, limit mesh.ProviderID, due mesh.Epoch) func(shard int) catalog.Holder {
	var taken []mesh.ProviderID
	return func(shard int) catalog.Holder {
		for taken = taken[:shard]; len(taken) == shard; {
			if p := first + mesh.ProviderID(rng.IntN(int(limit-first))); !slices.Contains(taken, p) {
				taken = append(taken, p)
			}
		}
		return catalog.Holder{Provider: taken[shard], Due: due}
	}
}
