package catalog

import (
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	proofVersion = 1
	proofPrefix  = 1 + 2*len(mesh.Hash{})
	// MaxProof is the length of the longest possible proof. One among 12
	// million items has about 900 bytes.
	MaxProof = proofPrefix + 34 + trie.MaxValue + 256*33
)

// ErrBadProof means that a proof does not lead to the trusted root.
var ErrBadProof = errors.New("invalid catalog proof")

// A Prover proves what one catalog version says. *Version and *Remote are Provers.
type Prover interface {
	// ProveItem proves an item's size and holders, or its absence.
	ProveItem(mesh.ItemID) ([]byte, error)
	// ProveProvider proves a provider's record, or its absence.
	ProveProvider(mesh.ProviderID) ([]byte, error)
	// ProveRecord proves a typed record's value, or its absence.
	ProveRecord(RecordKey) ([]byte, error)
}

func (h *treeHead) proveItem(src pack.Source, id mesh.ItemID) ([]byte, error) {
	return h.prove(src, h.Items, h.Providers, (*trie.Key)(&id))
}

func (h *treeHead) proveProvider(src pack.Source, id mesh.ProviderID) ([]byte, error) {
	return h.prove(src, h.Providers, h.Items, providerKey(min(id, MaxProviders)))
}

func (h *treeHead) prove(src pack.Source, t, other trie.Tree, key *trie.Key) ([]byte, error) {
	proof := append(make([]byte, 0, 1024), proofVersion)
	proof = append(append(proof, h.Digest[:]...), other.Hash[:]...)
	return trie.AppendProof(proof, src, t, key)
}

// ProveItem implements Prover.
func (v *Version) ProveItem(id mesh.ItemID) ([]byte, error) {
	trees := v.trees.Stepper()
	defer trees.Release()
	return v.tree.proveItem(trees, id)
}

// ProveProvider implements Prover.
func (v *Version) ProveProvider(id mesh.ProviderID) ([]byte, error) {
	trees := v.trees.Stepper()
	defer trees.Release()
	return v.tree.proveProvider(trees, id)
}

// Remote builds proofs from tree files (see Store.TreeFile) that it reads in
// small pieces, as from a static mirror through Range requests. It does not
// trust them: verify its proofs like any others.
type Remote struct {
	head  treeHead
	packs pack.Readers
}

// OpenRemote reads the head of version ref. open returns the tree file of a
// change. A read that passes the end of a file must return the bytes that
// exist and io.EOF, as io.ReaderAt requires.
func OpenRemote(ref mesh.CatalogRef, open func(seq uint64) (io.ReaderAt, error)) (*Remote, error) {
	r := new(Remote)
	file, err := open(ref.Seq)
	if err == nil {
		err = readPackHead(file, &r.head)
	}
	if err != nil {
		return nil, fmt.Errorf("catalog version %d: %w", ref.Seq, err)
	}
	if r.head.root() != ref.Root || ref.Seq-r.head.Base >= pack.MaxPacks {
		return nil, fmt.Errorf("%w: tree file %d belongs to another catalog", ErrBadProof, ref.Seq)
	}
	r.packs = func(number int) (io.ReaderAt, error) { return open(r.head.Base + uint64(number)) }
	return r, nil
}

// Base returns the first of the tree files that the version needs.
func (r *Remote) Base() uint64 { return r.head.Base }

// ProveItem implements Prover, in six reads among 12 million items.
func (r *Remote) ProveItem(id mesh.ItemID) ([]byte, error) { return r.head.proveItem(r.packs, id) }

// ProveProvider implements Prover.
func (r *Remote) ProveProvider(id mesh.ProviderID) ([]byte, error) {
	return r.head.proveProvider(r.packs, id)
}

// VerifyItem returns what a proof shows about an item under a trusted catalog
// root: its size and holders, or that it is not listed.
func VerifyItem(root mesh.Hash, id mesh.ItemID, proof []byte) (it Item, found bool, err error) {
	value, err := verify(root, (*trie.Key)(&id), proof, func(digest, items, providers mesh.Hash) mesh.Hash {
		return rootOf(digest, providers, items)
	})
	if value == nil {
		return Item{}, false, err
	}
	err = it.decode(id, value)
	return it, err == nil, err
}

// ClaimedItem returns what a proof says of an item, unverified. It is for the
// prover, who must know the holders and need not doubt its own work.
func ClaimedItem(id mesh.ItemID, proof []byte) (it Item, found bool, err error) {
	leaf, _, ok := trie.CutRecord(proof[min(proofPrefix, len(proof)):])
	if !ok || *leaf.Key != id {
		return Item{}, false, nil
	}
	err = it.decode(id, leaf.Value)
	return it, err == nil, err
}

// NearestItem returns the ID in the leaf of a proof that VerifyItem has accepted, or zeros for an empty catalog.
// No listed ID shares a longer prefix with the one that was asked for.
func NearestItem(proof []byte) (id mesh.ItemID) {
	if leaf, _, ok := trie.CutRecord(proof[min(proofPrefix, len(proof)):]); ok {
		id = mesh.ItemID(*leaf.Key)
	}
	return id
}

func verify(root mesh.Hash, key *trie.Key, proof []byte, join func(digest, proved, other mesh.Hash) mesh.Hash) ([]byte, error) {
	if len(proof) < proofPrefix || len(proof) > MaxProof {
		return nil, fmt.Errorf("%w: it has %d bytes", ErrBadProof, len(proof))
	}
	if proof[0] != proofVersion {
		return nil, fmt.Errorf("%w: its format version is %d, and this build reads version %d", ErrBadProof, proof[0], proofVersion)
	}
	proved, value, err := trie.Evaluate(proof[proofPrefix:], key)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	if join(mesh.Hash(proof[1:]), proved, mesh.Hash(proof[33:])) != root {
		return nil, fmt.Errorf("%w: it does not lead to root %s", ErrBadProof, root.Short())
	}
	return value, nil
}
