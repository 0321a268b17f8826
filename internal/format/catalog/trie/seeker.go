package trie

import (
	"bytes"
	"sort"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
)

// A Seeker reads one tree's records by prefix. It keeps the nodes on its last path, so
// asking for prefixes in rising order reads each node once, as a scan does. It leaves no garbage.
// It is not safe for concurrent use.
type Seeker struct {
	packs *pack.Mapped
	top   pack.Ref
	path  []*keptNode // by depth
	// records are those of the node at depth bucketAt, if that is still a bucket.
	records  []Record
	bucketAt int
	buf      [bucketSize]Record
}

// A keptNode is a Source that keeps the last node that it has read.
type keptNode struct {
	node
	packs *pack.Mapped
	room  []byte
}

func (k *keptNode) Node(r pack.Ref) ([]byte, error) { return k.packs.NodeIn(&k.room, r) }

// NewSeeker returns a seeker that has read nothing yet.
func NewSeeker(packs *pack.Mapped, t Tree) *Seeker { return &Seeker{packs: packs, top: t.Ref} }

// Each calls visit for each record whose key has a prefix, in key order, until it returns an error.
// A record is valid only during that call, which must not use the seeker.
func (s *Seeker) Each(prefix []byte, visit func(Record) error) error {
	return s.each(s.top, 0, prefix[:min(len(prefix), len(Key{}))], visit)
}

func (s *Seeker) each(ref pack.Ref, depth int, prefix []byte, visit func(Record) error) error {
	for ; ref != 0; depth++ {
		n, err := s.load(ref, depth)
		switch {
		case err != nil:
			return err
		case !n.inner:
			return s.eachInBucket(prefix, visit)
		case depth < 2*len(prefix):
			ref = n.childRef(int(prefix[depth/2]>>(4-depth%2*4)) & 15)
			continue
		}
		for nibble := 0; nibble < 16 && err == nil; nibble++ {
			err = s.each(n.childRef(nibble), depth+1, prefix, visit)
		}
		return err
	}
	return nil
}

func (s *Seeker) eachInBucket(prefix []byte, visit func(Record) error) error {
	first := sort.Search(len(s.records), func(i int) bool { return bytes.Compare(s.records[i].Key[:], prefix) >= 0 })
	for _, r := range s.records[first:] {
		if !bytes.HasPrefix(r.Key[:], prefix) {
			break
		}
		if err := visit(r); err != nil {
			return err
		}
	}
	return nil
}

// load returns a node. If that is a bucket, s.records are its records.
func (s *Seeker) load(ref pack.Ref, depth int) (_ *node, err error) {
	if depth == len(s.path) {
		s.path = append(s.path, &keptNode{packs: s.packs})
	}
	kept := s.path[depth]
	if kept.ref == ref && (kept.inner || s.bucketAt == depth) {
		return &kept.node, nil
	}
	if kept.node, err = load(kept, ref, depth); err == nil && !kept.inner {
		s.bucketAt = depth
		s.records, err = kept.records(&s.buf)
	}
	if err != nil {
		kept.node = node{}
	}
	return &kept.node, err
}
