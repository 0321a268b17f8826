// Package aside deletes copies from a store's folder, and never an item's last one. Each deletion has three steps:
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
package aside

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// Folders of a store.
const (
	// Dir has the copies that are out of service. It is on their file system, even if v1/items is a mount, unless one of the folders in that is.
	Dir = itemsDir + "/aside"
	// notesDir has an empty file for each copy that is on another disk than Dir, and so is set aside in its own folder.
	notesDir = Dir + "/elsewhere"
	// LockDir is locked by a Pruner. Earlier releases set copies aside in it.
	LockDir = "v1/aside"

	// OwnDir, in each of the folders over which items are spread, has the uploads. No other file is deleted.
	OwnDir = "own"

	itemsDir = "v1/items"
)

// OwnPath returns where in the store an upload is kept. It is on the same disk as the item's content.ItemPath.
func OwnPath(id mesh.ItemID) string {
	exposed := content.ItemPath(id)
	name := strings.LastIndexByte(exposed, '/')
	return exposed[:name] + "/" + OwnDir + exposed[name:]
}

// UploadPath returns where on the disk an upload goes: to OwnPath, unless it replaces a file that an earlier release stored.
func UploadPath(f Folder, id mesh.ItemID) string {
	own, exposed := f.Path(OwnPath(id)), f.Path(content.ItemPath(id))
	if _, err := os.Lstat(own); isMissing(err) {
		if _, plain := symlink.Plain(exposed); plain {
			return exposed
		}
	}
	return own
}

// Folder is the store that copies are deleted from.
type Folder interface {
	// Path returns where a name in the store is on the disk.
	Path(name string) string
	// MakeFolder makes a folder durably, and never its parent.
	MakeFolder(name string) error
	// ItemsIn lists the items in one folder, and none if that is missing.
	ItemsIn(name string) ([]mesh.ItemID, error)
	// CheckOwn returns an error if another disk may be in the store's place.
	CheckOwn() error
	// Alone runs change while no upload is being installed, if the store passes CheckOwn.
	Alone(change func() error) error
	// Verify reads a file whole. It returns content.ErrMismatch only if that is proved not to be the item.
	Verify(id mesh.ItemID, path string) error
	// BasisText returns the text of a copy's basis, which an upload writes before anything else.
	BasisText(id mesh.ItemID) (string, error)
	// ForgetBasis deletes it.
	ForgetBasis(id mesh.ItemID) error
	// NoteOriginal records that one of the operator's own files has an item's bytes.
	NoteOriginal(id mesh.ItemID, name string) error
	// LinkOriginal serves the item from that file, if there is one and it is intact.
	LinkOriginal(id mesh.ItemID) error
}

// ErrNotSetAside means that a copy could not be taken out of service. It is as it was, so other copies can still be deleted.
var ErrNotSetAside = errors.New("it cannot be set aside")

// Rename is replaced in tests, which have one file system.
var Rename = osfile.Rename

// Name returns where in the store a copy is while it is set aside. One on another disk is at nameBeside, and has a note in notesDir.
func Name(id mesh.ItemID) string { return Dir + "/" + id.String() }

func nameBeside(id mesh.ItemID) string { return OwnPath(id) + ".aside" }
func noteOf(id mesh.ItemID) string     { return notesDir + "/" + id.String() }

// Stat describes an item's copy while that is set aside.
func Stat(f Folder, id mesh.ItemID) (fs.FileInfo, error) {
	info, err := os.Lstat(f.Path(Name(id)))
	if _, unnoted := os.Lstat(f.Path(noteOf(id))); err != nil && unnoted == nil {
		return os.Lstat(f.Path(nameBeside(id)))
	}
	return info, err
}

// File describes a store's own file for an item.
type File struct {
	Size uint64 `json:"size"`
	// Written is the later of the times of the file and its tree file. An upload
	// installs the tree file first, so this changes while the item is still on its way.
	Written time.Time `json:"written"`
	// Exposed marks a file that is not in OwnDir. A web server may be serving it, so it is never deleted.
	Exposed bool `json:"exposed,omitempty"`
}

