package provider

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// DefaultKeep is how long a copy is safe from pruning after it was written. An
// upload comes before the change that lists it, which an offline key may delay.
const DefaultKeep = 7 * 24 * time.Hour

// Copies returns the items that the store has files of its own for, last
// written before the given time. Links to the operator's data are left out.
func (f *Folder) Copies(before time.Time) (ids []mesh.ItemID, err error) {
	err = filepath.WalkDir(f.path("v1/items"), func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return ignoreMissing(err)
		}
		if id, err := mesh.ParseItemID(entry.Name()); err == nil {
			if _, old := f.oldCopy(id, before); old {
				ids = append(ids, id)
			}
		}
		return nil
	})
	return ids, err
}

// oldCopy also looks at the tree file, since an upload installs that first.
func (f *Folder) oldCopy(id mesh.ItemID, before time.Time) (size uint64, old bool) {
	item, err := os.Lstat(f.path(content.ItemPath(id)))
	if err != nil || !item.Mode().IsRegular() || !item.ModTime().Before(before) {
		return 0, false
	}
	tree, err := os.Lstat(f.path(content.TreePath(id)))
	return uint64(item.Size()), isMissing(err) || err == nil && tree.ModTime().Before(before)
}

// Remove deletes one of Copies, unless it has been uploaded again since. It is
// safe beside a running daemon.
func (f *Folder) Remove(id mesh.ItemID, before time.Time) (size uint64, removed bool, err error) {
	lock := f.lock()
	if err := lock.Lock(); err != nil {
		return 0, false, err
	}
	defer func() { err = errors.Join(err, lock.Unlock()) }()
	size, old := f.oldCopy(id, before)
	if !old {
		return 0, false, nil
	}
	if err := os.Remove(f.path(content.ItemPath(id))); err != nil {
		return 0, false, err
	}
	return size, true, ignoreMissing(os.Remove(f.path(content.TreePath(id))))
}

func ignoreMissing(err error) error {
	if isMissing(err) {
		return nil
	}
	return err
}
