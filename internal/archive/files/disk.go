package files

import (
	"crypto/sha256"
	"errors"
	"fmt"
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
	// unique means that no other disk has the stamp. Of the others, swappable marks those on a device, such as a camera's card.
	unique, swappable bool
}

// from adds a mount's source to its stamp, if that names a place and not just a driver. It is hashed, since it may hold a password.
func (d disk) from(source, root string) disk {
	if strings.ContainsAny(source, ":/") && !strings.HasPrefix(source, "/dev/") {
		sum := sha256.Sum256([]byte(source + "\x00" + root))
		d.stamp = fmt.Sprintf("%s-%x", d.stamp, sum[:8])
	}
	return d
}

// describeDisk returns what is mounted at a path. Tests replace it, since they cannot mount.
var describeDisk = systemDisk

// diskAt returns the disk of a path at or under the walk's root.
func (w *walk) diskAt(path string) disk {
	mount := w.mountOf(path)
	d, known := w.disks[mount]
	if !known && mount != "" {
		d = describeDisk(mount)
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
	change := diskChange{disk{mount: old.Mount, stamp: old.Stamp}, now}
	if above, found := w.accepted[change]; found && strings.HasPrefix(old.Path, above) || now.mount == "" {
		return nil
	}
	proves := change.proof(w.realPath(old.Path))
	if proves == nil {
		return nil
	}
	same, err := hasFilesOf(before, old, proves)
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

// A proof reports whether what is now at an imported file's path shows that its disk is there.
type proof func(names.File, fs.FileInfo) bool

// proof returns what a folder needs in order to be taken for the one that was imported, or nil if it needs nothing.
func (c diskChange) proof(folder string) proof {
	switch {
	case c.was.mount != c.is.mount, c.was.stamp != "" && c.was.stamp != c.is.stamp:
		return func(f names.File, info fs.FileInfo) bool { return stamp.Of(f.Path, info) == f.Stamp }
	case c.is.mount == "/", c.is.unique && c.was.stamp != "":
		return nil
	case c.is.swappable:
		return hasSizeAndTime
	case c.was.stamp != c.is.stamp, folder == c.is.mount: // an earlier release recorded no stamp, or it says too little
		return func(names.File, fs.FileInfo) bool { return true }
	}
	return nil
}

func hasSizeAndTime(f names.File, info fs.FileInfo) bool {
	return uint64(info.Size()) == f.Size && info.ModTime().Unix() == f.ModTime().Unix()
}

// hasFilesOf reports whether one of a folder's imported files gives a proof, or all are there as in a whole copy.
// Those in an inner folder that was imported from another disk do not count.
func hasFilesOf(before names.View, folder names.File, proves proof) (bool, error) {
	all, foreign := true, ""
	err := before.Tree(filepath.Clean(folder.Path), func(f names.File) error {
		if foreign != "" && strings.HasPrefix(f.Path, foreign) {
			return nil
		}
		if f.IsFolder() && f.Stamp != "" && folder.Stamp != "" && f.Stamp != folder.Stamp {
			foreign = f.Path
		}
		if !f.IsRegular() || f.Deleted != 0 || f.Unfinished || f.Mount != folder.Mount {
			return nil
		}
		info, absent := os.Lstat(f.Path)
		if absent == nil && proves(f, info) {
			return fs.SkipAll
		}
		all = all && absent == nil && hasSizeAndTime(f, info)
		return nil
	})
	if errors.Is(err, fs.SkipAll) {
		return true, nil
	}
	return all, err
}