// Files returns the items that the store has files of its own for. Links to the operator's data are left out.
func Files(f Folder) (map[mesh.ItemID]File, error) {
	files := map[mesh.ItemID]File{}
	for first := range 256 { // any of these folders may be a link to another disk
		uploads := path.Dir(OwnPath(mesh.ItemID{byte(first)}))
		for _, dir := range []string{uploads, path.Dir(uploads)} {
			ids, err := f.ItemsIn(dir)
			if err != nil {
				return nil, err
			}
			for _, id := range ids {
				if file, own := describe(f, id); own {
					files[id] = file
				}
			}
		}
	}
	return files, nil
}

func describe(f Folder, id mesh.ItemID) (_ File, own bool) {
	at := UploadPath(f, id)
	item, plain := symlink.Plain(at)
	if !plain {
		return File{}, false
	}
	file := File{uint64(item.Size()), item.ModTime(), at != f.Path(OwnPath(id))}
	tree, err := treeWritten(f, id)
	if tree.After(file.Written) {
		file.Written = tree
	}
	return file, err == nil
}

// treeWritten returns the zero time if the item has no tree file.
func treeWritten(f Folder, id mesh.ItemID) (time.Time, error) {
	tree, err := os.Lstat(f.Path(content.TreePath(id)))
	if err != nil {
		return time.Time{}, ignoreMissing(err)
	}
	return tree.ModTime(), nil
}

// A Pruner deletes copies from a folder. Only one exists for a folder at a
// time, in any process. It is safe for concurrent use, and beside a daemon.
type Pruner struct {
	folder Folder
	lock   *flock.Flock
}

func newPruner(f Folder) *Pruner {
	return &Pruner{f, osfile.FolderLock(f.Path(LockDir))}
}

