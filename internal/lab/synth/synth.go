// Package synth makes millions of items on demand, with real BLAKE3 IDs and
// real Bao proofs.
//
// Every item is a run of whole chunks from one shared filler, then a short tail
// of its own. The hashes of all subtrees of the filler are computed once, so an
// item's ID or proof costs one compression for each level of its tree. To a
// reader, the items are like any others.
package synth

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	minChunks = 4
	maxChunks = 1024 // with the tail; 1 MiB
	tailSize  = guts.BlockSize
)

type chainingValue = [8]uint32

// Content is a numbered collection of items of 4 KiB to 1 MiB.
type Content struct {
	seed   uint64
	filler []byte
	// subtree[h][i] is the hash of chunks i<<h up to (i+1)<<h of the filler.
	subtree [][]chainingValue
}

// New returns the collection for seed.
func New(seed uint64) *Content {
	c := &Content{seed: seed, filler: make([]byte, maxChunks*guts.ChunkSize)}
	_, _ = rand.NewChaCha8([32]byte{1}).Read(c.filler)
	level := make([]chainingValue, maxChunks)
	for i := range level {
		level[i] = guts.ChainingValue(guts.CompressSlice(c.filler[i*guts.ChunkSize:][:guts.ChunkSize], &guts.IV, uint64(i), 0))
	}
	for len(level) > 0 {
		c.subtree = append(c.subtree, level)
		above := make([]chainingValue, len(level)/2)
		for i := range above {
			above[i] = guts.ChainingValue(guts.ParentNode(level[2*i], level[2*i+1], &guts.IV, 0))
		}
		level = above
	}
	return c
}

// Uniform returns a number in [0, 1) that depends only on its arguments.
func Uniform(seed, stream, n uint64) float64 {
	var pcg rand.PCG
	pcg.Seed(seed^bits.RotateLeft64(n*0x9e3779b97f4a7c15, 32), stream*0xd1342543de82ef95+n)
	pcg.Uint64()
	return float64(pcg.Uint64()>>11) / (1 << 53)
}

// twinBit is above every item's number, and changes only the tail.
const twinBit = 1 << 30

// Twin returns an item outside the collection that has the size of item n.
func (c *Content) Twin(n int) int { return n | twinBit }

// chunks returns the number of filler chunks in item n. Small items are common.
func (c *Content) chunks(n int) int {
	u := Uniform(c.seed, 0, uint64(n&^twinBit))
	return min(int(minChunks*math.Pow(maxChunks/minChunks, u*u)), maxChunks-1)
}

// Size returns the length of item n.
func (c *Content) Size(n int) uint64 { return uint64(c.chunks(n)*guts.ChunkSize + tailSize) }

func (c *Content) tail(n int) (t [tailSize]byte) {
	binary.LittleEndian.PutUint64(t[:], c.seed)
	binary.LittleEndian.PutUint64(t[8:], uint64(n))
	return t
}

// Bytes returns all of item n.
func (c *Content) Bytes(n int) []byte {
	tail, size := c.tail(n), c.chunks(n)*guts.ChunkSize
	return append(c.filler[:size:size], tail[:]...)
}

// spine returns the item's root node, and at [h] the hash of the subtree that
// is to the right of its filler subtree of height h.
func (c *Content) spine(n int) (root guts.Node, right [11]chainingValue) {
	chunks, tail := c.chunks(n), c.tail(n)
	node := guts.CompressSlice(tail[:], &guts.IV, uint64(chunks), 0)
	for rest := chunks; rest != 0; rest &= rest - 1 {
		h := bits.TrailingZeros(uint(rest))
		right[h] = guts.ChainingValue(node)
		node = guts.ParentNode(c.subtree[h][rest>>h-1], right[h], &guts.IV, 0)
	}
	return node, right
}

// ID returns the BLAKE3 hash of item n.
func (c *Content) ID(n int) mesh.ItemID {
	root, _ := c.spine(n)
	root.Flags |= guts.FlagRoot
	return mesh.ItemID(appendHash(make([]byte, 0, 32), guts.ChainingValue(root)))
}

func appendHash(b []byte, cv chainingValue) []byte {
	for _, word := range cv {
		b = binary.LittleEndian.AppendUint32(b, word)
	}
	return b
}

// AppendSlice appends the Bao slice of item n for r, a non-empty range inside it.
func (c *Content) AppendSlice(b []byte, n int, r content.Range) []byte {
	chunks, tail := c.chunks(n), c.tail(n)
	_, right := c.spine(n)
	first, last := int(r.Offset/guts.ChunkSize), int((r.Offset+r.Length-1)/guts.ChunkSize)
	leaf := 1
	if r.Grouped {
		leaf = content.GroupSize / guts.ChunkSize
	}
	var walk func(from, to int)
	walk = func(from, to int) { // over chunks from..to-1, where chunk number chunks is the tail
		if to <= first || from > last {
			return
		}
		if to-from <= leaf {
			b = append(b, c.filler[from*guts.ChunkSize:min(to, chunks)*guts.ChunkSize]...)
			if to > chunks {
				b = append(b, tail[:]...)
			}
			return
		}
		h := bits.Len(uint(to-from-1)) - 1
		b = appendHash(b, c.subtree[h][from>>h])
		if to > chunks {
			b = appendHash(b, right[h])
		} else {
			b = appendHash(b, c.subtree[h][from>>h+1])
		}
		walk(from, from+1<<h)
		walk(from+1<<h, to)
	}
	b = binary.LittleEndian.AppendUint64(b, c.Size(n))
	walk(0, chunks+1)
	return b
}
