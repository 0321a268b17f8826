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
var (
	owedItemKind   = newKind(23, 16, "owed item", OwedItem.write, readOwedItem)
	owedParamsKind = newKind(24, 17, "owed parameters", Scheduled.write, readScheduled)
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

func (it OwedItem) write(w *wire.Writer) {
	w.Fixed(it.ID[:])
	w.Uint(it.Size)
	w.Bool(it.Dropped)
	w.Count(len(it.Holders))
	for _, h := range it.Holders {
		w.Uint(uint64(h.Provider))
		w.Uint(uint64(h.Due))
	}
}

func readOwedItem(r *wire.Reader) (it OwedItem) {
	r.Fixed(it.ID[:])
	it.Size, it.Dropped = r.UintUpTo(catalog.MaxItemSize), r.Bool()
	for range r.Count(catalog.MaxHolders) {
		it.Holders = append(it.Holders, catalog.Holder{Provider: mesh.ProviderID(r.Uint32()), Due: mesh.Epoch(r.Uint())})
	}
	return it
}

// write gives the parameters the form that their charter has. A 0, which no list of numbers begins with, announces tagged fields.
func (s Scheduled) write(w *wire.Writer) {
	w.Uint(uint64(s.From))
	if s.Params.Tagged() {
		w.Uint(0)
		s.Params.WriteTagged(w)
	} else {
		s.Params.Write(w)
	}
}

func readScheduled(r *wire.Reader) Scheduled {
	from := mesh.Epoch(r.Uint())
	if ahead := *r; ahead.Uint() != 0 {
		return Scheduled{from, mesh.ReadParams(r)}
	}
	r.Uint()
	return Scheduled{from, mesh.ReadTaggedParams(r)}
}

// ReadOwed returns what is owed after a version.
func ReadOwed(v *catalog.Version) (Owed, error) {
	items, errItems := readAll[uint32](v, owedItemKind)
	params, errParams := readAll[uint32](v, owedParamsKind)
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
	owedItemKind.replaceList(e, len(old.Items), owed.Items)
	owedParamsKind.replaceList(e, len(old.Params), owed.Params)
}

// OwedParamsIn returns the parameters that a record says are owed, and whether it is such a record.
func OwedParamsIn(key catalog.RecordKey, value []byte) (Scheduled, bool) {
	if key.Kind != owedParamsKind.Number() {
		return Scheduled{}, false
	}
	owed, malformed := owedParamsKind.Decode(value)
	return owed, malformed == nil
}
