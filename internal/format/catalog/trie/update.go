package trie

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
)

// An Update applies a list of edits to a tree, in bounded memory.
type Update struct {
	// Source holds the old tree, and Out receives the new nodes.
	Source pack.Source
	Out    *pack.Writer
	// Edits is a list of records that CheckEdits accepts.
	Edits []byte
	// Rewrite copies the untouched records too, so that the new tree refers to
	// no earlier pack. Otherwise only the paths to edited keys are written.
	Rewrite bool
	// Observe sees each edit with the value it replaces (nil if none), and may
	// stop the update.
	Observe func(edit Record, old []byte) error

	scratch  []byte
	branches []branch
}

// CheckEdits counts a list of records, and refuses it unless every record is
// well formed and the keys strictly ascend.
func CheckEdits(edits []byte) (count int, err error) {
	var last *Key
	for ; len(edits) > 0; count++ {
		r, rest, ok := CutRecord(edits)
		if !ok {
			return 0, fmt.Errorf("record %d is malformed", count+1)
		}
		if last != nil && bytes.Compare(last[:], r.Key[:]) >= 0 {
			return 0, fmt.Errorf("%x is repeated or out of order", *r.Key)
		}
		last, edits = r.Key, rest
	}
	return count, nil
}

// Apply consumes the edits and returns the new tree.
func (u *Update) Apply(old Tree) (Tree, error) {
	switch {
	case u.Rewrite:
		return u.rebuild(old, new(Key), 0)
	case len(u.Edits) == 0:
		return old, nil
	}
	return u.edit(old, 0)
}

// nextEdit returns the next edit's key if it lies under the prefix, or nil.
func (u *Update) nextEdit(prefix *Key, depth int) *Key {
	if len(u.Edits) == 0 || !sharePrefix((*Key)(u.Edits), prefix, depth) {
		return nil
	}
	return (*Key)(u.Edits)
}

// edit applies all the edits under old, of which the next edit is one.
func (u *Update) edit(old Tree, depth int) (Tree, error) {
	prefix := (*Key)(u.Edits)
	if old.Ref == 0 {
		return u.rebuild(old, prefix, depth)
	}
	n, err := load(u.Source, old.Ref, depth)
	if err != nil {
		return Tree{}, err
	}
	if !n.inner {
		return u.rebuild(old, prefix, depth)
	}
	children := n.children()
	for key := prefix; key != nil; key = u.nextEdit(prefix, depth) {
		child := &children[nibble(key, depth)]
		if *child, err = u.edit(*child, depth+1); err != nil {
			return Tree{}, err
		}
	}
	return u.writeInner(&children, depth), nil
}

// rebuild writes afresh the records of old merged with the edits under prefix.
func (u *Update) rebuild(old Tree, prefix *Key, depth int) (Tree, error) {
	m := &merge{update: u, old: Scan(u.Source, old), prefix: prefix, depth: depth}
	m.held, _ = m.old.Next()
	var t Tree
	if m.peek(0) != nil {
		t = u.build(m, depth)
	}
	return t, errors.Join(m.err, m.old.Err())
}

// build writes the subtree of all records that share depth nibbles with the next.
func (u *Update) build(m *merge, depth int) Tree {
	prefix := m.peek(0)
	inside := func(i int) bool {
		key := m.peek(i)
		return key != nil && sharePrefix(key, prefix, depth)
	}
	if !inside(bucketSize) {
		count := 1
		for inside(count) {
			count++
		}
		return u.writeBucket(m.take(count))
	}
	var children [16]Tree
	for inside(0) {
		child := &children[nibble(m.peek(0), depth)]
		*child = u.build(m, depth+1)
	}
	return u.writeInner(&children, depth)
}

func (u *Update) writeBucket(records []Record) Tree {
	u.scratch = append(u.scratch[:0], kindBucket)
	for _, r := range records {
		u.scratch = AppendRecord(u.scratch, r.Key, r.Value)
	}
	u.branches = appendLeaves(u.branches[:0], records)
	return Tree{u.Out.Add(u.scratch), fold(u.branches)}
}

func (u *Update) writeInner(children *[16]Tree, depth int) Tree {
	var mask uint16
	u.scratch = append(u.scratch[:0], kindInner, 0, 0)
	for i, child := range children {
		if child.Ref != 0 {
			mask |= 1 << i
			u.scratch = append(pack.AppendRef(u.scratch, child.Ref), child.Hash[:]...)
		}
	}
	if mask == 0 {
		return Tree{}
	}
	binary.BigEndian.PutUint16(u.scratch[1:], mask)
	u.branches = appendChildren(u.branches[:0], children, depth)
	return Tree{u.Out.Add(u.scratch), fold(u.branches)}
}

// A merge yields old records and edits in key order, with enough lookahead to
// tell a bucket from an inner node.
type merge struct {
	update *Update
	old    *Cursor
	held   Record // the next old record; its Key is nil at the end
	prefix *Key
	depth  int
	ahead  []Record
	taken  int // how many of ahead have been handed out
	err    error
}

// peek returns the key i records ahead, or nil past the end.
func (m *merge) peek(i int) *Key {
	if m.taken > 0 {
		m.ahead, m.taken = m.ahead[:copy(m.ahead, m.ahead[m.taken:])], 0
	}
	for len(m.ahead) <= i {
		if !m.advance() {
			return nil
		}
	}
	return m.ahead[i].Key
}

// take consumes records already peeked. They are valid until the next peek.
func (m *merge) take(count int) []Record {
	m.taken = count
	return m.ahead[:count]
}

// advance consumes one old record or one edit, and reports false if it cannot.
func (m *merge) advance() bool {
	u := m.update
	key := u.nextEdit(m.prefix, m.depth)
	if m.err != nil || m.old.Err() != nil || (key == nil && m.held.Key == nil) {
		return false
	}
	if key == nil || (m.held.Key != nil && bytes.Compare(m.held.Key[:], key[:]) < 0) {
		m.ahead = append(m.ahead, m.held)
		m.held, _ = m.old.Next()
		return true
	}
	var replaced []byte
	if m.held.Key != nil && *m.held.Key == *key {
		replaced = m.held.Value
		m.held, _ = m.old.Next()
	}
	var edit Record
	edit, u.Edits, _ = CutRecord(u.Edits)
	if u.Observe != nil {
		m.err = u.Observe(edit, replaced)
	}
	if len(edit.Value) > 0 {
		m.ahead = append(m.ahead, edit)
	}
	return true
}
