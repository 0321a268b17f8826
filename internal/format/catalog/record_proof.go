package catalog

import (
	"bytes"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (h *treeHead) proveRecord(src pack.Source, key RecordKey) ([]byte, error) {
	return h.prove(src, h.Providers, h.Items, key.inTree())
}

// ProveRecord implements Prover.
func (v *Version) ProveRecord(key RecordKey) ([]byte, error) {
	trees := v.trees.Stepper()
	defer trees.Release()
	return v.tree.proveRecord(trees, key)
}

// ProveRecord implements Prover.
func (r *Remote) ProveRecord(key RecordKey) ([]byte, error) { return r.head.proveRecord(r.packs, key) }

// VerifyRecord returns a record's value under a trusted catalog root, or nil if the proof shows that there is none.
func VerifyRecord(root mesh.Hash, key RecordKey, proof []byte) ([]byte, error) {
	if err := key.check(); err != nil {
		return nil, err
	}
	return verify(root, key.inTree(), proof, rootOf)
}

// RecordProofs is a RecordReader for one who has only a trusted root, and a source of proofs that need not be trusted.
type RecordProofs struct {
	Root  mesh.Hash
	Prove func(RecordKey) ([]byte, error)
}

// Record implements RecordReader with one proof.
func (p RecordProofs) Record(key RecordKey) ([]byte, error) {
	proof, err := p.Prove(key)
	if err != nil {
		return nil, err
	}
	return VerifyRecord(p.Root, key, proof)
}

// Records implements RecordReader with one proof for each record. None can be left out:
// a proof shows every fork above its leaf, and the other side of each is asked for in turn.
func (p RecordProofs) Records(kind uint8, prefix []byte, visit func(RecordID, []byte) error) error {
	whole := append([]byte{kind}, prefix...)
	var first trie.Key
	copy(first[:], whole)
	return p.walk(whole, &first, 8*len(whole), visit)
}

// walk visits the records that share their first bits with key. The rest of key is zeros, so it leads to the lowest of them.
func (p RecordProofs) walk(prefix []byte, key *trie.Key, bits int, visit func(RecordID, []byte) error) error {
	proof, err := p.Prove(recordKeyOf(key))
	if err != nil {
		return err
	}
	if _, err := VerifyRecord(p.Root, recordKeyOf(key), proof); err != nil {
		return err
	}
	leaf, forks, ok := trie.Path(proof[proofPrefix:])
	if !ok || !bytes.HasPrefix(leaf.Key[:], prefix) {
		return nil
	}
	if err := visit(recordKeyOf(leaf.Key).ID, leaf.Value); err != nil {
		return err
	}
	for _, bit := range slices.Backward(forks) {
		if int(bit) < bits {
			break
		}
		if err := p.walk(prefix, trie.FirstRightOf(leaf.Key, bit), int(bit)+1, visit); err != nil {
			return err
		}
	}
	return nil
}
