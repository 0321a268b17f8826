package nametree

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// cachedNodes bounds a Cache to some tens of megabytes.
const cachedNodes = 512

// A Cache keeps decoded nodes, of any logs. The zero value is ready, and it is safe for concurrent use.
type Cache struct {
	mu    sync.Mutex
	nodes map[Ref][]entry
}

func (c *Cache) get(ref Ref) []entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[ref]
}

func (c *Cache) put(ref Ref, entries []entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nodes == nil || len(c.nodes) >= cachedNodes {
		c.nodes = map[Ref][]entry{}
	}
	c.nodes[ref] = entries
}

// A Tree maps keys to values, in the byte order of the keys. Neither is ever empty.
// Callers must not modify the values that it gives them.
type Tree struct {
	Root Ref
	// Read fills into with the bytes of the log from an offset on.
	Read  func(into []byte, offset uint64) error
	Cache *Cache
	// Damaged, unless nil, hears of each damaged node that a scan meets. The scan then passes over the keys under it.
	Damaged func(*NodeError)
	// Before, unless nil, returns the tree that this one was made from, and stretches that hold all the keys which that edit changed.
	// It reports false if those are not known. With Damaged, a scan takes the other keys of a damaged node from there.
	Before func() (Tree, []Stretch, bool)
}

// A Stretch is the keys from First on that come before End. An empty End is no bound.
type Stretch struct{ First, End string }

func (s Stretch) isEmpty() bool { return s.End != "" && s.First >= s.End }

// within returns the keys that both stretches have.
func (s Stretch) within(other Stretch) Stretch {
	if s.End == "" || other.End != "" && other.End < s.End {
		s.End = other.End
	}
	return Stretch{max(s.First, other.First), s.End}
}

// At returns the tree with another root in the same log.
func (t Tree) At(root Ref) Tree {
	t.Root, t.Before = root, nil
	return t
}

// A NodeError means that a node could not be read. The keys after Last may still be readable.
type NodeError struct {
	Last string // empty if the node is the root
	Err  error
	// Lost has the keys that a scan has passed over for that.
	Lost Stretch
}

func (e *NodeError) Error() string { return e.Err.Error() }
func (e *NodeError) Unwrap() error { return e.Err }

// rootLevel is the level of the entry that stands for a root, whose true level is not known yet.
const rootLevel = maxLevel + 1

func (t Tree) children(parent entry) (entries []entry, err error) {
	ref := parent.child
	if entries = t.Cache.get(ref); entries == nil {
		if entries, err = readNode(t.Read, ref); err != nil {
			return nil, &NodeError{Last: parent.key, Err: err}
		}
		t.Cache.put(ref, entries)
	}
	if last := entries[len(entries)-1]; parent.level != rootLevel && (last.level != parent.level-1 || last.key != parent.key) {
		return nil, &NodeError{Last: parent.key, Err: fmt.Errorf("%w: the node at byte %d does not fit its parent", ErrDamaged, ref.Offset)}
	}
	return entries, nil
}

// A cursor goes through a tree in order. It reads a node only when told to descend into it.
type cursor struct {
	tree  Tree
	stack [][]entry // what is left of each node on the way down; none is empty
}

func (t Tree) cursor() *cursor {
	c := &cursor{tree: t}
	if t.Root != (Ref{}) {
		c.stack = [][]entry{{{level: rootLevel, child: t.Root}}}
	}
	return c
}

// peek returns the next entry, or nil at the end.
func (c *cursor) peek() *entry {
	if len(c.stack) == 0 {
		return nil
	}
	return &c.stack[len(c.stack)-1][0]
}

func (c *cursor) atLast() bool { return len(c.stack) == 1 && len(c.stack[0]) == 1 }

func (c *cursor) skip() {
	top := len(c.stack) - 1
	c.stack[top] = c.stack[top][1:]
	if len(c.stack[top]) == 0 {
		c.stack = c.stack[:top]
	}
}

// descend replaces the next entry by its children, less those that end before from.
func (c *cursor) descend(from string) error {
	entries, err := c.tree.children(*c.peek())
	if err != nil {
		return err
	}
	c.skip()
	first, _ := slices.BinarySearchFunc(entries, from, func(e entry, key string) int { return strings.Compare(e.key, key) })
	if first < len(entries) {
		c.stack = append(c.stack, entries[first:])
	}
	return nil
}

