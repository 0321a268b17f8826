package format

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
)

// changeHeaderSize is the length of the header of one of the archive's changes.
const changeHeaderSize = 304

// Item is an item's record in the catalog.
type Item struct {
	Size int
	Due  map[int]int // by holder: the first epoch in which its copy is audited
}

// Catalog is one version of the catalog's items. Its zero value stands before the first change.
type Catalog struct {
	Ref
	Items     map[string]Item
	Penalties map[int]Penalty // by provider
}

// itemsAt returns where the item records of a change begin.
func itemsAt(header []byte) int {
	return changeHeaderSize + int(binary.BigEndian.Uint64(header[24:])+binary.BigEndian.Uint64(header[32:]))
}

// items returns each item whose whole record is in data, which begins with one.
// An item that the records drop has no Due. It verifies nothing.
func items(data []byte) map[string]Item {
	items := map[string]Item{}
	for r := (&reader{data: data}); ; {
		id, value := r.hash(), &reader{data: r.bytes()}
		if r.err != nil {
			return items
		}
		var item Item
		if value.left() > 0 {
			item = Item{Size: value.int(), Due: map[int]int{}}
			for range value.upTo(64) {
				holder := value.int()
				item.Due[holder] = value.int()
			}
		}
		items[id.String()] = item
	}
}

// Apply returns the version that a change makes of this one. The change is
// true if a certified head names the root of that version, or of a later one.
func (c *Catalog) Apply(change []byte) (*Catalog, error) {
	if len(change) < changeHeaderSize || Hash(change[112:]) != sha256.Sum256(change[changeHeaderSize:]) {
		return nil, errors.New("a change has another body than its header names")
	}
	at := itemsAt(change)
	if binary.BigEndian.Uint64(change[8:]) != uint64(c.Seq+1) || Hash(change[48:]) != c.Root || at < changeHeaderSize || at > len(change) {
		return nil, errors.New("a change does not follow the one before")
	}
	digest := Sum("catalog/change", change[:240])
	next := &Catalog{Ref{c.Seq + 1, Sum("catalog/root", digest[:], change[176:240])}, map[string]Item{}, map[int]Penalty{}}
	maps.Copy(next.Penalties, c.Penalties)
	addPenalties(next.Penalties, change)
	maps.DeleteFunc(next.Penalties, func(_ int, p Penalty) bool { return p == Penalty{} })
	maps.Copy(next.Items, c.Items)
	maps.Copy(next.Items, items(change[at:]))
	maps.DeleteFunc(next.Items, func(_ string, item Item) bool { return item.Due == nil })
	return next, nil
}

// Holds reports whether the catalog places an item on a provider, finished or not.
func (c *Catalog) Holds(held Copy) bool {
	_, holds := c.Items[held.Item].Due[held.Provider]
	return holds
}
