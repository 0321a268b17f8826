package settings

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Before typed records, a setting was listed like items of one byte with no holders. Such an entry's ID has
// a mark, one byte for the kind, a number of four bytes, and a key. This release reads that form, since auditors
// and daemons upgrade before the archive does. It writes it only to finish what an interrupted command owes.
const (
	mark     = "\x00\x00\x00\x00am"
	kindAt   = len(mark)
	numberAt = kindAt + 1
	keyAt    = numberAt + 4
	size     = 1

	// A longer setting is cut into entries: the key of each is the piece's index in one byte, and then the piece. Zeros pad the last.
	pieceSize = len(Key{}) - 1
)

// These kinds have one entry each, whose number or key is the value.
const (
	oldCopies = 1 + iota
	oldInferredCopies
	oldPatience
	oldMove
)

// oldKinds has the old number of each kind that was cut into pieces, by its number as a record.
var oldKinds = map[uint8]byte{}

// ErrOldFormat means that a setting cannot be written, since the catalog has no typed records.
var ErrOldFormat = errors.New("the catalog is in the format of an earlier release")

// Is reports whether an entry of the catalog is an old setting, and no item to store.
func Is(it catalog.Item) bool { return it.Size == size && len(it.Holders) == 0 && HasMark(it.ID) }

// HasMark reports whether an ID is one of those that were kept for settings.
func HasMark(id mesh.ItemID) bool { return string(id[:kindAt]) == mark }

func recordPrefix(kind byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(append([]byte(mark), kind), number)
}

// eachEntry visits the old settings whose IDs have a prefix.
func eachEntry(v *catalog.Version, prefix []byte, visit func(mesh.ItemID)) error {
	return v.ItemsWithPrefix(prefix, func(it catalog.Item) error {
		if Is(it) {
			visit(it.ID)
		}
		return nil
	})
}

// Count returns how many of a version's items are old settings.
func Count(v *catalog.Version) (n uint64, err error) {
	err = eachEntry(v, []byte(mark), func(mesh.ItemID) { n++ })
	return n, err
}

// Replaced returns the entries of a version whose kinds are typed records from the upgrade on.
func Replaced(v *catalog.Version) (ids []mesh.ItemID, err error) {
	for _, kind := range slices.AppendSeq([]byte{oldCopies, oldInferredCopies, oldPatience, oldMove}, maps.Values(oldKinds)) {
		if err := eachEntry(v, append([]byte(mark), kind), func(id mesh.ItemID) { ids = append(ids, id) }); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

func readOld(v *catalog.Version) (*Settings, error) {
	s := &Settings{Moves: map[Move]bool{}}
	for kind := byte(oldCopies); kind <= oldMove; kind++ {
		err := eachEntry(v, append([]byte(mark), kind), func(id mesh.ItemID) {
			switch number := binary.BigEndian.Uint32(id[numberAt:]); kind {
			case oldCopies, oldInferredCopies:
				s.Copies, s.Inferred = int(min(number, catalog.MaxHolders)), kind == oldInferredCopies
			case oldPatience:
				s.Patience = number
			case oldMove:
				s.Moves[Move{mesh.ProviderID(number), Key(id[keyAt:])}] = true
			}
		})
		if err != nil {
			return s, err
		}
	}
	return s, nil
}

// readRecords decodes all the old settings of a kind. decode need not read the padding.
func readRecords[N ~uint32, T any](v *catalog.Version, kind byte, decode func(*wire.Reader) T) (map[N]T, error) {
	joined := map[N][]byte{}
	err := eachEntry(v, append([]byte(mark), kind), func(id mesh.ItemID) {
		number := N(binary.BigEndian.Uint32(id[numberAt:]))
		joined[number] = append(joined[number], id[keyAt+1:]...)
	})
	if err != nil {
		return nil, err
	}
	records := make(map[N]T, len(joined))
	for number, data := range joined {
		r := wire.NewReader("setting in the catalog", data)
		records[number] = decode(r)
		if err := r.Err(); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// Nearest returns the listed ID that shares the longest prefix with an ID.
type Nearest func(mesh.ItemID) (mesh.ItemID, error)

// Record implements Finder, by joining the pieces of an old setting.
func (nearest Nearest) Record(key catalog.RecordKey) (record []byte, err error) {
	for index := range byte(math.MaxUint8) {
		var id mesh.ItemID
		prefix := append(recordPrefix(oldKinds[key.Kind], uint32(key.ID.Number())), index)
		copy(id[:], prefix)
		if id, err = nearest(id); err != nil || !bytes.HasPrefix(id[:], prefix) {
			break
		}
		record = append(record, id[len(prefix):]...)
	}
	return record, err
}

// addAsItems is AddTo for a catalog that has no typed records.
func (e Edits) addAsItems(d *catalog.Draft, v *catalog.Version) error {
	var items []catalog.Item
	for key, value := range e {
		kind, known := oldKinds[key.Kind]
		if !known {
			return ErrOldFormat
		}
		prefix := recordPrefix(kind, uint32(key.ID.Number()))
		missing := entriesOf(string(prefix), value)
		err := eachEntry(v, prefix, func(id mesh.ItemID) {
			if i := slices.Index(missing, id); i >= 0 {
				missing = slices.Delete(missing, i, i+1)
			} else {
				d.Drop = append(d.Drop, id)
			}
		})
		if err != nil {
			return err
		}
		for _, id := range missing {
			items = append(items, catalog.Item{ID: id, Size: size})
		}
	}
	if len(items) > 0 {
		d.Items = catalog.Sorted(slices.AppendSeq(items, copied(d.Items))...)
	}
	return nil
}

// copied yields the items of a draft, which may be nil, each with holders of its own.
func copied(stream iter.Seq[catalog.Item]) iter.Seq[catalog.Item] {
	return func(yield func(catalog.Item) bool) {
		if stream == nil {
			return
		}
		for it := range stream {
			it.Holders = slices.Clone(it.Holders)
			if !yield(it) {
				return
			}
		}
	}
}

func entriesOf(prefix string, record []byte) (ids []mesh.ItemID) {
	for piece := range slices.Chunk(record, pieceSize) {
		var id mesh.ItemID
		copy(id[:], prefix)
		id[keyAt] = byte(len(ids))
		copy(id[keyAt+1:], piece)
		ids = append(ids, id)
	}
	return ids
}
