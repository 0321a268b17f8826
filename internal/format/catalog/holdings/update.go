package holdings

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
)

// An Edit adds a placement, or removes the one with the same Due and Key.
type Edit struct {
	Entry
	Key    *trie.Key
	Remove bool
}

// A Builder writes providers' trees.
type Builder struct {
	// Index holds the old trees, Items the records that entries point to.
	Index, Items pack.Source
	Out          *pack.Writer

	scratch []byte
	err     error
}

// Build writes a new tree from entries in the order of their item IDs, which
// it reorders.
func (b *Builder) Build(entries []Entry) Tree {
	slices.SortStableFunc(entries, func(x, y Entry) int { return cmp.Compare(x.Due, y.Due) })
	return b.join(b.writeLeaves(entries))
}

// Update writes the paths that differ after edits, which come in the order of
// their item IDs and are reordered. Nodes that shrink are not merged: the next
// generation builds every tree afresh.
func (b *Builder) Update(old Tree, edits []Edit) (Tree, error) {
	slices.SortStableFunc(edits, func(x, y Edit) int { return cmp.Compare(x.Due, y.Due) })
	t := b.join(b.edit(old, edits))
	return t, b.err
}

// edit returns the subtrees, none or several, that replace old.
func (b *Builder) edit(old Tree, edits []Edit) []Tree {
	var n node
	if old.Ref != 0 && b.err == nil {
		n, b.err = load(b.Index, old.Ref)
	}
	var children []Tree
	for child, ok := n.next(); ok; child, ok = n.next() {
		children = append(children, child)
	}
	if !n.inner {
		return b.writeLeaves(b.editLeaf(n.ref, children, edits))
	}
	var out []Tree
	for len(edits) > 0 && b.err == nil {
		at := b.search(children[:len(children)-1], edits[0])
		count := len(edits)
		if at < len(children)-1 {
			count = sort.Search(count, func(i int) bool { return b.compare(children[at], edits[i]) < 0 })
		}
		out = append(append(out, children[:at]...), b.edit(children[at], edits[:count])...)
		children, edits = children[at+1:], edits[count:]
	}
	return b.writeInners(append(out, children...))
}

func (b *Builder) editLeaf(ref pack.Ref, old []Tree, edits []Edit) []Entry {
	out := make([]Entry, 0, len(old)+len(edits))
	keep := func(count int) {
		for _, t := range old[:count] {
			out = append(out, t.entry())
		}
		old = old[count:]
	}
	for _, e := range edits {
		keep(b.search(old, e))
		present := len(old) > 0 && b.compare(old[0], e) == 0
		switch {
		case present != e.Remove:
			b.err = cmp.Or(b.err, pack.Damaged(ref, "the holdings disagree with the items"))
		case e.Remove:
			old = old[1:]
		default:
			out = append(out, e.Entry)
		}
	}
	keep(len(old))
	return out
}

// search returns the index of the first tree that ends at or after the edit.
func (b *Builder) search(trees []Tree, e Edit) int {
	return sort.Search(len(trees), func(i int) bool { return b.compare(trees[i], e) >= 0 })
}

// compare orders a tree's last entry against an edit.
func (b *Builder) compare(t Tree, e Edit) int {
	if t.LastDue != e.Due {
		return cmp.Compare(t.LastDue, e.Due)
	}
	key, err := trie.KeyAt(b.Items, t.LastItem)
	b.err = cmp.Or(b.err, err)
	return bytes.Compare(key[:], e.Key[:])
}

func (b *Builder) join(level []Tree) Tree {
	for len(level) > 1 {
		level = b.writeInners(level)
	}
	if len(level) == 0 {
		return Tree{}
	}
	return level[0]
}

func (b *Builder) writeLeaves(entries []Entry) []Tree {
	return evenly(entries, leafSize, func(part []Entry) Tree {
		var t Tree
		var prev Entry
		b.scratch = append(b.scratch[:0], kindLeaf)
		for _, e := range part {
			b.scratch, prev = appendEntry(b.scratch, prev, e), e
			t.add(e.tree())
		}
		t.Ref = b.Out.Add(b.scratch)
		return t
	})
}

func (b *Builder) writeInners(children []Tree) []Tree {
	return evenly(children, innerSize, func(part []Tree) Tree {
		var t Tree
		b.scratch = append(b.scratch[:0], kindInner)
		for _, child := range part {
			b.scratch = appendTree(b.scratch, child)
			t.add(child)
		}
		t.Ref = b.Out.Add(b.scratch)
		return t
	})
}

func (t *Tree) add(next Tree) {
	t.Count += next.Count
	t.Bytes += next.Bytes
	t.LastDue, t.LastItem = next.LastDue, next.LastItem
}

// evenly writes all in the fewest parts of at most limit, of nearly equal size.
func evenly[T any](all []T, limit int, write func([]T) Tree) []Tree {
	parts := (len(all) + limit - 1) / limit
	out := make([]Tree, parts)
	for i := range out {
		out[i] = write(all[i*len(all)/parts : (i+1)*len(all)/parts])
	}
	return out
}
