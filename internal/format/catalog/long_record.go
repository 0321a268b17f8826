package catalog

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A LongKind is a kind of record whose values are cut into parts. A part's ID is the start of the value's name, and then its index.
type LongKind struct{ RecordKind[[]byte] }

// PartNameBytes is how much of a value's name counts.
const PartNameBytes = len(RecordID{}) - 3

// NewLongKind declares such a kind.
func NewLongKind(number uint8, name string) LongKind {
	write := func(part []byte, w *wire.Writer) { w.Fixed(part) }
	return LongKind{NewRecordKind(number, name, write, func(r *wire.Reader) []byte { return r.Take(r.Left()) })}
}

// PutWhole makes a draft add a value. The parts of a longer one with that name must be deleted first.
func (k LongKind) PutWhole(d *Draft, name [32]byte, value []byte) {
	index := 0
	for part := range slices.Chunk(value, MaxRecordBytes) {
		id := HashID(name)
		id[PartNameBytes], id[PartNameBytes+1], id[PartNameBytes+2] = byte(index>>16), byte(index>>8), byte(index)
		k.Put(d, id, part)
		index++
	}
}

// GetWhole returns a value, or nil if there is none.
func (k LongKind) GetWhole(from RecordReader, name [32]byte) (value []byte, err error) {
	err = k.EachWithPrefix(from, name[:PartNameBytes], func(_ RecordID, part []byte) error {
		value = append(value, part...)
		return nil
	})
	return value, err
}

// AllWhole returns the values whose names begin with some bytes. The names are filled up with zeros.
func (k LongKind) AllWhole(from RecordReader, prefix []byte) (map[[32]byte][]byte, error) {
	values := map[[32]byte][]byte{}
	return values, k.EachWithPrefix(from, prefix, func(id RecordID, part []byte) error {
		var name [32]byte
		copy(name[:], id[:PartNameBytes])
		values[name] = append(values[name], part...)
		return nil
	})
}

// DeleteWhole makes a draft delete the values whose names begin with some bytes, but for those that it puts later.
func (k LongKind) DeleteWhole(d *Draft, from RecordReader, prefix []byte) error {
	return k.EachWithPrefix(from, prefix, func(id RecordID, _ []byte) error {
		k.Delete(d, id)
		return nil
	})
}

// DeleteAll is DeleteWhole for every value of the kind.
func (k LongKind) DeleteAll(d *Draft, from RecordReader) error { return k.DeleteWhole(d, from, nil) }
