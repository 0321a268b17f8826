package health

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"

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
	layouts    readAhead
}

// newCodingIndex reads all stripes and items once. For each size it compares the shards with the
// listed items by a sum of their hashes, whose random key keeps anyone from making two sets agree.
func newCodingIndex(v *catalog.Version) (*codingIndex, error) {
	x := &codingIndex{listed: map[stripe.ID]bool{}, onlyShards: map[uint64]bool{}, layouts: readAhead{Version: v, width: 1}}
	if v.Totals().Items > 1<<22 {
		x.layouts.width = 2
	}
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

// A readAhead reads the records of layouts. Once two items in a row begin with the same bytes,
// it reads the records of all that do, since a scan will ask for those next.
type readAhead struct {
	*catalog.Version
	width int // of that beginning

	mu            sync.Mutex
	asked, loaded []byte
	records       []layoutRecord // is replaced, and never changed
}

type layoutRecord struct {
	id    catalog.RecordID
	value []byte
}

// Records implements catalog.RecordReader, for a prefix of an item's ID.
func (r *readAhead) Records(kind uint8, prefix []byte, visit func(catalog.RecordID, []byte) error) error {
	records, loaded := r.beginningWith(prefix[:r.width])
	if !loaded || kind != catalog.LayoutKind {
		return r.Version.Records(kind, prefix, visit)
	}
	first, _ := slices.BinarySearchFunc(records, prefix, func(record layoutRecord, prefix []byte) int { return bytes.Compare(record.id[:], prefix) })
	for ; first < len(records) && bytes.HasPrefix(records[first].id[:], prefix); first++ {
		if err := visit(records[first].id, records[first].value); err != nil {
			return err
		}
	}
	return nil
}

func (r *readAhead) beginningWith(start []byte) (_ []layoutRecord, loaded bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if bytes.Equal(start, r.loaded) {
		return r.records, true
	} else if !bytes.Equal(start, r.asked) {
		r.asked = append(r.asked[:0], start...)
		return nil, false
	}
	records := make([]layoutRecord, 0, len(r.records))
	err := r.Version.Records(catalog.LayoutKind, start, func(id catalog.RecordID, value []byte) error {
		records = append(records, layoutRecord{id, value})
		return nil
	})
	if err == nil {
		r.loaded, r.records = bytes.Clone(start), records
	}
	return records, err == nil
}
