package catalog

import (
	"fmt"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// When a version is written out whole. The choice depends on the chain alone,
// so every store has the same files, but no root depends on it.
const (
	// A change to more than this fraction of the items would touch most of the
	// nodes anyway, and its edits are not held in memory.
	wholeFraction = 64
	wholeMinEdits = 64
	// A generation ends once its later packs outweigh its first by this much,
	// so superseded nodes never take much more than half of it.
	tailSlack = 1 << 20
	diskBlock = 4096
)

// A build applies one change's body to the version before, writing two packs.
type build struct {
	transition
	prev    *Version
	signer  signer
	tempDir string
	whole   bool
	number  int // of the new packs in their generation
	tree    treeHead
	moves   moves
	// withdrawals reports whether prev has any.
	withdrawals bool
	// Scratch space for the two sides of an edit.
	before, after Item
}

// build writes the packs for the staged change. It fills in the hashes of the
// resulting state in h.
func (st *staging) build(prev *Version, h *Header) error {
	b := &build{prev: prev, signer: signerOf(h, prev), tempDir: filepath.Dir(st.tree.Name())}
	b.transition = transition{h, prev.charter, prev.index.NextAuditor, prev.Providers(), prev.Totals()}
	b.moves.released = map[mesh.ProviderID]bool{}
	defer b.moves.close()
	var trees *pack.Writer
	var err error
	if fault := durable.ReadMapped(func() { trees, err = b.writeTrees(st) }); fault != nil {
		return fmt.Errorf("%s: %w", st.change.Name(), fault)
	}
	if err != nil {
		return err
	}
	b.tree.Digest = h.digest()
	if err := finishPack(trees, &b.tree); err != nil {
		return err
	}
	return b.writeIndex(st, trees.Size())
}

// writeTrees reads the change from a mapped file, on the caller's goroutine.
func (b *build) writeTrees(st *staging) (*pack.Writer, error) {
	file, err := pack.Map(st.change.Name())
	if err != nil {
		return nil, err
	}
	defer pack.Unmap(file)
	h, body := b.header, file[HeaderSize:]
	charter, providers, items := body[:h.CharterBytes], body[h.CharterBytes:][:h.ProviderBytes], body[h.CharterBytes+h.ProviderBytes:]
	if _, err := trie.CheckEdits(providers); err != nil {
		return nil, refuse("providers: %w", err)
	}
	edits, err := trie.CheckEdits(items)
	if err != nil {
		return nil, refuse("items: %w", err)
	}
	if err := b.setCharter(charter, st.store.genesis.Load()); err != nil {
		return nil, err
	}
	if err := b.setProviders(providers); err != nil {
		return nil, err
	}
	if err := b.signer.checkMembers(b.prev, &b.transition, providers); err != nil {
		return nil, err
	}
	first, err := b.prev.Record(RecordKey{NoticeKind, NumberID[uint64](1)})
	if err != nil {
		return nil, err
	}
	b.withdrawals = first != nil
	b.chooseLayout(edits)
	if !b.whole {
		if err := b.moves.keepEdits(b.tempDir, edits); err != nil {
			return nil, err
		}
	}

	out := pack.NewWriter(st.tree, b.number)
	update := trie.Update{Source: b.prev.trees, Out: out, Rewrite: b.whole, Edits: providers}
	if b.tree.Providers, err = update.Apply(b.prev.tree.Providers); err != nil {
		return nil, err
	}
	update.Edits, update.Observe = items, b.observe
	if b.tree.Items, err = update.Apply(b.prev.tree.Items); err != nil {
		return nil, err
	}
	h.Charter, h.Providers, h.Items = b.prev.header.Charter, b.tree.Providers.Hash, b.tree.Items.Hash
	if len(charter) > 0 {
		h.Charter = b.charter.Hash()
	}
	return out, nil
}

func (b *build) chooseLayout(edits int) {
	seq, prev := b.header.Seq, b.prev
	b.whole = seq == 1 || seq-prev.Base() == pack.MaxPacks ||
		uint64(edits) > prev.Totals().Items/wholeFraction+wholeMinEdits ||
		prev.index.TailBytes > prev.index.BaseBytes+tailSlack
	b.tree.Base = prev.Base()
	if b.whole {
		b.tree.Base = seq
	}
	b.number = int(seq - b.tree.Base)
}

// observe checks one item's edit, and notes what it means for the index.
func (b *build) observe(edit trie.Record, replaced []byte) error {
	id := mesh.ItemID(*edit.Key)
	var old, next *Item
	if replaced != nil {
		old = &b.before
		if err := old.decode(id, replaced); err != nil {
			return damaged(err)
		}
	}
	if len(edit.Value) > 0 {
		next = &b.after
		if err := next.decode(id, edit.Value); err != nil {
			return refuse("%w", err)
		}
	}
	if err := b.setItem(id, old, next); err != nil {
		return err
	}
	if err := b.signer.checkItem(old, next); err != nil {
		return err
	}
	if old == nil && next != nil && b.withdrawals {
		if record, err := b.prev.Record(RecordKey{WithdrawnKind, HashID(id)}); err != nil {
			return err
		} else if record != nil {
			return refuse("item %s has been withdrawn, and can never be listed again", id)
		}
	}
	b.moves.note(old, next)
	return nil
}
