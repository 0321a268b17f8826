package trie

import (
	"errors"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const stepSize = 1 + len(mesh.Hash{})

// AppendProof appends the proof of key's value or absence: the leaf reached by
// following the key's bits, then each fork's bit and other child from the root
// down. The key is absent exactly if that leaf has another key. An empty tree
// has an empty proof.
func AppendProof(proof []byte, src pack.Source, t Tree, key *Key) ([]byte, error) {
	steps := make([]byte, 0, 32*stepSize)
	branches := make([]branch, 0, bucketSize)
	for depth := 0; t.Ref != 0; depth++ {
		n, err := load(src, t.Ref, depth)
		if err != nil {
			return nil, err
		}
		if n.inner && n.mask == 0xffff && depth < topDepth {
			steps, t = followTop(steps, n, t.Hash, key, depth), n.child(nibble(key, depth))
			continue
		}
		var at int
		if n.inner {
			children := n.children()
			branches = appendChildren(branches[:0], &children, depth)
			if len(branches) == 0 {
				return nil, pack.Damaged(n.ref, "a node without children")
			}
			steps, at = follow(steps, branches, key)
			t = children[nibble(&branches[at].key, depth)]
			continue
		}
		records, err := n.records(new([bucketSize]Record))
		if err != nil {
			return nil, err
		}
		steps, at = follow(steps, appendLeaves(branches[:0], records), key)
		return append(AppendRecord(proof, records[at].Key, records[at].Value), steps...), nil
	}
	return proof, nil
}

// follow walks down the forks above the branches by key's bits, appending a
// step for each, and returns the index of the branch that it reaches.
func follow(steps []byte, all []branch, key *Key) (_ []byte, at int) {
	for len(all) > 1 {
		bit, near, far := split(all)
		if bitIsSet(key, bit) {
			at += len(near)
			near, far = far, near
		}
		other := fold(far)
		steps, all = append(append(steps, bit), other[:]...), near
	}
	return steps, at
}

// Evaluate returns the root that a proof implies for key, and the value that
// it claims (nil for absence). The claim holds if the root is the trusted one.
func Evaluate(proof []byte, key *Key) (root mesh.Hash, value []byte, err error) {
	if len(proof) == 0 {
		return mesh.Hash{}, nil, nil
	}
	leaf, steps, ok := CutRecord(proof)
	if !ok || len(leaf.Value) == 0 || len(steps)%stepSize != 0 {
		return mesh.Hash{}, nil, errors.New("malformed proof")
	}
	root = leafHash(leaf)
	// Bits strictly ascend from the root, which also limits a proof to 256 steps.
	for below := 8 * len(key); len(steps) > 0; steps = steps[:len(steps)-stepSize] {
		step := steps[len(steps)-stepSize:]
		bit, other := step[0], mesh.Hash(step[1:])
		if int(bit) >= below {
			return mesh.Hash{}, nil, errors.New("the proof's steps are out of order")
		}
		below = int(bit)
		if bitIsSet(key, bit) {
			root = forkHash(bit, other, root)
		} else {
			root = forkHash(bit, root, other)
		}
	}
	if *leaf.Key == *key {
		value = leaf.Value
	}
	return root, value, nil
}

// Path returns the leaf of a proof that Evaluate has accepted, and the bit of each
// fork from the root down to it. It reports false for an empty tree.
func Path(proof []byte) (leaf Record, forks []byte, ok bool) {
	leaf, steps, ok := CutRecord(proof)
	for ; len(steps) >= stepSize; steps = steps[stepSize:] {
		forks = append(forks, steps[0])
	}
	return leaf, forks, ok
}

// FirstRightOf returns the lowest key that agrees with key before a bit, and has that bit set.
func FirstRightOf(key *Key, bit byte) *Key {
	var first Key
	copy(first[:bit/8], key[:])
	mask := byte(0x80) >> (bit % 8)
	first[bit/8] = key[bit/8]&^(mask-1) | mask
	return &first
}
