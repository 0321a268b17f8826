package folderstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// Install puts an item at aside.UploadPath. It renames over any old file, and leaves a link to
// the operator's own file as it is. If the disk has gone meanwhile, it leaves nothing in its place.
// What it installs is the open file, even if another has taken that one's name.
func (f *Folder) Install(_ context.Context, path string, file *os.File, size uint64) error {
	path = f.path(path)
	if err := f.prepareToInstall(path); err != nil {
		return err
	}
	installed, err := f.moveInto(path, file, size)
	if oserr.Is(err, syscall.EXDEV) || errors.Is(err, storage.ErrDraftChanged) {
		installed, err = f.copyInto(path, file, size)
	}
	if err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(installed))
}

// itemAt returns the item whose content.ItemPath a path is, if it is one.
func (f *Folder) itemAt(path string) (mesh.ItemID, bool) {
	id, err := mesh.ParseItemID(filepath.Base(path))
	return id, err == nil && path == f.path(content.ItemPath(id))
}

// Sync makes a copy durable that may not have come through Install. Its tree file can be built again.
func (f *Folder) Sync(ctx context.Context, id mesh.ItemID) error {
	data, err := f.Describe(ctx, id)
	if err == nil {
		data.Name, err = RealPath(data.Name) // so that a hashed file's own folder is synced
	}
	if err != nil {
		return err
	}
	fan := filepath.Dir(f.path(content.ItemPath(id)))
	return cmp.Or(f.SyncFile(data.Name), fault.IgnoreMissing(durable.SyncDir(ownFolder(fan))), durable.SyncDir(fan), durable.SyncDir(filepath.Dir(fan)))
}

// prepareToInstall makes the folders above a path. If a link is there, its file becomes a spare.
func (f *Folder) prepareToInstall(path string) error {
	if err := f.CheckOwn(); err != nil {
		return err
	}
	if within(path, f.path(storage.TreesDir)) {
		if err := f.makeTrees(); err != nil {
			return err
		}
	}
	id, isItem := f.itemAt(path)
	if err := makeFolder(filepath.Dir(path)); err != nil || !isItem {
		return err
	}
	if original := linkTarget(path); original != "" {
		if err := f.alone(func() error { return f.noteOriginal(id, original) }); err != nil {
			return err
		}
	}
	return makeFolder(ownFolder(filepath.Dir(path)))
}

// rename is replaced in tests, which have one file system.
var rename = osfile.Rename

// moveInto syncs an open file, renames it into place, and returns its new path. Renaming goes by name, so it first checks which file has
// that name. Afterwards it checks that no stub came in between, by size, since a file's number may change with its name.
func (f *Folder) moveInto(path string, file *os.File, size uint64) (string, error) {
	if err := errors.Join(durable.Chmod(file, 0o644), file.Sync()); err != nil {
		return "", err
	}
	err := f.beside(func() error {
		if id, isItem := f.itemAt(path); isItem {
			path = aside.UploadPath(prunedFolder{f}, id)
		}
		if !storage.HasName(file, file.Name()) {
			return storage.ErrDraftChanged
		} else if err := storage.CheckDraft(file, size); err != nil {
			return err
		} else if err := rename(file.Name(), path); err != nil {
			return err
		}
		installed, err := os.Lstat(path)
		if err == nil && uint64(installed.Size()) != size {
			return storage.ErrDraftChanged
		}
		return err
	})
	return path, err
}

// copyInto installs an open file through a draft in the folder of its path, which may be on another file system.
func (f *Folder) copyInto(path string, file *os.File, size uint64) (string, error) {
	fan := filepath.Dir(path)
	durable.RemoveStale(fan, storage.ScratchPattern, storage.AbandonedAfter)
	draft, err := storage.NewDraft(fan)
	if err != nil {
		return "", err
	}
	defer draft.Discard()
	if _, err := io.Copy(draft, io.NewSectionReader(file, 0, math.MaxInt64)); err != nil {
		return "", err
	}
	return f.moveInto(path, draft.File, size)
}
