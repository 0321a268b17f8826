// Package synth makes millions of items on demand, with real BLAKE3 IDs and
// real tree files.
//
// Every item is a run of whole chunks from one shared filler, then a short tail
// of its own. The hashes of all subtrees of the filler are computed once, so an
// item's ID costs one compression for each level of its tree. To a daemon or a
// reader, the items are like any others.
package synth

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"sync"

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	minChunks = 4
	maxChunks = 1024 // of a small item, with the tail; 1 MiB. The filler repeats after as many.
	tailSize  = guts.BlockSize

	groupHeight = 4 // a group is 1<<groupHeight chunks
	// A large item has a whole number of groups before its tail: 140 to 180 MB.
	minLargeGroups, maxLargeGroups = 8_545, 10_986
)

// Streams of Uniform. The laboratory's others count up from 1.
const (
	streamSize  = 0
	streamLarge = math.MaxUint64
	streamShape = math.MaxUint64 - 1
)

type chainingValue = [8]uint32

// Content is a numbered collection of items. Small ones have 4 KiB to 1 MiB, and
// large ones about 160 MB.
type Content struct {
	seed       uint64
	largeShare float64
	filler     func() *filler
	// firstShard is the number of the first item that is a shard, and shards the number in a stripe, or 0 if there are none.
	firstShard, shards int
}

// A filler is the fixed random bytes that all generated items share, with their BLAKE3 subtree hashes.
type filler struct {
	bytes []byte
	// subtree[h][i] is the hash of chunks i<<h up to (i+1)<<h.
	subtree [][]chainingValue
}

// New returns the collection for seed, in which a share of the items is large.
func New(seed uint64, largeShare float64) *Content {
	groups := maxChunks >> groupHeight
	if largeShare > 0 {
		groups = maxLargeGroups
	}
	return &Content{seed: seed, largeShare: largeShare, filler: sync.OnceValue(func() *filler { return newFiller(groups) })}
}

// newFiller computes the hashes for items of up to this many groups of chunks. The bytes repeat every maxChunks chunks.
func newFiller(groups int) *filler {
	f := &filler{bytes: make([]byte, maxChunks*guts.ChunkSize)}
	_, _ = rand.NewChaCha8([32]byte{1}).Read(f.bytes)
	hashes := func(n, height int) (level []chainingValue) {
		for i := range n {
			data := f.bytes[i<<height%maxChunks*guts.ChunkSize:][:guts.ChunkSize<<height]
			level = append(level, guts.ChainingValue(guts.CompressSlice(data, &guts.IV, uint64(i<<height), 0)))
		}
		return level
	}
	for height := range groupHeight {
		f.subtree = append(f.subtree, hashes(maxChunks>>height, height))
	}
	for level := hashes(groups, groupHeight); len(level) > 0; {
		f.subtree = append(f.subtree, level)
		above := make([]chainingValue, len(level)/2)
		for i := range above {
			above[i] = guts.ChainingValue(guts.ParentNode(level[2*i], level[2*i+1], &guts.IV, 0))
		}
		level = above
	}
	return f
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

// Large reports whether item n is one of the large ones.
func (c *Content) Large(n int) bool {
	return c.largeShare > 0 && Uniform(c.seed, streamLarge, uint64(n&^twinBit)) < c.largeShare
}

// chunks returns the number of filler chunks in item n. The smallest items are the most common.
func (c *Content) chunks(n int) int {
	u := Uniform(c.seed, streamSize, uint64(n&^twinBit))
	if c.Large(n) {
		return (minLargeGroups + int(u*(maxLargeGroups-minLargeGroups))) << groupHeight
	}
	return min(int(minChunks*math.Pow(maxChunks/minChunks, u*u)), maxChunks-1)
}

// Size returns the length of item n.
func (c *Content) Size(n int) uint64 { return c.item(n).size() }

// ID returns the BLAKE3 hash of item n.
func (c *Content) ID(n int) mesh.ItemID {
	root := c.item(n).edge(bits.UintSize - 1)
	root.Flags |= guts.FlagRoot
	return mesh.ItemID(appendHash(make([]byte, 0, 32), guts.ChainingValue(root)))
}

// Bytes returns all of item n.
func (c *Content) Bytes(n int) []byte {
	data := make([]byte, c.Size(n))
	_, _ = c.Stored(n).Data.ReadAt(data, 0) // never fails
	return data
}

// Stored returns item n and its tree file, as a store would hold them.
func (c *Content) Stored(n int) content.Item {
	it := c.item(n)
	return content.Item{Size: it.size(), Data: (*dataFile)(it), Tree: (*treeFile)(it)}
}

type item struct {
	content *Content
	chunks  int // of filler
	tail    [tailSize]byte
	unused  int // of the tail's last bytes
}

func (c *Content) item(n int) *item {
	it := &item{content: c}
	if number := n &^ twinBit; c.shards > 0 && number >= c.firstShard {
		rows, trailer := c.StripeShape((number - c.firstShard) / c.shards)
		it.chunks, it.unused = shardChunks(rows), tailSize-trailer
	} else {
		it.chunks = c.chunks(n)
	}
	binary.LittleEndian.PutUint64(it.tail[:], c.seed)
	binary.LittleEndian.PutUint64(it.tail[8:], uint64(n))
	return it
}

func (it *item) size() uint64 { return uint64(it.chunks*guts.ChunkSize + tailSize - it.unused) }

// edge returns the highest node over the tail that is at most of the given height.
func (it *item) edge(height int) guts.Node {
	subtree := it.content.filler().subtree
	node := guts.CompressSlice(it.tail[:tailSize-it.unused], &guts.IV, uint64(it.chunks), 0)
	for rest := uint(it.chunks); bits.TrailingZeros(rest) < height; rest &= rest - 1 {
		h := bits.TrailingZeros(rest)
		node = guts.ParentNode(subtree[h][rest>>h-1], guts.ChainingValue(node), &guts.IV, 0)
	}
	return node
}

func appendHash(b []byte, cv chainingValue) []byte {
	for _, word := range cv {
		b = binary.LittleEndian.AppendUint32(b, word)
	}
	return b
}
