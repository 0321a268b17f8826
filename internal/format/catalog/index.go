package catalog

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog/holdings"
	"github.com/auditmesh/auditmesh/internal/format/catalog/pack"
	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// moves collects what a change does to each provider's placements.
type moves struct {
	released map[mesh.ProviderID]bool
	edits    *holdings.Sorter[holdings.Edit] // nil if the index is built whole
}

// editsPerItem is a generous guess at how many placements an edit of one item adds or removes.
const editsPerItem = 6

// keepEdits prepares for a change to so many items, with temporary files in dir.
func (m *moves) keepEdits(dir string, items int) (err error) {
	m.edits, err = holdings.NewEditSorter(dir, editsPerItem*uint64(items))
	return err
}

func (m *moves) close() {
	if m.edits != nil {
		_ = m.edits.Close() // the files have no names, and are not read again
	}
}

// note records that next replaces old. Either may be nil.
func (m moves) note(old, next *Item) {
	var before, after Item
	if old != nil {
		before = *old
	}
	if next != nil {
		after = *next
	}
	for _, h := range before.Holders {
		if _, kept := after.Holder(h.Provider); !kept {
			m.released[h.Provider] = true
		}
	}
	if m.edits != nil {
		m.addEdits(before, after, true)
		m.addEdits(after, before, false)
	}
}

// addEdits adds or removes the placements that it has and other does not.
func (m moves) addEdits(it, other Item, remove bool) {
	key := new(trie.Key(it.ID))
	for _, h := range it.Holders {
		if it.Size > 0 && !slices.Contains(other.Holders, h) {
			entry := holdings.Entry{Due: uint64(h.Due), Size: it.Size}
			m.edits.Add(uint32(h.Provider), holdings.Edit{Entry: entry, Key: key, Remove: remove})
		}
	}
}

// writeIndex writes the index pack, once the tree pack is complete.
func (b *build) writeIndex(st *staging, treeBytes int64) error {
	data, err := pack.Map(st.tree.Name())
	if err != nil {
		return err
	}
	defer pack.Unmap(data)
	builder := &holdings.Builder{
		Index: b.prev.indexes,
		Items: &pack.Overlay{Number: b.number, Data: data, Rest: b.prev.trees},
		Out:   pack.NewWriter(st.index, b.number),
	}
	directory, rows, err := b.writeHoldings(builder)
	if err != nil {
		return err
	}
	row := func(p mesh.ProviderID) holdings.Row {
		if row, ok := rows[uint32(p)]; ok {
			return row
		}
		return directory.Row(uint32(p))
	}
	for p := range b.moves.released {
		rows[uint32(p)] = holdings.Row{Tree: row(p).Tree, LastRelease: b.header.Seq}
	}
	if err := b.checkRetired(builder.Items, row); err != nil {
		return err
	}
	ref := directory.Write(builder.Out, rows)
	return finishPack(builder.Out, b.indexHead(ref, treeBytes+builder.Out.Size()+2*diskBlock))
}

// writeHoldings writes the providers' trees. It returns the directory that the
// new one starts from, and the rows that differ from it.
func (b *build) writeHoldings(builder *holdings.Builder) (holdings.Directory, map[uint32]holdings.Row, error) {
	rows := map[uint32]holdings.Row{}
	setTree := func(p mesh.ProviderID, t holdings.Tree) {
		rows[uint32(p)] = holdings.Row{Tree: t, LastRelease: b.prev.LastRelease(p)}
	}
	if !b.whole {
		return b.prev.directory, rows, b.updateHoldings(builder, setTree)
	}
	for _, p := range b.prev.Providers() {
		setTree(p.ID, holdings.Tree{}) // one that holds nothing still has a last release
	}
	return holdings.Directory{}, rows, b.buildHoldings(builder, setTree)
}

func (b *build) indexHead(directory pack.Ref, packBytes int64) *indexHead {
	head := b.prev.index
	head.Root, head.Directory, head.NextAuditor, head.Totals = b.tree.root(), directory, b.nextAuditor, b.totals
	head.Providers = uint64(len(b.providers))
	if b.header.CharterBytes > 0 {
		head.CharterSeq = b.header.Seq
	}
	head.TailBytes += packBytes
	if b.whole {
		head.BaseBytes, head.TailBytes = packBytes, 0
	}
	return &head
}

// checkRetired refuses to retire a provider that would still hold something.
func (b *build) checkRetired(items pack.Source, row func(mesh.ProviderID) holdings.Row) error {
	if b.header.ProviderBytes == 0 {
		return nil
	}
	var empty Item
	value, _, err := trie.Get(items, b.tree.Items, (*trie.Key)(&EmptyItem))
	if value != nil {
		err = damaged(empty.decode(EmptyItem, value))
	}
	for _, p := range b.providers {
		if _, holdsEmpty := empty.Holder(p.ID); p.Retired && (holdsEmpty || row(p.ID).Count > 0) {
			return refuse("provider %q cannot retire while it holds items; release or move them first", p.Name)
		}
	}
	return err
}

// updateHoldings edits the trees of the providers that the change touches.
func (b *build) updateHoldings(builder *holdings.Builder, setTree func(mesh.ProviderID, holdings.Tree)) error {
	return b.moves.edits.ByProvider(func(p uint32, edits []holdings.Edit) (err error) {
		for i := range edits {
			if _, edits[i].Item, err = trie.Get(builder.Items, b.tree.Items, edits[i].Key); err != nil {
				return err
			}
		}
		t, err := builder.Update(b.prev.directory.Row(p).Tree, edits)
		setTree(mesh.ProviderID(p), t)
		return err
	})
}

// buildHoldings writes every provider's tree from one scan of the items.
func (b *build) buildHoldings(builder *holdings.Builder, setTree func(mesh.ProviderID, holdings.Tree)) error {
	sorter, err := holdings.NewSorter(b.tempDir, b.totals.Placements)
	if err != nil {
		return err
	}
	defer sorter.Close()
	err = scanItems(builder.Items, b.tree.Items, func(it Item, loc trie.Loc) error {
		for _, h := range it.Holders {
			if it.Size > 0 {
				sorter.Add(uint32(h.Provider), holdings.Entry{Due: uint64(h.Due), Item: loc, Size: it.Size})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return sorter.ByProvider(func(p uint32, entries []holdings.Entry) error {
		setTree(mesh.ProviderID(p), builder.Build(entries))
		return nil
	})
}
