package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// A folder's record has the stamp of its disk. If another disk is there now, the import leaves the folder out whole:
// that disk's files are not the ones to publish, and those that it lacks were not deleted.
//
// Stamps alone do not decide. Some disks get a new one when they are attached again, and some share theirs with every disk of their kind.

// A disk is a mounted file system.
type disk struct {
	mount, stamp string
	unique       bool // whether no other disk has the stamp
}

// diskAt returns the disk of a path at or under the walk's root.
func (w *walk) diskAt(path string) disk {
	mount := w.mountOf(path)
	d, known := w.disks[mount]
	if !known && mount != "" {
		d.mount = mount
		d.stamp, d.unique = diskStamp(mount)
		w.disks[mount] = d
	}
	return d
}

// A diskChange is what a folder's record says of its disk, and the disk that is there now.
type diskChange struct{ was, is disk }

// isOnOtherDisk reports whether a path is in the folder that checkDisk last left out.
func (w *walk) isOnOtherDisk(path string) bool {
	return w.otherDisk != "" && strings.HasPrefix(path, w.otherDisk)
}

// checkDisk leaves out an imported folder if it is not on the disk that it was on. It takes folders by rising path.
func (w *walk) checkDisk(before names.View, old names.File) error {
	if w.assumeDeleted || !old.IsFolder() || !old.IsCurrent() || old.Deleted != 0 || old.Unfinished ||
		old.Mount == "" || old.Through > len(w.root) || w.isOnOtherDisk(old.Path) || w.mayHaveMissed(old.Path) {
		return nil
	}
	now := w.diskAt(old.Path)
	change := diskChange{disk{old.Mount, old.Stamp, now.unique}, now}
	if above, found := w.accepted[change]; found && strings.HasPrefix(old.Path, above) || now.mount == "" {
		return nil
	}
	differs := old.Mount != now.mount || old.Stamp != "" && old.Stamp != now.stamp
	// Where stamps say nothing, a disk is suspect if none of its files is left. The root's disk cannot be missing.
	unknown := old.Stamp != now.stamp && now.mount != "/" || !now.unique && w.realPath(old.Path) == now.mount
	if !differs && !unknown {
		return nil
	}
	same, err := hasFilesOf(before, old, differs)
	if same || err != nil {
		w.accepted[change] = old.Path
		return err
	}
	why := "another disk seems to be there"
	if !w.mounts[old.Mount] {
		why = old.Mount + " is not mounted"
	}
	w.otherDisk = old.Path
	w.unreadable(old.Path, why+", so it stays as it was last imported; mount its disk, or give --assume-deleted to import what is there now")
	return nil
}

// hasFilesOf reports whether the files in a folder show that it is the one that was imported. One file at its old
// path does. If strict, it must be the very same file, or all must be there with their sizes and times, as in a whole copy.
func hasFilesOf(before names.View, folder names.File, strict bool) (bool, error) {
	all := true
	err := before.Tree(filepath.Clean(folder.Path), func(f names.File) error {
		if !f.IsRegular() || f.Deleted != 0 || f.Unfinished || f.Mount != folder.Mount {
			return nil
		}
		info, absent := os.Lstat(f.Path)
		if absent == nil && (!strict || stamp.Of(f.Path, info) == f.Stamp) {
			return fs.SkipAll
		}
		all = all && absent == nil && uint64(info.Size()) == f.Size && info.ModTime().Unix() == f.ModTime().Unix()
		return nil
	})
	if errors.Is(err, fs.SkipAll) {
		return true, nil
	}
	return all, err
}
