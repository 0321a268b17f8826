package content

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync"

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A chunk proof is the shortest proof of one chunk: its bytes, then the hash of
// its sibling at each level, from the leaf up to the root. A Bao slice of the
// same chunk carries both children of each node, and so twice the path.

// maxDepth is the most levels that lie above a chunk, in an item of MaxSize.
const maxDepth = 40

// MaxChunkProof is the length of the longest chunk proof.
const MaxChunkProof = ChunkSize + maxDepth*cvSize

// MaxChunkSlice is the length of the longest Bao slice of one chunk.
const MaxChunkSlice = 8 + MaxChunkProof + maxDepth*cvSize

// ErrWouldBlock means that the bytes of a proof are not in memory, and that
// the caller asked not to wait for the disk.
var ErrWouldBlock = errors.New("the read would wait for the disk")

// chunkSpan returns the bytes of a chunk, counting chunks from 0. The empty
// item has one empty chunk.
func chunkSpan(size, chunk uint64) (span, error) {
	if size > MaxSize || chunk >= max(ceilDiv(size, ChunkSize), 1) {
		return span{}, fmt.Errorf("%w: an item of %d bytes has no chunk %d", ErrMismatch, size, chunk)
	}
	return span{chunk * ChunkSize, min((chunk+1)*ChunkSize, size)}, nil
}

// siblingHeights returns a bit for each height at which the node over a chunk
// has a sibling. It lacks one only on the tree's right edge.
func siblingHeights(size, chunk uint64) uint64 {
	last := max(ceilDiv(size, ChunkSize), 1) - 1
	belowEdge := uint64(1)<<bits.Len64(chunk^last) - 1
	return belowEdge | chunk
}

// ChunkProofSize returns the length of a chunk's proof, or 0 if an item of
// that size has no such chunk.
func ChunkProofSize(size, chunk uint64) int {
	leaf, err := chunkSpan(size, chunk)
	if err != nil {
		return 0
	}
	return int(leaf.len()) + cvSize*bits.OnesCount64(siblingHeights(size, chunk))
}

// VerifyChunkProof returns the chunk's bytes, as a part of proof, if they hash
// up to id. Any other proof is ErrMismatch. A right one costs no allocation.
func VerifyChunkProof(proof []byte, id mesh.ItemID, size, chunk uint64) ([]byte, error) {
	var parents [maxDepth]children
	return climb(&parents, proof, id, size, chunk)
}

// children is the two hashes under a node, as BLAKE3 compresses them.
type children = [2 * len(cv{})]uint32

// climb is VerifyChunkProof that leaves the nodes above the chunk in parents, lowest first.
func climb(parents *[maxDepth]children, proof []byte, id mesh.ItemID, size, chunk uint64) ([]byte, error) {
	leaf, err := chunkSpan(size, chunk)
	if err != nil {
		return nil, err
	}
	if want := ChunkProofSize(size, chunk); len(proof) != want {
		return nil, fmt.Errorf("%w: the proof has %d bytes, want %d", ErrMismatch, len(proof), want)
	}
	data, path := proof[:leaf.len()], proof[leaf.len():]
	hash := hashLeaf(data, leaf.start, rootIf(len(path) == 0))
	var out children
	for level, heights := 0, siblingHeights(size, chunk); heights != 0; level, heights = level+1, heights&(heights-1) {
		block := &parents[level]
		own, other := (*cv)(block[:]), (*cv)(block[len(hash):])
		if chunk>>bits.TrailingZeros64(heights)&1 == 1 {
			own, other = other, own
		}
		*own, *other, path = hash, readCV(path), path[cvSize:]
		guts.Compress(&out, &guts.IV, block, 0, guts.BlockSize, guts.FlagParent|rootIf(len(path) == 0))
		hash = cv(out[:])
	}
	if hash != readCV(id[:]) {
		return nil, Damage{leaf.start, leaf.end, "proof of"}
	}
	return data, nil
}

func rootIf(root bool) uint32 {
	if root {
		return guts.FlagRoot
	}
	return 0
}

// AppendChunkProof appends the proof of a chunk to dst. It reads the chunk's
// group and one page of each level of the tree, and does not verify them. On an
// error it returns dst unchanged.
func (it Item) AppendChunkProof(dst []byte, chunk uint64) ([]byte, error) {
	leaf, err := chunkSpan(it.Size, chunk)
	if err != nil {
		return dst, err
	}
	src := it.open()
	defer src.release()
	data, err := src.leaf(leaf)
	if err != nil {
		return dst, err
	}
	proof := append(slices.Grow(dst, ChunkProofSize(it.Size, chunk)), data...)
	for heights := siblingHeights(it.Size, chunk); heights != 0; heights &= heights - 1 {
		height := bits.TrailingZeros64(heights)
		width := uint64(ChunkSize) << height
		start := (chunk>>height ^ 1) * width
		hash, err := src.subtree(span{start, min(start+width, it.Size)}, width)
		if err != nil {
			return dst, err
		}
		proof = appendCV(proof, hash)
	}
	return proof, nil
}

// writeChunkSlice is WriteCheckedSlice for one chunk. Going by way of its proof
// hashes each byte of the group once, where a walk from the root does so twice.
func (it Item) writeChunkSlice(w io.Writer, id mesh.ItemID, chunk uint64) error {
	buf := chunkBuffers.Get().(*chunkBuffer)
	defer chunkBuffers.Put(buf)
	proof, err := it.AppendChunkProof(buf.proof[:0], chunk)
	if err != nil {
		return err
	}
	slice, damage := AppendChunkSlice(buf.slice[:0], proof, id, it.Size, chunk)
	_, err = w.Write(slice)
	return cmp.Or(damage, err)
}

type chunkBuffer struct {
	proof [MaxChunkProof]byte
	slice [MaxChunkSlice]byte
}

// AppendChunkSlice appends the Bao slice that says the same as a proof from
// AppendChunkProof. If the proof is wrong, the slice's nodes are filler, and it returns ErrMismatch.
func AppendChunkSlice(dst, proof []byte, id mesh.ItemID, size, chunk uint64) ([]byte, error) {
	var parents [maxDepth]children
	_, damage := climb(&parents, proof, id, size, chunk)
	levels := bits.OnesCount64(siblingHeights(size, chunk))
	dst = binary.LittleEndian.AppendUint64(dst, size)
	if damage != nil {
		return append(dst, filler(len(proof)+levels*cvSize)...), damage
	}
	for _, node := range slices.Backward(parents[:levels]) {
		dst = appendCV(appendCV(dst, cv(node[:])), cv(node[len(cv{}):]))
	}
	return append(dst, proof[:len(proof)-levels*cvSize]...), nil
}

var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

// subtree returns the hash of a node that is not the root. The node's place in
// the tree is width bytes wide, and the last one may not fill it.
func (s *stored) subtree(node span, width uint64) (cv, error) {
	if width < GroupSize {
		return s.withinGroup(node)
	}
	if p := s.item.Page; p != nil && width < blockSize && node.overlaps(p.under) {
		return p.nodes.row(bits.TrailingZeros64(width / GroupSize))[(node.start-p.under.start)/width], nil
	}
	return s.tree.subtree(node, width)
}
