// Package holdings indexes placements by provider, so that a challenge can be
// drawn evenly among a provider's items or among its bytes.
//
// Each provider has a copy-on-write B+tree in the order (due epoch, item ID),
// whose inner nodes carry counts and byte totals. An entry does not repeat its
// item's 32-byte ID: it points to the item's record in the trie, which makes
// the index about five times smaller. Nothing here is hashed; every answer
// follows from the item trie.
package holdings

import (
	"encoding/binary"
	"errors"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
)

const (
	leafSize  = 64
	innerSize = 32
	treeSize  = pack.RefSize + 4*8

	kindLeaf  = 0 // then entries, each as differences from the one before
	kindInner = 1 // then a Tree for each child
)

// ErrPastEnd means that a provider has no such placement or byte due.
var ErrPastEnd = errors.New("position is past the provider's holdings")

// An Entry is one placement.
type Entry struct {
	Due  uint64
	Item trie.Loc
	Size uint64
}

// A Tree sums up a stored tree or subtree. The zero Tree is empty.
type Tree struct {
	Ref          pack.Ref
	Count, Bytes uint64
	LastDue      uint64
	LastItem     trie.Loc
}

func appendTree(b []byte, t Tree) []byte {
	b = pack.AppendRef(b, t.Ref)
	for _, n := range [...]uint64{t.Count, t.Bytes, t.LastDue, uint64(t.LastItem)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

func readTree(b []byte) Tree {
	n := func(i int) uint64 { return binary.BigEndian.Uint64(b[pack.RefSize+8*i:]) }
	return Tree{pack.ReadRef(b), n(0), n(1), n(2), trie.Loc(n(3))}
}

// appendEntry encodes e after prev. The step's low bit says that a new due
// epoch follows, which is rare.
func appendEntry(b []byte, prev, e Entry) []byte {
	step := (int64(e.Item) - int64(prev.Item)) << 1
	if e.Due == prev.Due {
		b = binary.AppendVarint(b, step)
	} else {
		b = binary.AppendUvarint(binary.AppendVarint(b, step|1), e.Due-prev.Due)
	}
	return binary.AppendUvarint(b, e.Size)
}

// A node is a stored node, read from the front.
type node struct {
	ref   pack.Ref
	inner bool
	rest  []byte
	entry Entry // in a leaf, the entry last read
}

func load(src pack.Source, ref pack.Ref) (node, error) {
	b, err := src.Node(ref)
	if err != nil {
		return node{}, err
	}
	if len(b) < 2 || b[0] > kindInner || (b[0] == kindInner && (len(b)-1)%treeSize != 0) {
		return node{}, pack.Damaged(ref, "not a holdings node")
	}
	return node{ref: ref, inner: b[0] == kindInner, rest: b[1:]}, nil
}

// next returns the node's next child. A leaf's entry is returned as a Tree of
// one with no Ref, so that one loop can search both kinds of node.
func (n *node) next() (Tree, bool) {
	if len(n.rest) == 0 {
		return Tree{}, false
	}
	if n.inner {
		t := readTree(n.rest)
		n.rest = n.rest[treeSize:]
		return t, true
	}
	zigzag := n.number()
	step := int64(zigzag>>1) ^ -int64(zigzag&1)
	n.entry.Item += trie.Loc(step >> 1)
	if step&1 != 0 {
		n.entry.Due += n.number()
	}
	n.entry.Size = n.number()
	return n.entry.tree(), n.entry.Size > 0
}

func (n *node) number() uint64 {
	v, size := binary.Uvarint(n.rest)
	if size <= 0 {
		n.rest = nil
		return 0
	}
	n.rest = n.rest[size:]
	return v
}

func (e Entry) tree() Tree { return Tree{Count: 1, Bytes: e.Size, LastDue: e.Due, LastItem: e.Item} }

func (t Tree) entry() Entry { return Entry{t.LastDue, t.LastItem, t.Bytes} }

// seek descends to the first entry for which stop holds, given the totals up
// to and including it. It also returns the totals of the entries before it.
// stop must hold for t as a whole.
func seek(src pack.Source, t Tree, stop func(through Tree) bool) (e Entry, before Tree, err error) {
	for t.Ref != 0 {
		n, err := load(src, t.Ref)
		if err != nil {
			return Entry{}, Tree{}, err
		}
		for {
			child, ok := n.next()
			if !ok || child.Ref >= n.ref { // children are written first, so this also rules out cycles
				return Entry{}, Tree{}, pack.Damaged(n.ref, "totals do not add up")
			}
			through := Tree{Count: before.Count + child.Count, Bytes: before.Bytes + child.Bytes, LastDue: child.LastDue}
			if t = child; stop(through) {
				break
			}
			before = through
		}
	}
	return t.entry(), before, nil
}

// DueBy counts the placements and bytes that are due by an epoch. It reads
// nothing unless some of the provider's copies are still being made.
func (t Tree) DueBy(src pack.Source, epoch uint64) (count, bytes uint64, err error) {
	if t.LastDue > epoch {
		_, t, err = seek(src, t, func(through Tree) bool { return through.LastDue > epoch })
	}
	return t.Count, t.Bytes, err
}
