package nametree

import (
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// PackSize is the size of a full pack. Readers do not depend on it, and tests lower it.
var PackSize uint64 = 8 << 20

// A Pack is an item that holds a stretch of a log. A node may begin in one and end in the next.
type Pack struct {
	ID   mesh.ItemID
	Size uint64
}

// Packs is a whole log, in order.
type Packs []Pack

// Size returns the length of the log.
func (packs Packs) Size() (size uint64) {
	for _, p := range packs {
		size += p.Size
	}
	return size
}

// Reader returns a Tree.Read for the log, given a function that reads from one pack.
func (packs Packs) Reader(read func(p Pack, into []byte, offset uint64) error) func(into []byte, offset uint64) error {
	return func(into []byte, offset uint64) error {
		for _, p := range packs {
			if offset < p.Size && len(into) > 0 {
				n := min(uint64(len(into)), p.Size-offset)
				if err := read(p, into[:n], offset); err != nil {
					return err
				}
				into = into[n:]
			}
			offset -= min(offset, p.Size)
		}
		if len(into) > 0 {
			return fmt.Errorf("%w: a node lies past the end of their log", ErrDamaged)
		}
		return nil
	}
}

// Kept returns the packs that stay as they are when so many bytes are appended. The others are joined with
// the new bytes, which moves no offset. Each pack that is not full stays over twice as large as the next,
// so a log has few of them, and each byte is uploaded again only a few times.
func (packs Packs) Kept(appended uint64) Packs {
	n, tiny := len(packs), PackSize/128
	for ; n > 0 && appended > 0 && packs[n-1].Size < PackSize && packs[n-1].Size <= max(2*appended, tiny); n-- {
		appended += packs[n-1].Size
	}
	return packs[:n:n]
}

// Encode appends the list.
func (packs Packs) Encode(w *wire.Writer) {
	w.Count(len(packs))
	for _, p := range packs {
		w.Fixed(p.ID[:])
		w.Uint(p.Size)
	}
}

// DecodePacks is the inverse of Packs.Encode.
func DecodePacks(r *wire.Reader) (packs Packs) {
	for range r.Count(r.Left() / len(mesh.ItemID{})) {
		var p Pack
		r.Fixed(p.ID[:])
		p.Size = r.UintUpTo(maxNode)
		packs = append(packs, p)
	}
	return packs
}
