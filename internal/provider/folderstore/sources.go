package folderstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// A hashed file that is absent or wrong may be lost, or its disk may be unmounted or swapped.
// The daemon writes nothing on that disk, so hashing notes a stamp of the file's folder. The
// copy counts as lost only while the folders of all its hashed files have their stamps. Otherwise
// it is unavailable, until the disk is back or the operator runs `hash` or `accept-loss`.

// noStamp is the stamp of a folder whose file system has nothing to tell it from another disk's.
const noStamp = "none"

// stamp returns the stamp of a hashed folder. One that may lie on several disks has none.
func (f *Folder) stamp(dir string) (string, error) {
	if whole, err := f.WholeVolume(dir); !whole || err != nil {
		return noStamp, err
	}
	return folderStamp(dir)
}

func (f *Folder) sourcePath(id mesh.ItemID) string { return f.path(content.Path("sources", id)) }

// readSource returns the stamp that a link's folder had when hashing last found the file
// there, or "" if none was noted. That is the last word of the note.
func (f *Folder) readSource(id mesh.ItemID) (string, error) {
	data, err := readStart(f.sourcePath(id), storage.MaxIdentity)
	return string(data[bytes.LastIndexByte(data, ' ')+1:]), fault.IgnoreMissing(err)
}

// stampAbove returns the stamp of a file's folder, or "" if that cannot be told.
func (f *Folder) stampAbove(name string) string {
	now, err := f.stamp(filepath.Dir(name))
	if _, gone := os.Lstat(name); err != nil || gone != nil {
		return "" // the stamp may already be that of a bare mount point
	}
	return now
}

// noteSource records the folder of a link whose file has just been found right.
func (f *Folder) noteSource(id mesh.ItemID, target string) error {
	if now := f.stampAbove(target); now != "" {
		return cmp.Or(f.writeSource(id, now), f.noteParents(filepath.Dir(target), now))
	}
	return nil
}

// writeSource does not sync: a copy whose link loses its note is only never called lost.
func (f *Folder) writeSource(id mesh.ItemID, now string) error {
	if noted, err := f.readSource(id); err != nil || noted == now {
		return err
	}
	path := f.sourcePath(id)
	if err := errors.Join(makeFolder(f.path(sourcesDir)), makeFolder(filepath.Dir(path)), fault.IgnoreMissing(osfile.Remove(path))); err != nil {
		return err
	}
	note, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = note.WriteString(now)
	return errors.Join(err, durable.Chmod(note, 0o644), note.Close())
}

// AbsentDiskError is an ErrUnavailable that names the folder which has not proved itself.
type AbsentDiskError struct{ folder string }

func (a AbsentDiskError) Error() string {
	return fault.Unavailable("the store links into %s, which is missing or cannot be shown to be the folder that was hashed: %s with that folder", a.folder, storage.AcceptHint).Error()
}

func (AbsentDiskError) Unwrap() error { return fault.ErrUnavailable }

// absentAt returns an AbsentDiskError for a path, or for the topmost of its folders that is missing.
func absentAt(path string) AbsentDiskError {
	if _, err := os.Stat(filepath.Dir(path)); isGone(err) && !osfile.IsRoot(path) {
		return absentAt(filepath.Dir(path))
	}
	return AbsentDiskError{path}
}

// isGone is IsMissing, or a file in the place of a folder.
func isGone(err error) bool { return fault.IsMissing(err) || errors.Is(err, syscall.ENOTDIR) }

// linkTarget returns where a link leads, or "" if path is no link.
func linkTarget(path string) string {
	target, err := symlink.Read(path)
	if err != nil || filepath.IsAbs(target) {
		return target
	}
	return filepath.Join(filepath.Dir(path), target)
}

func leadsNowhere(link string) bool {
	_, err := symlink.Stat(link)
	return isGone(err) && linkTarget(link) != ""
}

// checkLink returns an AbsentDiskError if path is a link that leads nowhere.
func (f *Folder) checkLink(ctx context.Context, path string) error {
	return f.disks.do(ctx, path, func() error {
		if leadsNowhere(path) {
			return absentAt(linkTarget(path))
		}
		return nil
	})
}

// provePlace returns nil if the folders that should hold an item's files are there.
// An operator may have linked fans to other disks.
func (f *Folder) provePlace(ctx context.Context, id mesh.ItemID) error {
	for _, name := range []string{content.ItemPath(id), content.TreePath(id)} {
		if err := f.checkLink(ctx, filepath.Dir(f.path(name))); err != nil {
			return err
		}
	}
	if err := f.checkMounted(ctx, filepath.Dir(f.path(content.ItemPath(id)))); err != nil {
		return err
	}
	return f.proveSource(ctx, id)
}

// proveSource returns nil unless an item is a link, and the folder of one of its sources fails to prove itself.
// A spare whose folder was deleted is not awaited.
func (f *Folder) proveSource(ctx context.Context, id mesh.ItemID) error {
	files, err := f.sources(ctx, id)
	for i := 0; i < len(files) && err == nil; i++ {
		if err = f.proveFolderOf(ctx, files[i]); err != nil && i > 0 && f.wasDeleted(ctx, filepath.Dir(files[i].name), files[i].stamp) {
			err = nil
		}
	}
	return err
}

// proveFolderOf returns nil if the folder of a hashed file has the stamp that was noted.
func (f *Folder) proveFolderOf(ctx context.Context, file hashedFile) error {
	if err := f.checkLink(ctx, file.name); err != nil { // the file was moved, and left a link behind
		return err
	}
	dir := filepath.Dir(file.name)
	var now string
	err := f.disks.do(ctx, dir, func() (err error) {
		if now, err = f.stamp(dir); isGone(err) {
			return absentAt(dir)
		}
		return err
	})
	if err == nil && (now != file.stamp || now == noStamp) {
		return AbsentDiskError{dir}
	}
	return err
}

// checkReach returns an AbsentDiskError if a copy cannot be served and its place is not proved.
// A file that is there and right needs no proof, so a disk without stamps is not called absent.
func (f *Folder) checkReach(ctx context.Context, id mesh.ItemID) error {
	unproved := f.provePlace(ctx, id)
	if !errors.As(unproved, new(AbsentDiskError)) {
		return unproved
	}
	size, err := storage.Look(ctx, f.Open, id, content.Range{})
	if err == nil && size > 0 {
		_, err = storage.Look(ctx, f.Open, id, content.Range{Offset: size - 1, Length: 1})
	} else if err == nil && id != content.ID(nil) {
		err = content.ErrMismatch
	}
	if fault.IsLoss(err) {
		return unproved
	}
	return err
}
