package content

import (
	"fmt"
	"io"
	"math/bits"
	"slices"

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// keptHeight is the lowest row that a Top keeps above its first. The two
// between would take 60% more memory, to save a proof four hashes.
const keptHeight = 3

// A Top is the verified upper part of an item's tree, down to one hash for each
// MiB. With it, a proof needs only one page of the tree file. It never changes.
type Top struct {
	size uint64
	rows [][]cv // by height above the hashes of single MiBs
}

// TopSize returns about how much memory the Top of an item takes, or zero if
// the item is too small to have one.
func TopSize(size uint64) uint64 {
	const overhead = 400
	if size <= blockSize {
		return 0
	}
	hashes := ceilDiv(size, blockSize)
	return overhead + cvSize*(hashes+hashes>>(keptHeight-1))
}

// ReadTop reads the Top of an item that has one from its tree file, in one
// read. Damage there is ErrMismatch.
func ReadTop(tree io.ReaderAt, id mesh.ItemID, size uint64) (*Top, error) {
	level := layoutOf(size).levels[1]
	head := make([]byte, level.end)
	if err := readAt(tree, head, 0); err != nil {
		return nil, fmt.Errorf("tree file: %w", err)
	}
	if err := checkHeader(head[:treeHeaderSize], size); err != nil {
		return nil, err
	}
	row := make([]cv, 0, level.len()/cvSize)
	for hash := range slices.Chunk(head[level.start:], cvSize) {
		row = append(row, readCV(hash))
	}
	top := &Top{size: size, rows: [][]cv{row}}
	for len(row) > 2 {
		above := make([]cv, (len(row)+1)/2)
		hashRow(above, row)
		if row = above; len(top.rows) < keptHeight {
			above = nil
		}
		top.rows = append(top.rows, above)
	}
	if hashParent(row[0], row[1], guts.FlagRoot) != readCV(id[:]) {
		return nil, fmt.Errorf("%w: the top of the tree file is wrong", ErrMismatch)
	}
	return top, nil
}

// Size returns the size of the item.
func (t *Top) Size() uint64 { return t.size }

// subtree is stored.subtree for a place of at least a MiB.
func (t *Top) subtree(node span, width uint64) cv {
	if row := t.rows[bits.TrailingZeros64(width/blockSize)]; row != nil {
		return row[node.start/width]
	}
	return merge(t.rows[0][node.start/blockSize:ceilDiv(node.end, blockSize)], 0)
}
