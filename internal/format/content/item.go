package content

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Item is a stored item: its bytes and its tree file. Size is at most MaxSize.
// Tree may be nil if TreeSize(Size) is zero.
type Item struct {
	Size uint64
	Data io.ReaderAt
	Tree io.ReaderAt
	Top  *Top  // spares reading the upper levels of Tree; may be nil
	Page *Page // spares chunk proofs under it the rest of Tree; may be nil
}

// SliceSize returns the length of the Bao slice for r.
func SliceSize(size uint64, r Range) uint64 {
	leaves := r.leaves(size, r.leafSize())
	return 8 + leaves.len() + 2*cvSize*countParents(span{0, size}, leaves, r.leafSize())
}

func countParents(node, leaves span, leaf uint64) uint64 {
	switch {
	case node.len() <= leaf || !node.overlaps(leaves):
		return 0
	case leaves.start <= node.start && node.end <= leaves.end:
		return ceilDiv(node.len(), leaf) - 1
	}
	left, right := node.split()
	return 1 + countParents(left, leaves, leaf) + countParents(right, leaves, leaf)
}

// WriteSlice writes the Bao slice for r, in many small writes. It reads only
// the groups that r touches, in order, and a page of the tree for each level.
// It does not verify them: that is the reader's job.
func (it Item) WriteSlice(w io.Writer, r Range) error {
	src := it.open()
	defer src.release()
	if _, err := w.Write(binary.LittleEndian.AppendUint64(src.scratch[:0], it.Size)); err != nil {
		return err
	}
	return sending{src, w}.walk(span{0, it.Size}, r.leaves(it.Size, r.leafSize()), r.leafSize())
}

// WriteCheckedSlice is WriteSlice that writes each node only once it has been
// verified against id. At the first wrong one it writes filler of that length, so
// that the reader sees the damage too, and stops with ErrMismatch. The wrong bytes
// may be anything that has since been put in the file's place, and are never written.
func (it Item) WriteCheckedSlice(w io.Writer, id mesh.ItemID, r Range) error {
	if leaves := r.leaves(it.Size, ChunkSize); leaves.len() <= ChunkSize && !r.Grouped { // a challenge
		return it.writeChunkSlice(w, id, leaves.start/ChunkSize)
	}
	src := it.open()
	defer src.release()
	if _, err := w.Write(binary.LittleEndian.AppendUint64(src.scratch[:0], it.Size)); err != nil {
		return err
	}
	out := heldNode{w: w}
	err := verify(io.Discard, checking{src, &out}, id, it.Size, r)
	if _, damaged := errors.AsType[Damage](err); damaged {
		out.node = filler(len(out.node))
	}
	return cmp.Or(err, out.pass())
}

// filler returns what a slice has in place of n wrong bytes.
func filler(n int) []byte {
	const word = "damaged "
	return bytes.Repeat([]byte(word), n/len(word)+1)[:n]
}

// heldNode is the node that is being verified.
type heldNode struct {
	w    io.Writer
	node []byte
}

func (h *heldNode) pass() (err error) {
	if len(h.node) > 0 {
		_, err = h.w.Write(h.node)
	}
	h.node = nil
	return err
}

// checking writes each node when the next is asked for, which a verifier does only if it was right.
type checking struct {
	*stored
	out *heldNode
}

func (c checking) leaf(node span) (data []byte, err error) {
	if err = c.out.pass(); err == nil {
		data, err = c.stored.leaf(node)
	}
	if errors.Is(err, ErrMismatch) { // the file ends too soon
		c.out.node, err = filler(int(node.len())), Damage{node.start, node.end, "number of"}
	} else if err == nil {
		c.out.node = data
	}
	return data, err
}

func (c checking) parent(node span) (left, right cv, err error) {
	if err = c.out.pass(); err == nil {
		left, right, err = c.stored.parent(node)
	}
	if err == nil {
		c.out.node = appendCV(appendCV(c.scratch[:0], left), right)
	}
	return left, right, err
}

// Copy writes the bytes of r to w, each only after it has been verified
// against id. Damage to the item or its tree is ErrMismatch.
func (it Item) Copy(w io.Writer, id mesh.ItemID, r Range) error {
	src := it.open()
	defer src.release()
	r.Grouped = true
	return verify(w, src, id, it.Size, r)
}

// stored reads nodes from an Item. It keeps the last group, because the nodes
// inside a group are not in the tree file and must be hashed from its bytes.
type stored struct {
	item    Item
	tree    treeReader
	loaded  span
	group   [GroupSize]byte
	hashed  span // the group that chunks is of
	chunks  GroupChunks
	scratch [2 * cvSize]byte
}

var storedPool = sync.Pool{New: func() any { return new(stored) }}

func (it Item) open() *stored {
	s := storedPool.Get().(*stored)
	s.item, s.loaded, s.hashed = it, span{}, span{}
	s.tree.reset(it)
	return s
}

func (s *stored) release() {
	s.item, s.tree.file, s.tree.top = Item{}, nil, nil
	storedPool.Put(s)
}

func (s *stored) leaf(node span) ([]byte, error) {
	start := node.start / GroupSize * GroupSize
	if group := (span{start, min(start+GroupSize, s.item.Size)}); group != s.loaded {
		if err := readAt(s.item.Data, s.group[:group.len()], start); err != nil {
			return nil, fmt.Errorf("item: %w", err)
		}
		s.loaded = group
	}
	return s.group[node.start-start : node.end-start], nil
}

func (s *stored) parent(node span) (left, right cv, err error) {
	if node.len() > GroupSize {
		return s.tree.children(node)
	}
	data, err := s.leaf(node)
	if err != nil {
		return left, right, err
	}
	l, r := node.split()
	return hashLeaf(data[:l.len()], l.start, 0), hashLeaf(data[l.len():], r.start, 0), nil
}

// sending writes each node as it is asked for. A walk asks in a slice's order.
type sending struct {
	*stored
	w io.Writer
}

func (s sending) leaf(node span) ([]byte, error) {
	data, err := s.stored.leaf(node)
	if err == nil {
		_, err = s.w.Write(data)
	}
	return data, err
}

func (s sending) parent(node span) (left, right cv, err error) {
	if left, right, err = s.stored.parent(node); err == nil {
		_, err = s.w.Write(appendCV(appendCV(s.scratch[:0], left), right))
	}
	return left, right, err
}

// walk sends the nodes over leaves, unverified.
func (s sending) walk(node, leaves span, leaf uint64) error {
	if node.len() <= leaf {
		_, err := s.leaf(node)
		return err
	}
	_, _, err := s.parent(node)
	l, r := node.split()
	if err == nil && l.overlaps(leaves) {
		err = s.walk(l, leaves, leaf)
	}
	if err == nil && r.overlaps(leaves) {
		err = s.walk(r, leaves, leaf)
	}
	return err
}
