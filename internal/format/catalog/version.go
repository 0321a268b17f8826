package catalog

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/format/catalog/holdings"
	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Version is the catalog and charter after one change. It never changes, is
// safe for concurrent use, and needs no closing. Its reads fail only if a file
// is damaged, or with ErrPastEnd.
type Version struct {
	ref       mesh.CatalogRef
	header    Header
	tree      treeHead
	index     indexHead
	charter   *mesh.Charter
	providers *providerList
	directory holdings.Directory

	trees, indexes *pack.Mapped
	// These are nil while they are in use.
	itemSeekers, recordSeekers [Parts]atomic.Pointer[trie.Seeker]
}

// Holdings is how much a provider must hold in some epoch.
type Holdings struct {
	Placements uint64 `json:"placements"`
	Bytes      uint64 `json:"bytes"`
}

// Placement is one of a provider's copies.
type Placement struct {
	Item mesh.ItemID
	Size uint64
	Due  mesh.Epoch
}

// Eventually is an epoch by which every placement is due.
const Eventually mesh.Epoch = maxEpoch

// Ref names the version.
func (v *Version) Ref() mesh.CatalogRef { return v.ref }

// NotBefore returns the first epoch that may run under the version.
func (v *Version) NotBefore() mesh.Epoch { return v.header.NotBefore }

// Charter returns the charter, which callers must not modify.
func (v *Version) Charter() *mesh.Charter { return v.charter }

// CharterHash returns Charter().Hash(), at no cost.
func (v *Version) CharterHash() mesh.Hash { return v.header.Charter }

// NextAuditor returns the least ID that a new auditor may have.
func (v *Version) NextAuditor() mesh.AuditorID { return mesh.AuditorID(v.index.NextAuditor) }

// Providers returns all providers, retired ones too, indexed by ID. Callers
// must not modify the slice.
func (v *Version) Providers() []Provider {
	if v.providers == nil {
		return nil
	}
	return v.providers.all
}

// Totals counts the version's items, placements and bytes.
func (v *Version) Totals() Totals { return v.index.Totals }

// Base returns the first change of the version's generation. Its proofs are
// read from the tree files numbered Base to Ref().Seq.
func (v *Version) Base() uint64 { return v.tree.Base }

// HoldsAny reports whether any item is placed on p, due or not. Only a provider that holds none can retire.
func (v *Version) HoldsAny(p mesh.ProviderID) (bool, error) {
	if held, err := v.Holdings(p, Eventually); err != nil || held.Placements > 0 {
		return err == nil, err
	}
	return v.Holds(p, EmptyItem, Eventually)
}

// Holdings returns what provider p can be challenged for in an epoch, which leaves out
// the empty item. It takes constant time unless p has copies that are due later.
func (v *Version) Holdings(p mesh.ProviderID, epoch mesh.Epoch) (Holdings, error) {
	indexes := v.indexes.Stepper()
	defer indexes.Release()
	count, bytes, err := v.directory.Row(uint32(p)).DueBy(indexes, uint64(epoch))
	return Holdings{count, bytes}, err
}

// LastRelease returns the newest change, up to this one, that took a placement
// away from p, or 0 if none did. It takes constant time.
func (v *Version) LastRelease(p mesh.ProviderID) uint64 {
	return v.directory.Row(uint32(p)).LastRelease
}

// ReleasedSince reports whether any change after seq took a placement away
// from p. If not, p still holds all that it held in version seq.
func (v *Version) ReleasedSince(p mesh.ProviderID, seq uint64) bool { return v.LastRelease(p) > seq }

// Holds reports whether an item is placed on p and due by an epoch.
func (v *Version) Holds(p mesh.ProviderID, id mesh.ItemID, epoch mesh.Epoch) (bool, error) {
	it, _, err := v.Item(id)
	h, placed := it.Holder(p)
	return placed && h.Due <= epoch, err
}

// KeepItems lets Item and Items go on working after the version is pruned.
func (v *Version) KeepItems() error {
	for number := range int(v.ref.Seq-v.tree.Base) + 1 {
		if err := v.trees.Load(number); err != nil {
			return err
		}
	}
	return nil
}

// Item looks an item up, and reports whether the catalog lists it.
func (v *Version) Item(id mesh.ItemID) (it Item, found bool, err error) {
	trees := v.trees.Stepper()
	defer trees.Release()
	value, _, err := trie.Get(trees, v.tree.Items, (*trie.Key)(&id))
	if value == nil {
		return Item{}, false, err
	}
	return it, true, damaged(it.decode(id, value))
}

