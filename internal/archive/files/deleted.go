package files

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/auditmesh/auditmesh/internal/archive/names"
)

// A path that the manifest has and a walk did not find was deleted, unless the walk could
// not have seen it. It could not if a folder above it was unreadable, if it lies behind a
// link, or if its file system is not mounted.

// mountPoints lists the system's mount points. Tests replace it, since they cannot mount.
var mountPoints = func() map[string]bool {
	// An automounter's own mount is there whether or not the disk is.
	list, _ := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return m.FSType == "autofs", false })
	points := make(map[string]bool, len(list)) // if there is no list, every File.Mount stays unknown
	for _, m := range list {
		points[m.Mountpoint] = true
	}
	return points
}

// mountOf returns the mount point of a path at or under the walk's root, or nothing if it is unknown.
func (w *walk) mountOf(path string) string {
	if w.realRoot == "" {
		return ""
	}
	for path = w.realPath(path); !w.mounts[path]; path = filepath.Dir(path) {
		if path == "/" {
			return ""
		}
	}
	return path
}

// realPath resolves the links in the part of a path that is the walk's root.
func (w *walk) realPath(path string) string { return filepath.Join(w.realRoot, path[len(w.root):]) }

// readMounts takes a new look at the mounts.
func (w *walk) readMounts() {
	w.mounts, w.emptyMounts, w.disks = mountPoints(), map[string]bool{}, map[string]disk{}
}

// unmounted reports whether the file system that held an entry seems not to be mounted.
// So does one that is empty: a bind mount, such as a container's volume, is listed
// whether or not the disk behind it is there.
func (w *walk) unmounted(old names.File) bool {
	if old.Mount == "" {
		return false
	}
	if !w.mounts[old.Mount] {
		return true
	}
	if _, known := w.emptyMounts[old.Mount]; !known {
		w.emptyMounts[old.Mount] = isEmptyFolder(old.Mount)
	}
	return w.emptyMounts[old.Mount]
}

// isBareMountPoint reports whether a folder that was found only stands in for the one that was imported.
// An empty file system that is mounted does so only if the archive has files that it lacks.
func (w *walk) isBareMountPoint(old names.File, hadFiles func(folder string) bool) bool {
	if !old.IsFolder() || w.assumeDeleted || !w.unmounted(old) || !isEmptyFolder(old.Path) {
		return false
	}
	return !w.mounts[old.Mount] || hadFiles(old.Path)
}

// wasDeleted reports whether an entry that the walk has passed without finding it was
// deleted. If that cannot be told for want of a mounted disk, it reports the problem.
func (w *walk) wasDeleted(old names.File) bool {
	path := filepath.Clean(old.Path)
	if !old.IsCurrent() || old.Deleted != 0 || !names.Within(path, w.root) || w.mayBeBehindLink(old) || w.follows(old) || w.mayHaveMissed(path) {
		return false
	}
	if w.assumeDeleted {
		return true
	}
	if folder := filepath.Dir(path); folder != w.lastShort { // a disk may have gone during the walk
		w.lastShort = folder
		w.readMounts()
	}
	where, why := old.Mount, "it is empty, as if its disk were not mounted"
	if old.Mount == "" { // an earlier release imported it, and an empty folder is the only sign
		where = emptyFolderAbove(path)
	} else if !w.unmounted(old) {
		where = ""
	} else if !w.mounts[old.Mount] {
		why = "it is not mounted"
	}
	if where == "" {
		return true
	}
	if !w.doubted[where] {
		w.doubted[where] = true
		w.problems(where, fmt.Sprintf("%s, so files such as %q are missing; mount it, or give --assume-deleted if they are gone", why, old.Path))
	}
	return false
}

// mayHaveMissed reports whether the walk could not read a path, or a folder above it.
func (w *walk) mayHaveMissed(path string) bool {
	for path = filepath.Clean(path); names.Within(path, w.root); path = filepath.Dir(path) {
		if w.unseen[path] || path == "/" {
			return w.unseen[path]
		}
	}
	return false
}

// missed returns the paths at and under which the walk may have missed something.
func (w *walk) missed() []string {
	paths := slices.Collect(maps.Keys(w.unseen))
	for where := range w.doubted {
		if names.Within(where, w.realRoot) {
			paths = append(paths, filepath.Join(w.root, where[len(w.realRoot):]))
		} else {
			paths = append(paths, w.root)
		}
	}
	return paths
}

// mayBeBehindLink reports whether an entry may have been imported through a link under the
// root, which this walk does not follow. Before version 3 that was not recorded.
func (w *walk) mayBeBehindLink(old names.File) bool {
	if old.Through <= len(w.root) && old.Revision > 0 {
		return false
	}
	link := names.LastLink(filepath.Dir(old.Path))
	if old.IsFollowed() {
		link = names.LastLink(old.Path)
	}
	return len(link) > len(w.root) && (old.Through >= len(link) || old.Revision == 0)
}

// follows reports whether an entry is the link that the walk began at. The walk finds what that leads to, and not the link.
func (w *walk) follows(old names.File) bool {
	return old.Link != "" && old.Path == w.root && w.through == len(w.root)
}

// emptyFolderAbove returns the nearest folder above path that exists, if it is empty.
func emptyFolderAbove(path string) string {
	for path != "/" {
		path = filepath.Dir(path)
		if _, err := os.Lstat(path); err == nil {
			break
		}
	}
	if !isEmptyFolder(path) {
		return ""
	}
	return path
}

func isEmptyFolder(path string) bool {
	dir, err := os.Open(strings.TrimSuffix(path, "/") + "/") // the slash keeps it from opening a pipe
	if err != nil {
		return false
	}
	defer dir.Close()
	_, err = dir.Readdirnames(1)
	return errors.Is(err, io.EOF)
}

// markDeleted puts a path's versions with a mark on those that are gone, unless they have one.
func (im *importer) markDeleted(versions, gone []names.File, put func(string, []names.File) error) error {
	marked := false
	for i, f := range versions {
		if f.Deleted != 0 || !slices.Contains(gone, f) {
			continue
		}
		at, err := im.deletionTime(f)
		if err != nil {
			return err
		}
		versions[i].Deleted, versions[i].Disputed, marked = at, false, true
	}
	if !marked {
		return nil
	}
	im.report.Deleted.Add(versions[0].Path)
	return put(versions[0].Path, versions)
}

// deletionTime returns the mark for an entry that is gone. A folder and all that goes with it get a
// later one than what was deleted in it before, even if the clock has been put back; see names.LackedBy.
func (im *importer) deletionTime(f names.File) (int64, error) {
	if im.goneFolder.Path != "" && strings.HasPrefix(f.Path, im.goneFolder.Path) {
		return im.goneFolder.Deleted, nil
	} else if !f.IsFolder() {
		return im.began, nil
	}
	f.Deleted = im.began
	err := im.before.Under(filepath.Clean(f.Path), func(inside names.File) error {
		f.Deleted = max(f.Deleted, inside.Deleted+1)
		return nil
	})
	im.goneFolder = f
	return f.Deleted, err
}
