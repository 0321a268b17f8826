package files

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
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
	device       uint64
	// unique means that no other disk has the stamp. Of the others, swappable marks those on a device, such as a camera's card.
	unique, swappable bool
	// inodesByLookup means that inodes are numbered anew at each mount, in the order of their first use.
	inodesByLookup bool
}

// from adds a mount's source to its stamp, if that names a place and not just a driver. It is hashed, since it may hold a password.
func (d disk) from(source, root string) disk {
	if strings.ContainsAny(source, ":/") && !strings.HasPrefix(source, "/dev/") {
		sum := sha256.Sum256([]byte(source + "\x00" + root))
		d.stamp = fmt.Sprintf("%s-%x", d.stamp, sum[:8])
	}
	return d
}

// folderMark returns a number that tells a folder from one at its path on another disk, or 0 if the disk is known without it.
// That is its inode, if inodes last. Otherwise it is the time of the folder above, which changes neither with a remount nor with this one's files.
func (d disk) folderMark(path string) uint64 {
	if d.unique || d.swappable || d.mount == "" || d.mount == "/" {
		return 0
	}
	if path = filepath.Clean(path); d.inodesByLookup && path != d.mount {
		path += "/.." // not filepath.Dir, since path may be a link
	}
	info, err := os.Stat(path)
	if err != nil {
		return 0
	} else if d.inodesByLookup {
		return uint64(info.ModTime().Unix()) + 1 // never 0, even where a server gives no time
	}
	return stamp.Inode(path, info)
}

// describeDisk returns what is mounted at a path. Tests replace it, since they cannot mount.
var describeDisk = systemDisk

// diskOf returns the disk at a mount point.
func (w *walk) diskOf(mount string) disk {
	d, known := w.disks[mount]
	if !known && mount != "" {
		d = describeDisk(mount)
		if info, err := os.Stat(mount); err == nil {
			d.device, _, _ = statOf(info)
		}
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
	now := w.diskOf(w.mountOf(old.Path))
	change := diskChange{disk{mount: old.Mount, stamp: old.Stamp}, now}
	if above, found := w.accepted[change]; found && strings.HasPrefix(old.Path, above) || now.mount == "" {
		return nil
	}
	needed := change.proof(w.realPath(old.Path), old.Device)
	if needed == nil {
		if old.Device != 0 { // its mark speaks for the folders in it
			w.accepted[change] = old.Path
		}
		return nil
	}
	same, err := hasFilesOf(before, old, needed)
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

// A proof says what shows that a folder's disk is there: that one of its imported files passes a test, or that all pass another.
type proof struct {
	one, all func(names.File, fs.FileInfo) bool
}

// proof returns what a folder needs in order to be taken for the one that was imported, or nil if it needs nothing.
// mark is the folderMark in its record, if any.
func (c diskChange) proof(folder string, mark uint64) *proof {
	switch {
	case c.was.mount != c.is.mount, c.was.stamp != "" && c.was.stamp != c.is.stamp:
		return &proof{hasStamp, hasSizeAndTime}
	case c.is.mount == "/", c.is.unique && c.was.stamp != "":
		return nil
	case c.is.swappable:
		return &proof{hasSizeAndTime, hasSizeAndTime}
	case c.was.stamp != c.is.stamp: // an earlier release recorded none
		return &proof{hasSizeAndTime, isThere}
	case folder == c.is.mount, mark != 0 && mark != c.is.folderMark(folder): // the stamp says too little
		return &proof{hasSizeAndTime, isThere}
	}
	return nil
}

func hasStamp(f names.File, info fs.FileInfo) bool { return stamp.Of(f.Path, info) == f.Stamp }

func hasSizeAndTime(f names.File, info fs.FileInfo) bool {
	return uint64(info.Size()) == f.Size && info.ModTime().Unix() == f.ModTime().Unix()
}

func isThere(names.File, fs.FileInfo) bool { return true }

// hasFilesOf reports whether a folder's imported files give a proof. Those in an inner folder that was imported from another
// disk do not count. Any part that was imported by itself may be from another, so it proves nothing while older files are left.
func hasFilesOf(before names.View, folder names.File, needed *proof) (bool, error) {
	partOf, err := before.PartsSince(folder)
	if err != nil {
		return false, err
	}
	all, foreign, oldest, proven := true, "", math.MaxInt, map[int]bool{}
	err = before.Tree(filepath.Clean(folder.Path), func(f names.File) error {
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
		part := partOf(f)
		oldest, all = min(oldest, part), all && absent == nil && needed.all(f, info)
		if proven[part] = proven[part] || absent == nil && needed.one(f, info); proven[0] {
			return fs.SkipAll
		}
		return nil
	})
	if errors.Is(err, fs.SkipAll) {
		return true, nil
	}
	return all || proven[oldest], err
}
