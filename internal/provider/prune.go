package provider

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// Pruning never deletes an item's last copy. Each deletion has three steps:
//
//  1. Set the copy aside, where no server finds it.
//  2. Read the whole item, verified, from another provider.
//  3. Delete the copy, or put it back if that read failed.
//
// Of all the copies of an item that were deleted, take the one that was set
// aside last. Its step 2 read a copy that was still in service after that. Had
// that one been deleted too, it would have been set aside later, so it was not.
//
// The argument uses no catalog, verdict or clock, so it holds under any order of
// changes and prunes. A crash leaves a copy set aside, and whoever next holds
// the lock puts it back. No copy is put back between another's steps 1 and 3.

// DefaultKeep is how long a copy is safe from pruning after it was written. An
// upload comes before the change that lists it, which an offline key may delay.
const DefaultKeep = 7 * 24 * time.Hour

// Copies returns the items that the store has files of its own for, last
// written before the given time. Links to the operator's data are left out.
func (f *Folder) Copies(before time.Time) (ids []mesh.ItemID, err error) {
	err = filepath.WalkDir(asFolder(f.path(itemsDir)), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return ignoreMissing(err)
		} else if path == f.path(asideDir) {
			return fs.SkipDir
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

func (f *Folder) oldCopy(id mesh.ItemID, before time.Time) (size uint64, old bool) {
	item, plain := symlink.Plain(f.path(content.ItemPath(id)))
	if !plain || !item.ModTime().Before(before) {
		return 0, false
	}
	return uint64(item.Size()), f.oldTree(id, before)
}

// oldTree reports whether an item has no tree file from after the given time.
// An upload installs that first, so a new one means that the item is on its way.
func (f *Folder) oldTree(id mesh.ItemID, before time.Time) bool {
	tree, err := os.Lstat(f.path(content.TreePath(id)))
	return isMissing(err) || err == nil && tree.ModTime().Before(before)
}

// A Pruner deletes copies from a folder. Only one exists for a folder at a
// time, in any process. It is safe for concurrent use, and beside a daemon.
type Pruner struct {
	folder *Folder
	lock   *flock.Flock
}

func (f *Folder) newPruner() *Pruner {
	return &Pruner{f, osfile.FolderLock(f.path(pruneLockDir))}
}

// Pruner waits for any other to end, and puts back what a crash left aside.
// The result must be closed.
func (f *Folder) Pruner(ctx context.Context) (*Pruner, error) {
	const retry = 100 * time.Millisecond
	if err := durable.MkdirAll(f.path(pruneLockDir)); err != nil {
		return nil, err
	}
	p := f.newPruner()
	if _, err := p.lock.TryLockContext(ctx, retry); err != nil {
		return nil, err
	}
	if err := p.putAllBack(); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// Close lets another Pruner begin.
func (p *Pruner) Close() error { return p.lock.Unlock() }

// recoverPrune puts back what a crash left aside, unless a Pruner is at work.
func (f *Folder) recoverPrune() error {
	if paths, err := f.setAside(); len(paths) == 0 {
		return err
	}
	p := f.newPruner()
	if locked, err := p.lock.TryLock(); !locked {
		return err
	}
	return errors.Join(p.putAllBack(), p.Close())
}

// setAside returns the paths of the copies that are out of service.
func (f *Folder) setAside() (paths map[string]mesh.ItemID, err error) {
	paths = map[string]mesh.ItemID{}
	for _, dir := range []string{asideDir, pruneLockDir} {
		ids, unread := itemsIn(f.path(dir), -1)
		for _, id := range ids {
			paths[f.path(dir+"/"+id.String())] = id
		}
		err = errors.Join(err, unread)
	}
	return paths, err
}

func (p *Pruner) putAllBack() error {
	paths, err := p.folder.setAside()
	for aside, id := range paths {
		err = errors.Join(err, p.putBack(id, aside))
	}
	return err
}

// Remove deletes one of Copies, unless it has been uploaded again since.
// elsewhere is step 2, and is called with the copy set aside: it reports whether
// another provider has just served the whole item, or the archive has dropped it.
func (p *Pruner) Remove(id mesh.ItemID, before time.Time, elsewhere func() bool) (size uint64, removed bool, err error) {
	f, old, basis := p.folder, false, ""
	err = f.alone(func() (err error) {
		if size, old = f.oldCopy(id, before); !old {
			return nil
		}
		if basis, err = f.readMark(basisMark, id); err != nil {
			return err
		}
		if err := makeFolder(f.path(asideDir)); err != nil {
			return err
		}
		return osfile.Rename(f.path(content.ItemPath(id)), f.asidePath(id))
	})
	if err != nil || !old {
		return 0, false, err
	}
	if !elsewhere() {
		return 0, false, p.putBack(id, f.asidePath(id))
	}
	if err := f.linkOriginal(id); err != nil {
		return 0, false, errors.Join(err, p.putBack(id, f.asidePath(id)))
	}
	if err := osfile.Remove(f.asidePath(id)); err != nil {
		return 0, false, err
	}
	return size, true, f.alone(func() error {
		if now, _ := f.readMark(basisMark, id); now != basis {
			return nil // an upload is on its way
		}
		if _, err := os.Lstat(f.path(content.ItemPath(id))); !isMissing(err) || !f.oldTree(id, before) {
			return nil // it has been uploaded or linked again
		}
		return errors.Join(ignoreMissing(osfile.Remove(f.path(content.TreePath(id)))), ignoreMissing(osfile.Remove(f.markPath(basisMark, id))))
	})
}

// linkOriginal serves an item that is set aside from the operator's own file, if
// hashing found one while the store had a copy, and it is still intact.
func (f *Folder) linkOriginal(id mesh.ItemID) error {
	name, err := f.readMark(originalMark, id)
	if name == "" || !isIntact(context.Background(), name, id) {
		return err
	}
	path := f.path(content.ItemPath(id))
	if err := symlink.Make(name, path); errors.Is(err, fs.ErrExist) {
		return nil // it has been uploaded or linked again
	} else if err != nil {
		return err
	}
	return errors.Join(f.noteSource(id, name), durable.SyncDir(filepath.Dir(path)))
}

// putBack returns a copy to service, unless an upload has taken its place.
func (p *Pruner) putBack(id mesh.ItemID, aside string) error {
	f := p.folder
	return f.alone(func() error {
		path := f.path(content.ItemPath(id))
		if _, plain := symlink.Plain(path); plain {
			if err := durable.SyncDir(filepath.Dir(path)); err != nil { // the upload may not have yet
				return err
			}
			return osfile.Remove(aside)
		}
		if name, err := symlink.Read(path); err == nil { // it was hashed meanwhile
			if err := f.setMark(originalMark, id, name); err != nil {
				return err
			}
		}
		return osfile.Rename(aside, path)
	})
}

// alone runs change while no upload is being installed.
func (f *Folder) alone(change func() error) error {
	lock := f.lock()
	if err := lock.Lock(); err != nil {
		return err
	}
	return errors.Join(change(), lock.Unlock())
}

// beside runs change beside uploads, and while no copy is being set aside or put back.
func (f *Folder) beside(change func() error) error {
	lock := f.lock()
	if err := lock.RLock(); err != nil {
		return err
	}
	return errors.Join(change(), lock.Unlock())
}

func ignoreMissing(err error) error {
	if isMissing(err) {
		return nil
	}
	return err
}
