package nametree

import (
	"bytes"
	"encoding/binary"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A catalog from before rules 7 has no records. It points at the public head through entries
// that have fixed IDs and no holders. Their sizes spell the head's ID.
// No change may alter a size, so there are two sets: a change drops one, and lists the other.
const (
	PointerSets  = 2
	PointerWords = 7

	PointerPrefix = "auditmesh/published/1/"
	wordBytes     = 5
)

// PointerID returns the ID of one entry of a set.
func PointerID(set, word int) (id mesh.ItemID) {
	copy(id[:], PointerPrefix)
	id[30], id[31] = byte(set), byte(word)
	return id
}

// IsPointer reports whether an ID is that of such an entry.
func IsPointer(id mesh.ItemID) bool { return bytes.HasPrefix(id[:], []byte(PointerPrefix)) }

// PointerTo returns the entries by which a set points at a head, as earlier releases listed them.
func PointerTo(set int, head mesh.ItemID) (entries []catalog.Item) {
	for word := range PointerWords {
		var number [8]byte
		copy(number[8-wordBytes:], head[word*wordBytes:])
		entries = append(entries, catalog.Item{ID: PointerID(set, word), Size: 1 + binary.BigEndian.Uint64(number[:])})
	}
	return entries
}

// PointerSizes has the size of each entry, by set and word. It is 0 if the catalog lacks the entry.
type PointerSizes [PointerSets][PointerWords]uint64

// Head returns the head that the sizes spell, or zero if no set is listed.
func (sizes PointerSizes) Head() (head mesh.ItemID) {
	for _, set := range sizes {
		if set[0] == 0 {
			continue
		}
		for word, size := range set {
			copy(head[word*wordBytes:], binary.BigEndian.AppendUint64(nil, size-1)[8-wordBytes:])
		}
	}
	return head
}
