package trie

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// topDepth is how many levels of nodes have their forks remembered.
const topDepth = 4

// topForks has a place for each node of those levels, 2.2 MB in all. They hold
// nearly half the hashing of a proof among millions of records. An entry is
// used only for a node with the hash that was computed from it, so tries of any
// origin can share them.
var topForks [(1<<(4*topDepth) - 1) / 15]atomic.Pointer[forks]

// forks are the hashes inside a node with all 16 children. Fork 1 is the node's
// own, and the two below fork i are 2i and 2i+1. From 16 up those are the children.
type forks [16]mesh.Hash

func (f *forks) at(n node, i int) mesh.Hash {
	if i >= len(f) {
		return n.child(i - len(f)).Hash
	}
	return f[i]
}

func forkBit(depth, i int) byte { return byte(4*depth + bits.Len(uint(i)) - 1) }

// followTop is follow for a node near the top that has all its children.
func followTop(steps []byte, n node, hash mesh.Hash, key *Key, depth int) []byte {
	above := (1<<(4*depth) - 1) / 15
	place := &topForks[above+int(binary.BigEndian.Uint16(key[:]))>>(16-4*depth)]
	f := place.Load()
	if f == nil || f[1] != hash {
		f = new(forks)
		for i := len(f) - 1; i > 0; i-- {
			f[i] = forkHash(forkBit(depth, i), f.at(n, 2*i), f.at(n, 2*i+1))
		}
		place.Store(f)
	}
	for i := 1; i < len(f); {
		bit := forkBit(depth, i)
		if i *= 2; bitIsSet(key, bit) {
			i++
		}
		other := f.at(n, i^1)
		steps = append(append(steps, bit), other[:]...)
	}
	return steps
}