// Lock waits for any other Pruner to end, and puts back what a crash left aside.
// The result must be closed.
func Lock(ctx context.Context, f Folder) (*Pruner, error) {
	const retry = 100 * time.Millisecond
	if err := f.CheckOwn(); err != nil {
		return nil, err
	} else if err := f.MakeFolder(LockDir); err != nil {
		return nil, err
	}
	p := newPruner(f)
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

// Recover puts back what a crash left aside, unless a Pruner is at work.
func Recover(f Folder) error {
	paths, err := setAside(f)
	if noted, unread := f.ItemsIn(notesDir); len(paths)+len(noted) == 0 {
		return errors.Join(err, unread)
	} else if err := f.CheckOwn(); err != nil {
		return err
	}
	p := newPruner(f)
	if locked, err := p.lock.TryLock(); !locked {
		return err
	}
	return errors.Join(p.putAllBack(), p.Close())
}

// setAside returns the paths of the copies that are out of service.
func setAside(f Folder) (paths map[string]mesh.ItemID, err error) {
	paths = map[string]mesh.ItemID{}
	for _, dir := range []string{Dir, LockDir} {
		ids, unread := f.ItemsIn(dir)
		for _, id := range ids {
			paths[f.Path(dir+"/"+id.String())] = id
		}
		err = errors.Join(err, unread)
	}
	return paths, err
}

func (p *Pruner) putAllBack() error {
	paths, err := setAside(p.folder)
	for aside, id := range paths {
		err = errors.Join(err, p.putBack(id, aside))
	}
	noted, unread := p.folder.ItemsIn(notesDir)
	for _, id := range noted {
		if _, absent := os.Lstat(p.folder.Path(nameBeside(id))); absent == nil {
			err = errors.Join(err, p.putBack(id, p.folder.Path(nameBeside(id))))
		}
		p.dropNote(id)
	}
	return errors.Join(err, unread)
}

// moveAside takes a copy out of service, and returns where that is now.
func (p *Pruner) moveAside(id mesh.ItemID) (string, error) {
	f := p.folder
	if err := f.MakeFolder(Dir); err != nil {
		return "", err
	}
	if err := Rename(f.Path(OwnPath(id)), f.Path(Name(id))); !oserr.Is(err, syscall.EXDEV) {
		return f.Path(Name(id)), err
	}
	if err := f.MakeFolder(notesDir); err != nil {
		return "", err
	}
	if err := durable.WriteFile(f.Path(noteOf(id))); err != nil {
		return "", err
	}
	return f.Path(nameBeside(id)), Rename(f.Path(OwnPath(id)), f.Path(nameBeside(id)))
}

// dropNote deletes a copy's note, if it has one and is durably back or gone. While its disk is away that cannot be known, so the note stays.
func (p *Pruner) dropNote(id mesh.ItemID) {
	f := p.folder
	if _, unnoted := os.Lstat(f.Path(noteOf(id))); unnoted != nil {
		return
	}
	if _, err := os.Lstat(f.Path(nameBeside(id))); isMissing(err) && durable.SyncDir(f.Path(path.Dir(OwnPath(id)))) == nil {
		_ = osfile.Remove(f.Path(noteOf(id))) // the next Recover tries again
	}
}

// Remove deletes one of Files, unless its time is no longer written, as after another upload.
// elsewhere is step 2, and is called with the copy set aside: it reports whether
// another provider has just served the whole item, or the archive has dropped it.
func (p *Pruner) Remove(id mesh.ItemID, written time.Time, elsewhere func() bool) (size uint64, removed bool, err error) {
	f, old, basis := p.folder, false, ""
	var tree time.Time
	var aside string
	defer p.dropNote(id)
	err = f.Alone(func() (err error) {
		file, own := describe(f, id)
		if size, old = file.Size, own && !file.Exposed && file.Written.Equal(written); !old {
			return nil
		}
		if tree, err = treeWritten(f, id); err != nil {
			return err
		}
		if basis, err = f.BasisText(id); err != nil {
			return err
		}
		aside, err = p.moveAside(id)
		return err
	})
	if err != nil {
		return 0, false, fmt.Errorf("%w: %w", ErrNotSetAside, err)
	} else if !old {
		return 0, false, nil
	}
	if !elsewhere() || f.CheckOwn() != nil {
		return 0, false, p.putBack(id, aside)
	}
	if err := f.LinkOriginal(id); err != nil {
		return 0, false, errors.Join(err, p.putBack(id, aside))
	}
	if err := osfile.Remove(aside); err != nil {
		return 0, false, err
	}
	return size, true, f.Alone(func() error {
		if now, _ := f.BasisText(id); now != basis {
			return nil // an upload is on its way
		}
		if now, err := treeWritten(f, id); err != nil || !now.Equal(tree) {
			return nil // an upload may have installed its tree file
		}
		for _, name := range []string{OwnPath(id), content.ItemPath(id)} {
			if _, err := os.Lstat(f.Path(name)); !isMissing(err) {
				return nil // it has been uploaded again, or is linked
			}
		}
		return errors.Join(ignoreMissing(osfile.Remove(f.Path(content.TreePath(id)))), f.ForgetBasis(id))
	})
}

// putBack returns a copy to service, unless a better file has taken its place.
func (p *Pruner) putBack(id mesh.ItemID, aside string) error {
	f := p.folder
	return f.Alone(func() error {
		home := UploadPath(f, id)
		if other, plain := symlink.Plain(home); plain {
			if replaced, err := p.isReplaced(id, aside, home, other); err != nil {
				return err
			} else if replaced {
				return RemoveReplaced(aside, home)
			}
		} else if name, err := symlink.Read(f.Path(content.ItemPath(id))); err == nil { // it was hashed meanwhile
			if err := f.NoteOriginal(id, name); err != nil {
				return err
			}
		}
		if err := f.MakeFolder(path.Dir(OwnPath(id))); err != nil { // an earlier release may have set it aside
			return err
		}
		return osfile.Rename(aside, home)
	})
}

// isReplaced reports whether the other file, at an item's path, is to stay in place of the copy that is aside.
// It may be an upload, or what a restore left when it was cut short. If both are damaged, the longer stays.
func (p *Pruner) isReplaced(id mesh.ItemID, aside, home string, other fs.FileInfo) (bool, error) {
	ofOther := p.folder.Verify(id, home)
	if ofOther == nil {
		return true, nil
	}
	ofAside := p.folder.Verify(id, aside)
	if ofAside == nil {
		return false, nil
	}
	own, err := os.Lstat(aside)
	if err != nil || !errors.Is(ofOther, content.ErrMismatch) || !errors.Is(ofAside, content.ErrMismatch) {
		return false, errors.Join(err, ofOther, ofAside)
	}
	return other.Size() > own.Size(), nil
}

// RemoveReplaced deletes a copy once the file that replaces it is durable, which whoever wrote that may not have seen to.
func RemoveReplaced(old, by string) error {
	if err := durable.SyncFile(by); err != nil {
		return err
	}
	return osfile.Remove(old)
}

func isMissing(err error) bool { return errors.Is(err, fs.ErrNotExist) }

func ignoreMissing(err error) error {
	if isMissing(err) {
		return nil
	}
	return err
}
