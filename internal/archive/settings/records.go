package settings

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A record is a setting of any length, known by its kind and number. It is cut into entries: the
// key of each is the piece's index in one byte, and then the piece. Zeros pad the last.
const pieceSize = len(Key{}) - 1

func recordPrefix(kind byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(append([]byte(mark), kind), number)
}

// readRecords decodes all the records of a kind. decode need not read the padding.
func readRecords[N ~uint32, T any](v *catalog.Version, kind byte, decode func(*wire.Reader) T) (map[N]T, error) {
	joined := map[N][]byte{}
	err := v.ItemsWithPrefix(append([]byte(mark), kind), func(it catalog.Item) error {
		if number := N(binary.BigEndian.Uint32(it.ID[numberAt:])); Is(it) {
			joined[number] = append(joined[number], it.ID[keyAt+1:]...)
		}
		return nil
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

// findRecord joins the pieces of one record, or returns nil if there is none.
func findRecord(nearest Nearest, kind byte, number uint32) (record []byte, err error) {
	for index := range byte(math.MaxUint8) {
		var id mesh.ItemID
		prefix := append(recordPrefix(kind, number), index)
		copy(id[:], prefix)
		if id, err = nearest(id); err != nil || !bytes.HasPrefix(id[:], prefix) {
			break
		}
		record = append(record, id[len(prefix):]...)
	}
	return record, err
}

// Edits has records that are to be written, by their prefixes. An empty one is to be deleted.
type Edits map[string][]byte

func (e Edits) put(kind byte, number uint32, encode func(*wire.Writer)) {
	var w wire.Writer
	encode(&w)
	e[string(recordPrefix(kind, number))] = w.Buf
}

// AddTo makes a draft write the records over those of v. It adds nothing for a record that is unchanged.
func (e Edits) AddTo(d *catalog.Draft, v *catalog.Version) error {
	var items []catalog.Item
	for _, prefix := range slices.Sorted(maps.Keys(e)) {
		missing := entriesOf(prefix, e[prefix])
		err := v.ItemsWithPrefix([]byte(prefix), func(it catalog.Item) error {
			if i := slices.Index(missing, it.ID); i >= 0 {
				missing = slices.Delete(missing, i, i+1)
			} else if Is(it) {
				d.Drop = append(d.Drop, it.ID)
			}
			return nil
		})
		if err != nil {
			return err
		}
		for _, id := range missing {
			items = append(items, catalog.Item{ID: id, Size: size})
		}
	}
	if len(items) > 0 {
		d.Items = merged(items, d.Items)
	}
	return nil
}

// merged joins sorted items with a draft's stream of others, which may be nil.
func merged(items []catalog.Item, stream iter.Seq[catalog.Item]) iter.Seq[catalog.Item] {
	if stream == nil {
		return slices.Values(items)
	}
	return func(yield func(catalog.Item) bool) {
		rest := items
		for it := range stream {
			for ; len(rest) > 0 && catalog.CompareIDs(rest[0].ID, it.ID) < 0; rest = rest[1:] {
				if !yield(rest[0]) {
					return
				}
			}
			if !yield(it) {
				return
			}
		}
		slices.Values(rest)(yield)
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
