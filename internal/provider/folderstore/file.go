package folderstore

import (
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// errNoFile is damage: something else has taken the place of an item's file.
var errNoFile = fmt.Errorf("%w: %w", content.ErrMismatch, durable.ErrNotRegular)

// itemFiles is an open item with its tree file, if it needs one.
type itemFiles struct {
	size       uint64
	data, tree file
	top        *content.Top
}

// closedItem is where opening an item starts from.
var closedItem = itemFiles{data: noFile, tree: noFile}

func (f *itemFiles) openData(path string, cached bool) (err error) {
	f.data, f.size, err = openFile(path, cached)
	return err
}

// needsTree is known once the data is open.
func (f *itemFiles) needsTree() bool { return f.size > content.GroupSize }

func (f *itemFiles) openTree(path string, id mesh.ItemID, known trees) (err error) {
	if f.tree, _, err = openFile(path, f.data.cached); err == nil {
		f.top, err = known.loadTop(f.tree, id, f.size)
	}
	return err
}

func (f *itemFiles) close() {
	f.data.close()
	f.tree.close()
}
