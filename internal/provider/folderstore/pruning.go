package folderstore

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// This file joins package aside to a Folder. Package prune decides what to delete.

// Files is aside.Files.
func (f *Folder) Files() (map[mesh.ItemID]aside.File, error) { return aside.Files(prunedFolder{f}) }

// Pruner is aside.Lock.
func (f *Folder) Pruner(ctx context.Context) (*aside.Pruner, error) {
	return aside.Lock(ctx, prunedFolder{f})
}

// prepareAside makes aside.Dir before it is needed, since a full disk has no room for a new folder.
// If that fails, as on a read-only store, pruning tries again.
func (f *Folder) prepareAside() { _ = makeFolder(f.path(aside.Dir)) }

// ModifiedAside returns the time of modification of a copy that is set aside.
func (f *Folder) ModifiedAside(id mesh.ItemID) (time.Time, error) {
	info, err := aside.Stat(prunedFolder{f}, id)
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// prunedFolder is an aside.Folder.
type prunedFolder struct{ *Folder }

func (f prunedFolder) Path(name string) string { return f.path(name) }

func (f prunedFolder) MakeFolder(name string) error { return makeFolder(f.path(name)) }

func (f prunedFolder) ItemsIn(name string) ([]mesh.ItemID, error) { return itemsIn(f.path(name), -1) }

func (f prunedFolder) Alone(change func() error) error { return f.alone(change) }

func (f prunedFolder) BasisText(id mesh.ItemID) (string, error) { return f.readMark(basisMark, id) }

func (f prunedFolder) ForgetBasis(id mesh.ItemID) error {
	return fault.IgnoreMissing(osfile.Remove(f.markPath(basisMark, id)))
}

func (f prunedFolder) NoteOriginal(id mesh.ItemID, name string) error {
	return f.noteOriginal(id, name)
}

func (f prunedFolder) Verify(id mesh.ItemID, path string) error {
	return f.verify(context.Background(), id, path)
}

// LinkOriginal serves an item that is set aside from the operator's own file, if
// hashing found one while the store had a copy, and it is still intact.
func (f prunedFolder) LinkOriginal(id mesh.ItemID) error {
	files, err := f.originals(id)
	i := slices.IndexFunc(files, func(name string) bool { return f.Verify(id, name) == nil })
	if i < 0 {
		return err
	}
	name, path := files[i], f.path(content.ItemPath(id))
	if err := symlink.Make(name, path); errors.Is(err, fs.ErrExist) {
		return nil // it has been uploaded or linked again
	} else if err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// alone runs change while no copy is being installed, set aside or put back, and only if the folder passes CheckOwn.
func (f *Folder) alone(change func() error) error {
	if err := f.CheckOwn(); err != nil {
		return err
	}
	return f.locked(change)
}

// locked is alone for whichever store is in the folder.
func (f *Folder) locked(change func() error) error {
	lock := f.lock()
	if err := lock.Lock(); err != nil {
		return err
	}
	return errors.Join(change(), lock.Unlock())
}

// beside is alone for changes that may overlap each other.
func (f *Folder) beside(change func() error) error {
	lock := f.lock()
	if err := f.CheckOwn(); err != nil {
		return err
	} else if err := lock.RLock(); err != nil {
		return err
	}
	return errors.Join(change(), lock.Unlock())
}
