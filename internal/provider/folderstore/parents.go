package folderstore

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A hashed folder that is missing may have been deleted, or have left with its disk. To tell
// which, hashing notes the stamp of each folder above it, up to the top of that disk.

// parentKey names the note in sourcesDir that has the stamp of a folder's parent.
func parentKey(dir, stamp string) mesh.ItemID {
	return mesh.ItemID(mesh.Sum("hashed folder", []byte(stamp+" "+dir)))
}

// sameFileSystem reports whether two stamps name one. Where they name none, it is false for any two folders.
func sameFileSystem(a, b string) bool {
	system, _, ok := strings.Cut(a, "-")
	return ok && strings.HasPrefix(b, system+"-")
}

// notingParents keeps the files of one folder, which are hashed side by side, from writing its note at once.
var notingParents sync.Mutex

// noteParents records the folders above one that has a stamp.
func (f *Folder) noteParents(dir, stamp string) error {
	notingParents.Lock()
	defer notingParents.Unlock()
	return f.writeParents(dir, stamp)
}

// writeParents writes the topmost note first, so one that is there has all above it.
func (f *Folder) writeParents(dir, stamp string) error {
	if stamp == "" || stamp == noStamp || osfile.IsRoot(dir) || !f.disks.isInsideMount(dir) {
		return nil
	}
	if noted, err := f.readSource(parentKey(dir, stamp)); err != nil || noted != "" {
		return err
	}
	above := f.stampAbove(dir)
	if !sameFileSystem(stamp, above) {
		return nil
	}
	if err := f.writeParents(filepath.Dir(dir), above); err != nil {
		return err
	}
	return f.writeSource(parentKey(dir, stamp), above)
}

// wasDeleted reports whether the folder that had a stamp is gone from a disk that is still there.
// One that has only another name in the same parent is not.
func (f *Folder) wasDeleted(ctx context.Context, dir, stamp string) (deleted bool) {
	var noted string
	parent, key := filepath.Dir(dir), parentKey(dir, stamp)
	if f.disks.do(ctx, f.sourcePath(key), func() (err error) { noted, err = f.readSource(key); return err }) != nil || noted == "" {
		return false
	}
	parentIsGone := false
	_ = f.disks.do(ctx, parent, func() error { // any error leaves it unproved
		entries, err := os.ReadDir(parent)
		if parentIsGone = isGone(err); err != nil || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
			path := filepath.Join(parent, entry.Name())
			return osfile.Fold(path) == osfile.Fold(dir) || entry.IsDir() && f.disks.isInsideMount(path) && mayHaveStamp(path, stamp)
		}) {
			return err
		}
		now, err := f.stamp(parent) // last, or the entries may be those of a bare mount point
		deleted = err == nil && now == noted
		return err
	})
	return deleted || parentIsGone && f.wasDeleted(ctx, parent, noted)
}

func mayHaveStamp(dir, stamp string) bool {
	now, err := folderStamp(dir)
	return now == stamp || err != nil && !isGone(err)
}
