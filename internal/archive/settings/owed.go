package settings

import (
	"cmp"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The records of each of these kinds are numbered in the order in which they are to be signed.
const (
	kindOwedItem   = 16
	kindOwedParams = 17
)

// Owed is what the changes after a version must do, to finish work that takes several.
type Owed struct {
	// Items are to be listed again, in one change.
	Items []OwedItem
	// Params are to be signed in a change each.
	Params []Scheduled
}

// An OwedItem has copies that a change has taken out of the catalog only to list them again.
type OwedItem struct {
	catalog.Item
	// Dropped means that the item itself was taken out.
	Dropped bool
}

// Scheduled is parameters, and the first epoch that may run under them.
type Scheduled struct {
	From   mesh.Epoch  `json:"from_epoch"`
	Params mesh.Params `json:"params"`
}

// IsZero reports whether nothing is owed.
func (o Owed) IsZero() bool { return len(o.Items)+len(o.Params) == 0 }

// ReadOwed returns what is owed after a version.
func ReadOwed(v *catalog.Version) (Owed, error) {
	items, errItems := readRecords[uint32](v, kindOwedItem, func(r *wire.Reader) (it OwedItem) {
		r.Fixed(it.ID[:])
		it.Size, it.Dropped = r.UintUpTo(catalog.MaxItemSize), r.Bool()
		for range r.Count(catalog.MaxHolders) {
			it.Holders = append(it.Holders, catalog.Holder{Provider: mesh.ProviderID(r.Uint32()), Due: mesh.Epoch(r.Uint())})
		}
		return it
	})
	params, errParams := readRecords[uint32](v, kindOwedParams, func(r *wire.Reader) Scheduled {
		return Scheduled{mesh.Epoch(r.Uint()), mesh.ReadParams(r)}
	})
	return Owed{byNumber(items), byNumber(params)}, cmp.Or(errItems, errParams)
}

func byNumber[T any](records map[uint32]T) (list []T) {
	for _, number := range slices.Sorted(maps.Keys(records)) {
		list = append(list, records[number])
	}
	return list
}

// ReplaceOwed writes what is owed after a change, in place of what was owed before it.
func (e Edits) ReplaceOwed(old, owed Owed) {
	for i := range old.Items {
		e.put(kindOwedItem, uint32(i), func(*wire.Writer) {})
	}
	for i := range old.Params {
		e.put(kindOwedParams, uint32(i), func(*wire.Writer) {})
	}
	for i, it := range owed.Items {
		e.put(kindOwedItem, uint32(i), func(w *wire.Writer) {
			w.Fixed(it.ID[:])
			w.Uint(it.Size)
			w.Bool(it.Dropped)
			w.Count(len(it.Holders))
			for _, h := range it.Holders {
				w.Uint(uint64(h.Provider))
				w.Uint(uint64(h.Due))
			}
		})
	}
	for i, s := range owed.Params {
		e.put(kindOwedParams, uint32(i), func(w *wire.Writer) {
			w.Uint(uint64(s.From))
			s.Params.Write(w)
		})
	}
}