// ErrStop ends a scan without an error, if its visitor returns it.
var ErrStop = errors.New("stop the scan")

// Scan visits the records from a key on, until visit returns an error.
func (t Tree) Scan(from string, visit func(key string, value []byte) error) error {
	return t.ScanStretch(Stretch{First: from}, visit)
}

// ScanStretch is Scan for the keys of a stretch.
func (t Tree) ScanStretch(keys Stretch, visit func(key string, value []byte) error) error {
	if err := t.scan(keys, visit); !errors.Is(err, ErrStop) {
		return err
	}
	return nil
}

func (t Tree) scan(keys Stretch, visit func(key string, value []byte) error) (err error) {
	c, passed := t.cursor(), ""
	for e := c.peek(); e != nil && err == nil; e = c.peek() {
		if e.level == 0 {
			if keys.End != "" && e.key >= keys.End {
				return nil
			}
			c.skip()
			passed, err = e.key, visit(e.key, e.value)
			continue
		}
		left := keys
		if passed != "" {
			left.First = passed + "\x00"
		}
		if left.isEmpty() {
			return nil
		}
		err = c.descend(keys.First)
		if node, unread := errors.AsType[*NodeError](err); unread && t.Damaged != nil && errors.Is(err, ErrDamaged) {
			if passed = node.Last; passed != "" {
				left = left.within(Stretch{End: passed + "\x00"})
			}
			c.skip()
			err = t.scanBefore(left, *node, visit)
		}
	}
	return err
}

// scanBefore visits those keys of a damaged node that the last edit has not changed, and reports the others.
func (t Tree) scanBefore(keys Stretch, node NodeError, visit func(key string, value []byte) error) error {
	var before Tree
	var changed []Stretch
	known := false
	if t.Before != nil {
		before, changed, known = t.Before()
	}
	if before.Damaged = t.Damaged; !known {
		changed = []Stretch{keys}
	}
	for _, s := range slices.SortedFunc(slices.Values(changed), func(x, y Stretch) int { return strings.Compare(x.First, y.First) }) {
		if s = s.within(keys); s.isEmpty() {
			continue
		}
		if s.First > keys.First {
			if err := before.scan(Stretch{keys.First, s.First}, visit); err != nil {
				return err
			}
		}
		node.Lost = s
		if t.Damaged(new(node)); s.End == "" {
			return nil
		}
		keys.First = s.End
	}
	if keys.isEmpty() {
		return nil
	}
	return before.scan(keys, visit)
}

// ScanPrefix visits the records whose keys begin with prefix.
func (t Tree) ScanPrefix(prefix string, visit func(key string, value []byte) error) error {
	end := []byte(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return t.ScanStretch(Stretch{prefix, string(end)}, visit)
}

// Get returns the value of a key, or nil if it has none. It reads one node of each level.
func (t Tree) Get(key string) (value []byte, err error) {
	err = t.scan(Stretch{key, key + "\x00"}, func(_ string, v []byte) error {
		value = v
		return nil
	})
	return value, err
}

// Diff visits in order the keys whose values differ between two trees. A missing value is nil.
// It skips the nodes that the trees share, so it costs about what the edits between them did.
func Diff(before, after Tree, visit func(key string, was, is []byte) error) (err error) {
	left, right := before.cursor(), after.cursor()
	for err == nil {
		switch l, r := left.peek(), right.peek(); {
		case l == nil && r == nil:
			return nil
		case l != nil && r != nil && l.level > 0 && l.child == r.child:
			left.skip()
			right.skip()
		case l != nil && l.level > 0 && (r == nil || l.level >= r.level):
			err = left.descend("")
		case r != nil && r.level > 0:
			err = right.descend("")
		case r == nil || l != nil && l.key < r.key:
			left.skip()
			err = visit(l.key, l.value, nil)
		case l == nil || r.key < l.key:
			right.skip()
			err = visit(r.key, nil, r.value)
		default:
			left.skip()
			right.skip()
			if !bytes.Equal(l.value, r.value) {
				err = visit(l.key, l.value, r.value)
			}
		}
	}
	return err
}

func readNode(read func(into []byte, offset uint64) error, ref Ref) ([]entry, error) {
	stored := make([]byte, ref.Length)
	if err := read(stored, ref.Offset); err != nil {
		return nil, err
	}
	return openNode(ref, stored)
}
