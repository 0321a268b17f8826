package trie

import "github.com/auditmesh/auditmesh/internal/format/catalog/pack"

// A Cursor reads a tree's records in key order.
type Cursor struct {
	src     pack.Source
	pending []subtree // the last is next
	bucket  pack.Ref
	buf     [bucketSize]Record
	records []Record
	next    int
	err     error
}

type subtree struct {
	ref   pack.Ref
	depth int
}

// Scan returns a cursor before the first record of t.
func Scan(src pack.Source, t Tree) *Cursor {
	c := &Cursor{src: src}
	c.push(t, 0)
	return c
}

// Next returns the next record. After it reports false, check Err.
func (c *Cursor) Next() (Record, bool) {
	for c.next == len(c.records) {
		if c.err != nil || len(c.pending) == 0 {
			return Record{}, false
		}
		c.err = c.descend()
	}
	c.next++
	return c.records[c.next-1], true
}

// Loc returns where the record last returned is stored.
func (c *Cursor) Loc() Loc { return locate(c.bucket, c.next-1) }

// Err returns the error that ended the scan early, if any.
func (c *Cursor) Err() error { return c.err }

func (c *Cursor) push(t Tree, depth int) {
	if t.Ref != 0 {
		c.pending = append(c.pending, subtree{t.Ref, depth})
	}
}

func (c *Cursor) descend() error {
	top := c.pending[len(c.pending)-1]
	c.pending = c.pending[:len(c.pending)-1]
	n, err := load(c.src, top.ref, top.depth)
	if err != nil {
		return err
	}
	if n.inner {
		for i := 15; i >= 0; i-- {
			c.push(n.child(i), top.depth+1)
		}
		return nil
	}
	c.bucket, c.next = n.ref, 0
	c.records, err = n.records(&c.buf)
	return err
}

// Child returns the subtree of the keys that begin with a nibble. If t is one bucket, it returns t itself.
func Child(src pack.Source, t Tree, nibble int) (Tree, error) {
	if t.Ref == 0 {
		return t, nil
	}
	n, err := load(src, t.Ref, 0)
	if err != nil || !n.inner {
		return t, err
	}
	return n.child(nibble), nil
}
