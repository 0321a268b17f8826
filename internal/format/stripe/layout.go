package stripe

import "github.com/auditmesh/auditmesh/internal/format/content"

// StoredSize returns the length of an item's stored form: its bytes, and then its tree file.
// The tree comes last so that one pass can hash an item and encode it.
func StoredSize(size uint64) uint64 { return size + content.TreeSize(size) }

// An Extent is a range of a stripe's payload.
type Extent struct {
	Stripe ID     `json:"stripe"`
	Offset uint64 `json:"offset"`
	Length uint64 `json:"length"`
}

// A Layout says where an item's stored form lies. It has one extent, unless the item is too long for one stripe.
type Layout []Extent

// Data returns where a range of the item's bytes lies, in order.
func (l Layout) Data(offset, length uint64) []Extent {
	var parts []Extent
	for _, e := range l {
		if length == 0 {
			break
		}
		if offset >= e.Length {
			offset -= e.Length
			continue
		}
		part := Extent{e.Stripe, e.Offset + offset, min(length, e.Length-offset)}
		parts, offset, length = append(parts, part), 0, length-part.Length
	}
	return parts
}

// Tree returns where a range of the tree file lies, for an item of the given size.
func (l Layout) Tree(size, offset, length uint64) []Extent { return l.Data(size+offset, length) }

// Length returns the sum of the extents' lengths.
func (l Layout) Length() (n uint64) {
	for _, e := range l {
		n += e.Length
	}
	return n
}

// Has reports whether an extent lies within the stripe's payload.
func (s Stripe) Has(e Extent) bool { return e.Offset <= s.Length && e.Length <= s.Length-e.Offset }
