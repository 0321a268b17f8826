package nametree

import (
	"fmt"
	"slices"
)

// NodeSize is the size at which nodes are cut, before compression. A node grows to twice that before it is split.
// Readers do not depend on it, and tests lower it.
var NodeSize = 16 << 10

// An Appender adds bytes to the end of a log, and returns their offset.
type Appender func(data []byte) (offset uint64, err error)

// Edit returns the root of the tree that results from the calls that fill makes to put, which must come
// by rising key. An empty value deletes its key. Only the nodes on the way to those keys are read
// and written, and memory does not grow with their number.
func (t Tree) Edit(log Appender, fill func(put func(key string, value []byte) error) error) (Ref, error) {
	e := &editor{old: t.cursor(), log: log}
	if err := fill(e.put); err != nil || e.last == "" {
		return t.Root, err
	}
	return e.finish()
}

// An editor copies a tree from left to right, taking whole subtrees where it can.
type editor struct {
	old  *cursor
	log  Appender
	last string // the last key that was put
	// levels has the entries that are in no new node yet. Those of a higher level have lower keys.
	levels [maxLevel + 1]run
}

type run struct {
	entries []entry
	size    int
}

// sizeAt estimates the encoded size of one entry.
func (r *run) sizeAt(i int) int {
	e := r.entries[i]
	size := 3 + len(e.key) + len(e.value)
	if i > 0 {
		size -= commonPrefix(r.entries[i-1].key, e.key)
	}
	if e.level > 0 {
		size += len(e.child.Key) + 6
	}
	return size
}

func (e *editor) put(key string, value []byte) error {
	if key <= e.last {
		return fmt.Errorf("the key %q does not come after %q", key, e.last)
	}
	e.last = key
	if err := e.copyBefore(key); err != nil {
		return err
	}
	if next := e.old.peek(); next != nil && next.key == key {
		e.old.skip()
	}
	if len(value) == 0 {
		return nil
	}
	return e.add(entry{key: key, value: value})
}

// copyBefore copies the old records that precede a key. It opens the last node
// of each level even if that ends earlier, so that appended records fill it.
func (e *editor) copyBefore(key string) (err error) {
	for next := e.old.peek(); next != nil && err == nil; next = e.old.peek() {
		switch {
		case next.level > 0 && (next.key >= key || e.old.atLast()):
			err = e.old.descend("")
		case next.key < key:
			e.old.skip()
			err = e.add(*next)
		default:
			return nil
		}
	}
	return err
}

// add appends a record or a subtree, after closing the open nodes below its level.
func (e *editor) add(next entry) error {
	for level := range next.level {
		if err := e.write(level, len(e.levels[level].entries)); err != nil {
			return err
		}
	}
	return e.push(next)
}

// push appends an entry to its level. If that has enough for two nodes, it writes the first.
func (e *editor) push(next entry) error {
	r := &e.levels[next.level]
	r.entries = append(r.entries, next)
	r.size += r.sizeAt(len(r.entries) - 1)
	const least = 2 // entries in a node, so that each level is smaller than the one below
	if r.size < 2*NodeSize || len(r.entries) < 2*least {
		return nil
	}
	count := 0
	for size := 0; count < least || size < NodeSize && count < len(r.entries)-least; count++ {
		size += r.sizeAt(count)
	}
	return e.write(next.level, count)
}

// write makes a node of the first entries of a level.
func (e *editor) write(level, count int) error {
	if count == 0 {
		return nil
	}
	r := &e.levels[level]
	ref, stored, err := sealNode(r.entries[:count])
	if err != nil {
		return err
	}
	if ref.Offset, err = e.log(stored); err != nil {
		return err
	}
	parent := entry{level: level + 1, key: r.entries[count-1].key, child: ref}
	r.entries, r.size = slices.Delete(r.entries, 0, count), 0
	for i := range r.entries {
		r.size += r.sizeAt(i)
	}
	return e.push(parent)
}

func (e *editor) finish() (Ref, error) {
	for next := e.old.peek(); next != nil; next = e.old.peek() {
		e.old.skip()
		if err := e.add(*next); err != nil {
			return Ref{}, err
		}
	}
	for level := range e.levels {
		entries := e.levels[level].entries
		top := !slices.ContainsFunc(e.levels[level+1:], func(r run) bool { return len(r.entries) > 0 })
		if top && level > 0 && len(entries) == 1 {
			return entries[0].child, nil
		}
		if err := e.write(level, len(entries)); err != nil {
			return Ref{}, err
		}
	}
	return Ref{}, nil
}
