package content

import (
	"fmt"
	"io"
)

// ChunksPerPage is how many chunks lie under one Page.
const ChunksPerPage = blockSize / ChunkSize

// PageMemory is about how much memory a Page takes.
const PageMemory = 2*pageSize + 100

// A Page is the verified part of an item's tree under one hash of its Top. With
// both, the proof of a chunk there needs no tree file, and no hashing above the
// chunk's group. It never changes.
type Page struct {
	under span
	nodes pageNodes
}

// ReadPage reads the Page over a chunk from the item's tree file. Damage there is ErrMismatch.
func (t *Top) ReadPage(tree io.ReaderAt, chunk uint64) (*Page, error) {
	if _, err := chunkSpan(t.size, chunk); err != nil {
		return nil, err
	}
	src, index := Item{Size: t.size, Tree: tree}.open(), chunk/ChunksPerPage
	defer src.release()
	under := span{index * blockSize, min((index+1)*blockSize, t.size)}
	p, _, _, err := src.tree.find(under.start, GroupSize)
	if err != nil {
		return nil, err
	}
	p.fill()
	if merge(p.nodes.row(pageHeight - 1)[:ceilDiv(under.len(), blockSize/2)], 0) != t.rows[0][index] {
		return nil, fmt.Errorf("%w: page %d of the tree file is wrong", ErrMismatch, index)
	}
	return &Page{under, p.nodes}, nil
}