// Items calls visit for each item by rising ID, until it returns an error. The
// item's Holders are overwritten after each call.
func (v *Version) Items(visit func(Item) error) error {
	var fresh atomic.Pointer[trie.Seeker] // so that it reads every node, and finds any damage
	return v.seekItems(&fresh, nil, visit)
}

// ItemsWithPrefix is Items for those whose IDs begin with some bytes. It reads hardly any
// others, and calls with rising prefixes cost together about as much as Items.
func (v *Version) ItemsWithPrefix(prefix []byte, visit func(Item) error) error {
	return v.seekItems(&v.itemSeekers[partOf(prefix)], prefix, visit)
}

// Parts is how many ranges the IDs are divided into. Searches in different ones do not slow each other.
const Parts = 16

func partOf(prefix []byte) int {
	if len(prefix) == 0 {
		return 0
	}
	return int(prefix[0]) * Parts / 256
}

// ItemsOfPart is Items for one of the Parts. Those can be read side by side.
func (v *Version) ItemsOfPart(part int, visit func(Item) error) error {
	var fresh atomic.Pointer[trie.Seeker]
	for first := part * 256 / Parts; first < (part+1)*256/Parts; first++ {
		if err := v.seekItems(&fresh, []byte{byte(first)}, visit); err != nil {
			return err
		}
	}
	return nil
}

func (v *Version) seekItems(idle *atomic.Pointer[trie.Seeker], prefix []byte, visit func(Item) error) error {
	var it Item
	return v.seek(idle, v.tree.Items, prefix, func(r trie.Record) error {
		if err := it.decode(*r.Key, r.Value); err != nil {
			return damaged(err)
		}
		return visit(it)
	})
}

// seek visits a tree's records with a prefix. It goes on from where the last call ended, unless another has that seeker now.
func (v *Version) seek(idle *atomic.Pointer[trie.Seeker], t trie.Tree, prefix []byte, visit func(trie.Record) error) error {
	s := idle.Swap(nil)
	if s == nil {
		s = trie.NewSeeker(v.trees, t)
	}
	defer idle.Store(s)
	return s.Each(prefix, visit)
}

// Record implements RecordReader.
func (v *Version) Record(key RecordKey) ([]byte, error) {
	if err := key.check(); err != nil {
		return nil, err
	}
	trees := v.trees.Stepper()
	defer trees.Release()
	value, _, err := trie.Get(trees, v.tree.Providers, key.inTree())
	return bytes.Clone(value), err
}

// Records implements RecordReader. It costs as ItemsWithPrefix does.
func (v *Version) Records(kind uint8, prefix []byte, visit func(RecordID, []byte) error) error {
	if kind < FirstRecordKind || len(prefix) > len(RecordID{}) {
		return nil
	}
	whole := trie.Key{kind}
	return v.seek(&v.recordSeekers[partOf(prefix)], v.tree.Providers, whole[:1+copy(whole[1:], prefix)], func(r trie.Record) error {
		return visit(recordKeyOf(r.Key).ID, bytes.Clone(r.Value))
	})
}

// HeldBy calls visit for each item placed on p, due or not, until it returns an error.
func (v *Version) HeldBy(p mesh.ProviderID, visit func(Placement) error) error {
	all, err := v.Holdings(p, Eventually)
	if err != nil {
		return err
	}
	for k := range all.Placements {
		placement, err := v.Nth(p, Eventually, k)
		if err == nil {
			err = visit(placement)
		}
		if err != nil {
			return err
		}
	}
	empty, _, err := v.Item(EmptyItem)
	if h, placed := empty.Holder(p); placed && err == nil {
		return visit(Placement{Item: EmptyItem, Due: h.Due})
	}
	return err
}

func scanItems(src pack.Source, t trie.Tree, visit func(Item, trie.Loc) error) error {
	var it Item
	cursor := trie.Scan(src, t)
	for r, ok := cursor.Next(); ok; r, ok = cursor.Next() {
		if err := it.decode(*r.Key, r.Value); err != nil {
			return damaged(err)
		}
		if err := visit(it, cursor.Loc()); err != nil {
			return err
		}
	}
	return cursor.Err()
}

// damaged marks a failure to decode what this package itself stored.
func damaged(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %v", ErrDamaged, err) //nolint:errorlint // a stored change that fails to parse is not ErrRefused
}
