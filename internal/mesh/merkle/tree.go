// Package merkle is a sorted key/value map under a Merkle root, with proofs of
// presence, absence and completeness. Verdict tables and input sets are both
// made of such maps, so one proof format covers every entry.
//
// The tree has the shape of RFC 6962: each level pairs its nodes from the
// left, and an odd last node moves up unchanged.
package merkle

import (
	"crypto/sha256"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	hashSize = sha256.Size

	// A page is the unit in which stored rows are read. Only the tree above
	// the pages is stored, which costs 4 bytes a row instead of 64; a prover
	// rehashes the one page that it needs.
	pageLevel = 4
	pageRows  = 1 << pageLevel
)

var emptyRoot = mesh.Hash(sha256.Sum256(nil))

// leafHasher hashes encoded rows through one reused buffer.
type leafHasher struct{ buf []byte }

func (h *leafHasher) sum(encodedRow []byte) mesh.Hash {
	h.buf = append(append(h.buf[:0], 0), encodedRow...)
	return sha256.Sum256(h.buf)
}

func nodeHash(left, right *mesh.Hash) mesh.Hash {
	var buf [1 + 2*hashSize]byte
	buf[0] = 1
	copy(buf[1:], left[:])
	copy(buf[1+hashSize:], right[:])
	return sha256.Sum256(buf[:])
}

// climb overwrites a level with the one above it, and returns that.
func climb(level []mesh.Hash) []mesh.Hash {
	above := level[:(len(level)+1)/2]
	for i := range above {
		if 2*i+1 < len(level) {
			above[i] = nodeHash(&level[2*i], &level[2*i+1])
		} else {
			above[i] = level[2*i]
		}
	}
	return above
}

// fold returns the root over a non-empty level, which it overwrites.
func fold(level []mesh.Hash) mesh.Hash {
	for len(level) > 1 {
		level = climb(level)
	}
	return level[0]
}

// width returns the number of nodes at a level of the tree over count leaves.
func width(count, level int) int { return (count + 1<<level - 1) >> level }

// storedNodes returns the number of stored nodes that lie below a level.
// Stored levels run from the pages' roots up to the tree's root.
func storedNodes(count, below int) int {
	total := 0
	for level := pageLevel; level < below; level++ {
		w := width(count, level)
		total += w
		if w <= 1 {
			break
		}
	}
	return total
}

// A node is a hash that is known at some index of the current level.
type node struct {
	index int
	hash  mesh.Hash
}

// ascend walks from known leaves, in ascending order, to the root. It asks for
// each missing sibling, level by level and left to right: that order is the
// proof format. Provers have no use for the root, and do not join hashes.
func ascend(count int, known []node, sibling func(level, index int) (mesh.Hash, error), join bool) (mesh.Hash, error) {
	for level := 0; width(count, level) > 1; level++ {
		above := known[:0]
		for i := 0; i < len(known); i++ {
			n := known[i]
			other := node{index: n.index ^ 1}
			switch {
			case other.index >= width(count, level):
				above = append(above, node{n.index / 2, n.hash})
				continue
			case i+1 < len(known) && known[i+1].index == other.index:
				i++
				other = known[i]
			default:
				var err error
				if other.hash, err = sibling(level, other.index); err != nil {
					return mesh.Hash{}, err
				}
			}
			if other.index < n.index {
				n, other = other, n
			}
			if join {
				n.hash = nodeHash(&n.hash, &other.hash)
			}
			above = append(above, node{n.index / 2, n.hash})
		}
		known = above
	}
	return known[0].hash, nil
}
