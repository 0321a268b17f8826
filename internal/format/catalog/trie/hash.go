package trie

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A branch is a hashed subtree with a key that stands for it in comparisons
// with its siblings.
type branch struct {
	key  Key
	hash mesh.Hash
}

func leafHash(r Record) mesh.Hash { return mesh.Sum("catalog/leaf", r.Key[:], r.Value) }

func forkHash(bit byte, left, right mesh.Hash) mesh.Hash {
	return mesh.Sum("catalog/fork", []byte{bit}, left[:], right[:])
}

func bitIsSet(key *Key, bit byte) bool { return key[bit/8]&(0x80>>(bit%8)) != 0 }

// split divides two or more sorted branches at the first bit where they differ.
func split(all []branch) (bit byte, left, right []branch) {
	first, last := &all[0].key, &all[len(all)-1].key
	at := 0
	for at < len(first)-1 && first[at] == last[at] {
		at++
	}
	bit = byte(8*at + bits.LeadingZeros8(first[at]^last[at]))
	// The bounds keep both sides non-empty even if a mirror sends unsorted keys.
	cut := 1
	for cut < len(all)-1 && !bitIsSet(&all[cut].key, bit) {
		cut++
	}
	return bit, all[:cut], all[cut:]
}

// fold returns the hash of the crit-bit tree over one or more sorted branches.
func fold(all []branch) mesh.Hash {
	if len(all) == 1 {
		return all[0].hash
	}
	bit, left, right := split(all)
	return forkHash(bit, fold(left), fold(right))
}

func appendLeaves(to []branch, records []Record) []branch {
	for _, r := range records {
		to = append(to, branch{*r.Key, leafHash(r)})
	}
	return to
}

// appendChildren lists the children of an inner node. They differ only in the
// nibble at depth, so that nibble alone serves as their key.
func appendChildren(to []branch, children *[16]Tree, depth int) []branch {
	for i, child := range children {
		if child.Ref != 0 {
			b := branch{hash: child.Hash}
			b.key[depth/2] = byte(i) << (4 - depth%2*4)
			to = append(to, b)
		}
	}
	return to
}
