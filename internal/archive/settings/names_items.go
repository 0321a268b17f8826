package settings

import (
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A record of kindNamesItem describes an item of the names. The entries of kindNamesBytes with the same
// number have its bytes: the key of each is an index of three bytes, and then the next piece.
const (
	kindNamesItem  = 19
	kindNamesBytes = 20

	namesPieceAt = keyAt + 3
)

// A NamesItem is an item of the archive's names that no provider could be given.
type NamesItem struct {
	ID   mesh.ItemID
	Size uint64
	// Inline reports that the catalog has its bytes.
	Inline bool
}

// NamesItems returns those of a version by their numbers.
func NamesItems(v *catalog.Version) (map[uint32]NamesItem, error) {
	return readRecords[uint32](v, kindNamesItem, func(r *wire.Reader) (it NamesItem) {
		r.Fixed(it.ID[:])
		it.Size, it.Inline = r.Uint(), r.Bool()
		return it
	})
}

// ListedNamesEntries returns the IDs of all the entries of the item with a number.
func ListedNamesEntries(v *catalog.Version, number uint32) (ids []mesh.ItemID, err error) {
	for _, kind := range []byte{kindNamesItem, kindNamesBytes} {
		if err := v.ItemsWithPrefix(recordPrefix(kind, number), func(it catalog.Item) error { ids = append(ids, it.ID); return nil }); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// ReadInline returns the bytes of an item of the names, or nil if the catalog lacks them.
func ReadInline(v *catalog.Version, id mesh.ItemID) (data []byte, err error) {
	items, err := NamesItems(v)
	for number, it := range items {
		if it.ID != id || !it.Inline {
			continue
		}
		err := v.ItemsWithPrefix(recordPrefix(kindNamesBytes, number), func(piece catalog.Item) error {
			data = append(data, piece.ID[namesPieceAt:]...)
			return nil
		})
		if err != nil {
			return nil, err
		}
		if data = data[:min(it.Size, uint64(len(data)))]; content.ID(data) != id {
			return nil, fmt.Errorf("the catalog lacks some bytes of item %s", id)
		}
		return data, nil
	}
	return nil, err
}
