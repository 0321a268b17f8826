package health

import (
	"hash/maphash"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A codingIndex answers for a scan of the whole catalog what would otherwise take a look-up for each item.
// It has one entry for each stripe, and none for a shard or an item.
type codingIndex struct {
	listed map[stripe.ID]bool
	// onlyShards has each size that some shards have. It is true if every listed item of that size is one of them.
	onlyShards map[uint64]bool
}

// newCodingIndex reads all stripes and items once. For each size it compares the shards with the
// listed items by a sum of their hashes, whose random key keeps anyone from making two sets agree.
func newCodingIndex(v *catalog.Version) (*codingIndex, error) {
	x := &codingIndex{listed: map[stripe.ID]bool{}, onlyShards: map[uint64]bool{}}
	seed, sums := maphash.MakeSeed(), map[uint64]uint64{}
	hash := func(id mesh.ItemID) uint64 { return maphash.Comparable(seed, id) }
	err := stripe.Each(v, func(id stripe.ID, s stripe.Stripe) error {
		x.listed[id] = true
		for _, shard := range s.Shards {
			sums[id.ShardSize()] += hash(shard)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = v.Items(func(it catalog.Item) error {
		if sum, has := sums[it.Size]; has {
			sums[it.Size] = sum - hash(it.ID)
		}
		return nil
	})
	for size, difference := range sums {
		x.onlyShards[size] = difference == 0
	}
	return x, err
}
