package stripe

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A stripe is cut into records, whose IDs are the stripe's and then the number of the part.
// The ID is a hash of the whole, so a reader can tell a stripe from whatever else a stolen key writes there.
var stripeKind = catalog.NewRecordKind(catalog.StripeKind, "stripe",
	func(part []byte, w *wire.Writer) { w.Fixed(part) }, func(r *wire.Reader) []byte { return r.Take(r.Left()) })

func partID(id ID, part int) (record catalog.RecordID) {
	copy(record[:], id[:])
	record[len(id)] = byte(part)
	return record
}

// Put makes a draft list a stripe. The same change must list its shards, as items: a working key
// cannot make a shard of an item that is listed already.
func Put(d *catalog.Draft, s Stripe) {
	id := s.ID()
	for i, part := range s.parts() {
		stripeKind.Put(d, partID(id, i), part)
	}
}

// Delete makes a draft delete a stripe's records. The same change should drop its shards.
func Delete(d *catalog.Draft, s Stripe) {
	id := s.ID()
	for i := range s.parts() {
		stripeKind.Delete(d, partID(id, i))
	}
}

// parts returns the values of the stripe's records. Each ends in whole IDs of shards, as catalog.StripeKind requires.
func (s Stripe) parts() [][]byte {
	const shardsInPart, idSize = 60, len(mesh.ItemID{})
	whole := s.Encode()
	first := len(whole) - idSize*max(len(s.Shards)-shardsInPart, 0)
	return slices.AppendSeq([][]byte{whole[:first]}, slices.Chunk(whole[first:], shardsInPart*idSize))
}

// Get returns a stripe, and whether the catalog lists it. Records that do not hash to their ID list nothing.
func Get(from catalog.RecordReader, id ID) (s Stripe, found bool, err error) {
	err = eachWithPrefix(from, id[:], nil, func(_ ID, listed Stripe) error {
		s, found = listed, true
		return nil
	})
	return s, found, err
}

// Each calls visit for each stripe, by rising ID, until it returns an error.
func Each(from catalog.RecordReader, visit func(ID, Stripe) error) error {
	return eachWithPrefix(from, nil, nil, visit)
}

// EachOfShardSize is Each for the stripes whose shards have a size.
func EachOfShardSize(from catalog.RecordReader, size uint64, visit func(ID, Stripe) error) error {
	return eachWithPrefix(from, sizePrefix(size), nil, visit)
}

func sizePrefix(size uint64) []byte { return binary.BigEndian.AppendUint32(nil, uint32(size)) }

// Any reports whether the catalog has a record of some stripe.
func Any(from catalog.RecordReader) (bool, error) {
	errFound := errors.New("there is a stripe")
	err := from.Records(catalog.StripeKind, nil, func(catalog.RecordID, []byte) error { return errFound })
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}

// eachWithPrefix visits the stripes whose IDs have a prefix, and one of whose records contains some bytes.
func eachWithPrefix(from catalog.RecordReader, prefix, containing []byte, visit func(ID, Stripe) error) error {
	var current ID
	var parts [][]byte
	return from.Records(catalog.StripeKind, prefix, func(record catalog.RecordID, part []byte) error {
		if ID(record[:]) != current {
			current, parts = ID(record[:]), parts[:0]
		}
		parts = append(parts, part)
		if !slices.ContainsFunc(parts, func(part []byte) bool { return bytes.Contains(part, containing) }) {
			return nil
		}
		if s, malformed := Decode(slices.Concat(parts...)); malformed == nil && s.ID() == current && slices.EqualFunc(parts, s.parts(), bytes.Equal) {
			return visit(current, s)
		}
		return nil
	})
}

// ShardOf returns the stripe that an item is a shard of, and its index there, if there is one.
// It reads only the stripes whose shards have the item's size.
func ShardOf(from catalog.RecordReader, item mesh.ItemID, size uint64) (s Stripe, index int, found bool, err error) {
	if !MayBeShardSize(size) {
		return s, 0, false, nil
	}
	err = eachWithPrefix(from, sizePrefix(size), item[:], func(_ ID, candidate Stripe) error {
		if i := slices.Index(candidate.Shards, item); i >= 0 && !found {
			s, index, found = candidate, i, true
		}
		return nil
	})
	return s, index, found, err
}
