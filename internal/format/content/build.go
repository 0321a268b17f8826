package content

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// blockSize is the data under one page of level 0, and the unit of reading.
const blockSize = pageWidth * GroupSize

var blocks = sync.Pool{New: func() any { return new([blockSize]byte) }}

// Hash reads exactly size bytes of data and returns their ID. It writes their
// tree file, TreeSize(size) bytes, to tree unless that is nil. Memory use does
// not depend on size.
func Hash(data io.Reader, size uint64, tree io.WriterAt) (mesh.ItemID, error) {
	if size > MaxSize {
		return mesh.ItemID{}, fmt.Errorf("item of %d bytes is over the limit of %d", size, uint64(MaxSize))
	}
	b := builder{data: data, size: size, tree: tree, layout: layoutOf(size), block: blocks.Get().(*[blockSize]byte)}
	defer blocks.Put(b.block)
	if b.layout.depth > 0 {
		b.write(treeHeader(size), 0)
	}
	root := b.subtree(b.layout.depth-1, 0, guts.FlagRoot)
	if b.err != nil {
		return mesh.ItemID{}, b.err
	}
	return mesh.ItemID(appendCV(nil, root)), nil
}

// TreeOf returns the ID and the tree file of an item that is in memory.
func TreeOf(data []byte) (mesh.ItemID, []byte) {
	tree := make(memoryFile, TreeSize(uint64(len(data))))
	id, err := Hash(bytes.NewReader(data), uint64(len(data)), tree)
	if err != nil {
		panic(err) // memory has no read or write errors
	}
	return id, tree
}

// InMemory returns the ID of data and an Item that serves it.
func InMemory(data []byte) (mesh.ItemID, Item) {
	id, tree := TreeOf(data)
	return id, Item{Size: uint64(len(data)), Data: bytes.NewReader(data), Tree: bytes.NewReader(tree)}
}

type memoryFile []byte

func (f memoryFile) WriteAt(p []byte, offset int64) (int, error) { return copy(f[offset:], p), nil }

// builder hashes an item in one pass. After an error it does nothing more.
type builder struct {
	data   io.Reader
	size   uint64
	tree   io.WriterAt
	layout layout
	block  *[blockSize]byte
	err    error
}

// subtree hashes the data under a page, writes the page and returns its root.
// Level -1 stands for an item of one group.
func (b *builder) subtree(level int, index uint64, flags uint32) cv {
	if level < 0 {
		return hashLeaf(b.read(0), 0, flags)
	}
	at := b.layout.pages(level, index, index)
	hashes := make([]cv, at.len()/cvSize)
	if level == 0 {
		b.hashGroups(hashes, index*blockSize)
	}
	for i := 0; level > 0 && i < len(hashes) && b.err == nil; i++ {
		hashes[i] = b.subtree(level-1, index*pageWidth+uint64(i), 0)
	}
	stored := make([]byte, 0, at.len())
	for _, h := range hashes {
		stored = appendCV(stored, h)
	}
	b.write(stored, at.start)
	return merge(hashes, flags)
}

func (b *builder) hashGroups(hashes []cv, offset uint64) {
	block := b.read(offset)
	for i := range hashes {
		group := block[i*GroupSize : min((i+1)*GroupSize, len(block))]
		hashes[i] = hashLeaf(group, offset+uint64(i)*GroupSize, 0)
	}
}

// merge returns the root over consecutive subtrees of equal height.
func merge(hashes []cv, flags uint32) cv {
	if len(hashes) == 1 {
		return hashes[0]
	}
	if len(hashes) == guts.MaxSIMD { // the library hashes each of their levels side by side
		spare := [guts.MaxSIMD]cv(hashes)
		return guts.ChainingValue(withFlags(guts.MergeEigentree(spare[:], &guts.IV, 0), flags))
	}
	left, _ := span{0, uint64(len(hashes))}.split()
	return hashParent(merge(hashes[:left.end], 0), merge(hashes[left.end:], 0), flags)
}

func (b *builder) read(offset uint64) []byte {
	block := b.block[:min(blockSize, b.size-offset)]
	if b.err == nil {
		if n, err := io.ReadFull(b.data, block); err != nil {
			b.err = fmt.Errorf("reading byte %d of %d: %w", offset+uint64(n), b.size, unexpected(err))
		}
	}
	return block
}

func (b *builder) write(p []byte, offset uint64) {
	if b.err == nil && b.tree != nil {
		if _, err := b.tree.WriteAt(p, int64(offset)); err != nil {
			b.err = fmt.Errorf("writing the tree file: %w", err)
		}
	}
}

// unexpected keeps a stream that ends early from looking like a clean end.
func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
