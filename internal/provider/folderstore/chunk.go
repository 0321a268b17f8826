package folderstore

import (
	"errors"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

// mostFromMemory bounds the reads that go through no lane, and so the threads that a hung disk
// can hold. Even memory can wait for a disk, as when opening asks a server. Others take the lanes.
const mostFromMemory = 16

// ProveFromMemory appends an unverified proof of a chunk to dst, and returns the item's size. It fails if
// it would have to wait for the disk.
func (f *Folder) ProveFromMemory(dst []byte, id mesh.ItemID, chunk uint64) (proof []byte, size uint64, err error) {
	defer f.fromMemory.Add(-1)
	if f.fromMemory.Add(1) > mostFromMemory || f.mustWait.Load() {
		return dst, 0, content.ErrWouldBlock
	}
	files := closedItem
	defer files.close()
	if err = files.openData(f.path(aside.OwnPath(id)), true); fault.IsMissing(err) {
		err = files.openData(f.path(content.ItemPath(id)), true)
	}
	if err == nil {
		proof, err = f.proveOpen(dst, &files, id, chunk)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		f.mustWait.Store(true)
	}
	return proof, files.size, err
}

// proveOpen proves a chunk of an item whose data is open. It opens the tree file if it must.
func (f *Folder) proveOpen(dst []byte, files *itemFiles, id mesh.ItemID, chunk uint64) ([]byte, error) {
	item := content.Item{Size: files.size, Data: files.data, Top: f.trees.tops.get(id), Page: f.trees.pages.get(pageOver(id, chunk))}
	if !files.needsTree() || item.Page != nil && item.Top != nil && item.Top.Size() == item.Size {
		return item.AppendChunkProof(dst, chunk)
	}
	if err := files.openTree(f.path(content.TreePath(id)), id, f.trees); err != nil {
		return dst, err
	}
	item.Tree, item.Top, item.Page = files.tree, files.top, nil
	proof, err := item.AppendChunkProof(dst, chunk)
	if err == nil {
		err = f.trees.keepPage(item, id, chunk)
	}
	return proof, err
}
