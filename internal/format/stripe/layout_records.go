package stripe

import (
	"encoding/binary"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A layout has a record for each extent. Its ID is the start of the item's, the start of a hash of the
// item and the whole layout, and the number of the extent. So an item can have several layouts, and none is ever edited.
const (
	itemBytes = 21
	nameBytes = itemBytes + 8
	// MaxExtents is the most stripes that one layout can span.
	MaxExtents = 1 << 16
)

var extentKind = catalog.NewRecordKind(catalog.LayoutKind, "layout", Extent.write, readExtent)

func (e Extent) write(w *wire.Writer) {
	w.Fixed(e.Stripe[:])
	w.Uint(e.Offset)
	w.Uint(e.Length)
}

func readExtent(r *wire.Reader) (e Extent) {
	r.Fixed(e.Stripe[:])
	e.Offset, e.Length = r.UintUpTo(MaxShards*MaxRows*CellSize), r.UintUpTo(MaxShards*MaxRows*CellSize)
	return e
}

// DecodeExtent returns the extent in the value of a layout's record, and whether there is one.
func DecodeExtent(value []byte) (Extent, bool) {
	e, malformed := extentKind.Decode(value)
	return e, malformed == nil
}

// Encode returns the extents' records, joined.
func (l Layout) Encode() []byte {
	var w wire.Writer
	for _, e := range l {
		e.write(&w)
	}
	return w.Buf
}

// DecodeLayout is the inverse of Encode.
func DecodeLayout(data []byte) (l Layout, err error) {
	r := wire.NewReader("layout", data)
	for r.Left() > 0 && r.Err() == nil && len(l) < MaxExtents {
		l = append(l, readExtent(r))
	}
	return l, r.Close()
}

// A layoutName is what the IDs of a layout's records begin with.
type layoutName [nameBytes]byte

func (l Layout) name(item mesh.ItemID) (name layoutName) {
	hash := mesh.Sum("stripe/layout", item[:], l.Encode())
	copy(name[:], item[:itemBytes])
	copy(name[itemBytes:], hash[:])
	return name
}

func (n layoutName) record(extent int) catalog.RecordID {
	return catalog.RecordID(binary.BigEndian.AppendUint16(n[:], uint16(extent)))
}

// PutLayout makes a draft list one more layout of an item. It must have at most MaxExtents extents.
func PutLayout(d *catalog.Draft, item mesh.ItemID, l Layout) {
	if len(l) > MaxExtents {
		panic(fmt.Sprintf("stripe: a layout cannot have %d extents", len(l)))
	}
	name := l.name(item)
	for i, e := range l {
		extentKind.Put(d, name.record(i), e)
	}
}

// DeleteLayout makes a draft delete one of an item's layouts.
func DeleteLayout(d *catalog.Draft, item mesh.ItemID, l Layout) {
	name := l.name(item)
	for i := range l {
		extentKind.Delete(d, name.record(i))
	}
}

// Layouts returns the layouts of an item with the given size. It has two while it is being repacked, and may
// have more after an undo. Records that do not hash to their ID, or do not add up to the item, list nothing.
//
// Any key that may store can list a layout, so only a read shows that one is true.
func Layouts(from catalog.RecordReader, item mesh.ItemID, size uint64) (all []Layout, err error) {
	var current layoutName
	var joined Layout
	var length uint64
	err = from.Records(catalog.LayoutKind, item[:itemBytes], func(record catalog.RecordID, value []byte) error {
		if layoutName(record[:]) != current {
			current, joined, length = layoutName(record[:]), nil, 0
		}
		e, malformed := extentKind.Decode(value)
		if malformed == nil && e.Length > 0 {
			joined, length = append(joined, e), length+e.Length
			if length == StoredSize(size) && joined.name(item) == current {
				all = append(all, joined)
			}
		}
		return nil
	})
	return all, err
}

// ItemPrefix returns the start of the ID of the item that a layout's record is about, or nil for any other record.
func ItemPrefix(key catalog.RecordKey) []byte {
	if key.Kind != catalog.LayoutKind {
		return nil
	}
	return key.ID[:itemBytes]
}

// PrefixOf returns what ItemPrefix does for the records of an item's layouts.
func PrefixOf(item mesh.ItemID) []byte { return item[:itemBytes] }

// EachExtent calls visit for each extent of every layout, with its key and in the order of the items' IDs, until it returns an error.
// It is the quick way to add up what the stripes hold. It does not check that the layouts are whole, or their items listed.
func EachExtent(from catalog.RecordReader, visit func(catalog.RecordKey, Extent) error) error {
	return EachExtentOf(from, nil, visit)
}

// EachExtentOf is EachExtent for the items whose IDs begin with some bytes, which are at most those of PrefixOf.
func EachExtentOf(from catalog.RecordReader, prefix []byte, visit func(catalog.RecordKey, Extent) error) error {
	return from.Records(catalog.LayoutKind, prefix, func(record catalog.RecordID, value []byte) error {
		if e, is := DecodeExtent(value); is {
			return visit(extentKind.Key(record), e)
		}
		return nil
	})
}
