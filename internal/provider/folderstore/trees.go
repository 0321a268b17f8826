package folderstore

import (
	"io"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// topsMemory holds the tops of 10,000 items of 160 MB.
	topsMemory = 64 << 20
	// maxTop keeps the read of one top short. It is that of an item of 6 GiB.
	maxTop = 256 << 10
	// pagesMemory holds the pages over 8 GB of items.
	pagesMemory = 32 << 20
)

// trees keeps parts of items' trees. An item's top spares a challenge its third read
// from the disk. Pages are kept for bytes that the system had in memory, and spare
// the tree file altogether. Both are verified against the item's ID.
type trees struct {
	tops  *kept[mesh.ItemID, content.Top]
	pages *kept[pageName, content.Page]
}

type pageName struct {
	item  mesh.ItemID
	index uint64
}

func pageOver(id mesh.ItemID, chunk uint64) pageName {
	return pageName{id, chunk / content.ChunksPerPage}
}

func newTrees() trees {
	return trees{
		newKept[mesh.ItemID](topsMemory, func(top *content.Top) uint64 { return content.TopSize(top.Size()) }),
		newKept[pageName](pagesMemory, func(*content.Page) uint64 { return content.PageMemory }),
	}
}

// loadTop checks that an item's tree file is for its size, and returns its top, or
// nil if none is kept.
func (t trees) loadTop(tree io.ReaderAt, id mesh.ItemID, size uint64) (*content.Top, error) {
	top, need := t.tops.get(id), content.TopSize(size)
	if top != nil && top.Size() == size {
		return top, nil
	}
	if top != nil || need == 0 || need > maxTop || !t.tops.wants(need) {
		return nil, content.CheckTree(tree, size)
	}
	top, err := content.ReadTop(tree, id, size)
	if err == nil {
		t.tops.keep(id, top)
	}
	return top, err
}

// keepPage keeps the page over a chunk, if there is room.
func (t trees) keepPage(item content.Item, id mesh.ItemID, chunk uint64) error {
	if item.Top == nil || !t.pages.wants(content.PageMemory) {
		return nil
	}
	page, err := item.Top.ReadPage(item.Tree, chunk)
	if err == nil {
		t.pages.keep(pageOver(id, chunk), page)
	}
	return err
}
