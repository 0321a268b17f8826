// Package trie is an authenticated map from 32-byte keys to short values.
//
// What is hashed is a crit-bit tree: a set of records splits at the first bit
// on which its keys differ. That tree depends on the records alone, so the
// root is the same whatever edits or compactions led to it. What is stored is
// coarser, to save space and reads: 16-way nodes that keep their children's
// hashes, above buckets of up to 32 records whose hashes are recomputed.
package trie

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// MaxValue is the longest value. A full bucket of these fits one node.
	MaxValue = 2000

	bucketBits = 5
	bucketSize = 1 << bucketBits
	maxDepth   = 2 * len(Key{}) // in nibbles
	childSize  = pack.RefSize + len(mesh.Hash{})

	kindBucket = 0 // then records
	kindInner  = 1 // then a 16-bit mask of children, and a ref and hash for each
)

// A Key is read from its first byte's highest bit.
type Key = [32]byte

// A Tree is a stored trie or subtree. The zero Tree is empty.
type Tree struct {
	Ref  pack.Ref
	Hash mesh.Hash
}

// A Record is a key and its value, pointing into the bytes it was read from.
// In a list of edits, an empty value deletes the key.
type Record struct {
	Key   *Key
	Value []byte
}

// A Loc says where one copy of a record is stored. Packs never change, so it
// stays readable for the whole generation, even after the record is replaced.
type Loc uint64

func locate(bucket pack.Ref, index int) Loc { return Loc(bucket)<<bucketBits | Loc(index) }

// Bucket returns the node that holds the record.
func (l Loc) Bucket() pack.Ref { return pack.Ref(l >> bucketBits) }

// AppendRecord appends the encoding shared by buckets, edits and proofs.
func AppendRecord(b []byte, key *Key, value []byte) []byte {
	return append(binary.AppendUvarint(append(b, key[:]...), uint64(len(value))), value...)
}

// CutRecord splits the first record off b. It reports false unless that record
// is whole, canonical and within MaxValue.
func CutRecord(b []byte) (r Record, rest []byte, ok bool) {
	const keySize = len(Key{})
	if len(b) <= keySize {
		return Record{}, nil, false
	}
	size, n := binary.Uvarint(b[keySize:])
	if n <= 0 || size > MaxValue || (n > 1 && b[keySize+n-1] == 0) || int(size) > len(b)-keySize-n {
		return Record{}, nil, false
	}
	end := keySize + n + int(size)
	return Record{(*Key)(b), b[keySize+n : end : end]}, b[end:], true
}

// A node is a stored node whose shape has been checked.
type node struct {
	ref   pack.Ref
	inner bool
	mask  uint16
	body  []byte // children or records
}

func load(src pack.Source, ref pack.Ref, depth int) (node, error) {
	b, err := src.Node(ref)
	switch {
	case err != nil:
		return node{}, err
	case len(b) > 1 && b[0] == kindBucket:
		return node{ref: ref, body: b[1:]}, nil
	case len(b) > 3 && b[0] == kindInner && depth < maxDepth:
		mask := binary.BigEndian.Uint16(b[1:])
		if len(b)-3 == bits.OnesCount16(mask)*childSize {
			return node{ref: ref, inner: true, mask: mask, body: b[3:]}, nil
		}
	}
	return node{}, pack.Damaged(ref, "not a trie node")
}

func (n node) child(nibble int) Tree {
	if n.mask&(1<<nibble) == 0 {
		return Tree{}
	}
	b := n.body[bits.OnesCount16(n.mask&(1<<nibble-1))*childSize:]
	return Tree{pack.ReadRef(b), mesh.Hash(b[pack.RefSize:])}
}

// childRef is child without the hash.
func (n *node) childRef(nibble int) pack.Ref {
	if n.mask&(1<<nibble) == 0 {
		return 0
	}
	return pack.ReadRef(n.body[bits.OnesCount16(n.mask&(1<<nibble-1))*childSize:])
}

func (n node) children() (all [16]Tree) {
	for i := range all {
		all[i] = n.child(i)
	}
	return all
}

// records decodes a bucket into buf.
func (n node) records(buf *[bucketSize]Record) ([]Record, error) {
	count := 0
	for rest := n.body; len(rest) > 0; count++ {
		r, after, ok := CutRecord(rest)
		if !ok || count == bucketSize {
			return nil, pack.Damaged(n.ref, "malformed bucket")
		}
		buf[count], rest = r, after
	}
	return buf[:count], nil
}

func nibble(key *Key, depth int) int { return int(key[depth/2]>>(4-depth%2*4)) & 15 }

// sharePrefix reports whether two keys agree on their first depth nibbles.
func sharePrefix(a, b *Key, depth int) bool {
	return bytes.Equal(a[:depth/2], b[:depth/2]) && (depth%2 == 0 || nibble(a, depth-1) == nibble(b, depth-1))
}

// Get returns key's value and where it is stored, or a nil value if it is absent.
func Get(src pack.Source, t Tree, key *Key) ([]byte, Loc, error) {
	s := Search{Next: t.Ref, Key: key}
	for s.Next != 0 {
		if err := s.Step(src); err != nil {
			return nil, 0, err
		}
	}
	return s.Value, s.Loc, nil
}

// A Search is Get a node at a time, so that its caller can have many wait for memory together.
type Search struct {
	Next  pack.Ref // the node that Step reads; at first the root, and 0 at the end
	Key   *Key
	Value []byte
	Loc   Loc
	depth int
}

// Step reads the next node.
func (s *Search) Step(src pack.Source) error {
	n, err := load(src, s.Next, s.depth)
	if s.Next = 0; err != nil {
		return err
	}
	if n.inner {
		s.Next = n.child(nibble(s.Key, s.depth)).Ref
		s.depth++
		return nil
	}
	for i, rest := 0, n.body; len(rest) > 0; i++ {
		r, after, ok := CutRecord(rest)
		if !ok || i == bucketSize {
			return pack.Damaged(n.ref, "malformed bucket")
		}
		if *r.Key == *s.Key {
			s.Value, s.Loc = r.Value, locate(n.ref, i)
			break
		}
		rest = after
	}
	return nil
}

// KeyAt returns the key of the record stored at loc.
func KeyAt(src pack.Source, loc Loc) (Key, error) {
	n, err := load(src, loc.Bucket(), 0)
	if err != nil {
		return Key{}, err
	}
	r, rest, ok := CutRecord(n.body)
	for skip := loc % bucketSize; ok && skip > 0; skip-- {
		r, rest, ok = CutRecord(rest)
	}
	if !ok || n.inner {
		return Key{}, pack.Damaged(n.ref, "no such record")
	}
	return *r.Key, nil
}
