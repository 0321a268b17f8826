// Package content names items by their BLAKE3 hash and proves ranges of them.
//
// A provider keeps each item beside a tree file, which holds the hash of every
// 16 KiB group. From those it cuts Bao slices: a range of bytes with the path
// that hashes them up to the item's ID. A reader needs only the ID and size.
package content

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"lukechampine.com/blake3"
	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// ChunkSize is the leaf of BLAKE3's tree, and of a standard Bao slice.
	ChunkSize = guts.ChunkSize
	// GroupSize is the smallest part of an item whose hash is kept on disk.
	GroupSize = 16 * ChunkSize
	// MaxSize is the largest item: 1 PiB.
	MaxSize = 1 << 50
)

// ErrMismatch means that bytes do not hash to the item's ID.
var ErrMismatch = errors.New("bytes do not match the item's ID")

// ID returns the ID of the item made of data, as b3sum prints it.
func ID(data []byte) mesh.ItemID { return blake3.Sum256(data) }

// Range selects bytes of an item, and the size of the leaves that prove them.
// As in Bao, an empty range or one past the end still proves the nearest leaf.
type Range struct {
	Offset, Length uint64
	// Grouped asks for leaves of GroupSize instead of ChunkSize. Such a slice
	// costs the provider no hashing and carries a sixteenth of the path.
	Grouped bool
}

// Within reports whether r lies inside an item of the given size.
func (r Range) Within(size uint64) bool {
	return r.Offset <= size && r.Length <= size-r.Offset
}

// Chunk returns the chunk that r lies in, if its slice is of that one alone.
func (r Range) Chunk() (chunk uint64, ok bool) {
	return r.Offset / ChunkSize, !r.Grouped && r.Length > 0 && r.Length <= ChunkSize-r.Offset%ChunkSize
}

func (r Range) leafSize() uint64 {
	if r.Grouped {
		return GroupSize
	}
	return ChunkSize
}

// wanted returns the bytes of r that exist in an item of the given size.
func (r Range) wanted(size uint64) span {
	start := min(r.Offset, size)
	return span{start, start + min(r.Length, size-start)}
}

// leaves returns the whole leaves that a proof of r carries.
func (r Range) leaves(size, leaf uint64) span {
	if size == 0 {
		return span{}
	}
	want := r.wanted(size)
	start := min(want.start, size-1)
	end := max(want.end, start+1)
	return span{start / leaf * leaf, min(ceilDiv(end, leaf)*leaf, size)}
}

// span is the bytes [start, end) of an item, often those under one tree node.
type span struct{ start, end uint64 }

func (s span) len() uint64 { return s.end - s.start }

func (s span) overlaps(o span) bool { return s.start < o.end && o.start < s.end }

// split returns a node's children. The left is the largest power of two that
// leaves the right something.
func (s span) split() (left, right span) {
	mid := s.start + 1<<(bits.Len64(s.len()-1)-1)
	return span{s.start, mid}, span{mid, s.end}
}

func ceilDiv(a, b uint64) uint64 { return (a + b - 1) / b }

// cv is a chaining value: BLAKE3's hash of one subtree.
type cv = [8]uint32

const cvSize = 32

// hashLeaf hashes a subtree of at most one group that starts at offset.
func hashLeaf(data []byte, offset uint64, flags uint32) cv {
	return guts.ChainingValue(withFlags(guts.CompressSlice(data, &guts.IV, offset/ChunkSize, 0), flags))
}

func withFlags(node guts.Node, flags uint32) guts.Node {
	node.Flags |= flags
	return node
}

func hashParent(left, right cv, flags uint32) cv {
	var block, out children
	*(*cv)(block[:]), *(*cv)(block[len(left):]) = left, right
	guts.Compress(&out, &guts.IV, &block, 0, guts.BlockSize, guts.FlagParent|flags)
	return cv(out[:])
}

func readCV(b []byte) (v cv) {
	for i := range v {
		v[i] = binary.LittleEndian.Uint32(b[4*i:])
	}
	return v
}

func appendCV(b []byte, v cv) []byte {
	for _, word := range v {
		b = binary.LittleEndian.AppendUint32(b, word)
	}
	return b
}
