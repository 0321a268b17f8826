package files

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/archive/names"
)

// A path that the archive has and a walk did not find is marked as deleted only if that is certain: the walk could
// have seen it, its folder is on the source that it was imported from, and this folder of the archive has seen it there.
// Otherwise its folder stays as it was last imported, until the user says what has happened.

const assumeAdvice = "or give --assume-deleted once to import what is there now"

// oldFolders follows the old entries by rising path, and keeps the folders that later entries may lie in, the outermost first.
type oldFolders []names.File

// enter takes in the next entry.
func (o *oldFolders) enter(f names.File) {
	*o = slices.DeleteFunc(*o, func(folder names.File) bool { return !strings.HasPrefix(f.Path, folder.Path) })
	if f.IsFolder() && isStanding(f) {
		*o = append(*o, f)
	}
}

// isStanding reports whether the last finished import found an entry.
func isStanding(f names.File) bool { return f.IsCurrent() && f.Deleted == 0 && !f.Unfinished }

// top returns the outermost of the folders that came from the same source as the innermost.
func (o oldFolders) top() string {
	i := len(o) - 1
	for i > 0 && o[i-1].Stamp == o[i].Stamp {
		i--
	}
	return o[i].Path
}

// A doubt says why an entry may not have been deleted, and which folder is left out for that.
type doubt struct{ folder, why string }

// doubtAbout returns the doubt that an entry would raise if it were missing, or nil. around has entered it.
func (w *walk) doubtAbout(old names.File, around oldFolders) *doubt {
	folder := filepath.Dir(old.Path) // a folder's path ends in a slash, so this is the folder itself
	now, top, stamp, point := w.sources.at(w.realPath(folder)), folder, "", ""
	if len(around) > 0 {
		top, stamp, point = around.top(), around[len(around)-1].Stamp, around[len(around)-1].Mount
	} else if now.id != "" && old.Line().Device == now.number(0) { // the file was imported by itself
		stamp = now.stamp()
	}
	likeness := now.compare(stamp, point)
	if likeness == sameSource && len(around) > 0 && around[len(around)-1].Mount != "" {
		// A bare mount point can be on the same volume as what was mounted there.
		if innermost := around[len(around)-1]; !now.isMarkedUnder(innermost.Mount) && innermost.Mount != mountOf(w.sources.mounts, w.realPath(innermost.Path)) {
			likeness = unknownSource
		}
	}
	switch {
	case likeness == otherSource:
		return &doubt{top, "another disk or share is there, or its own is not mounted; mount that, " + assumeAdvice}
	case likeness == unknownSource:
		return &doubt{top, fmt.Sprintf("it lacks %q, and nothing shows that this is the disk or share which had that; mount the right one, %s. "+
			"A share is known from then on if it has a file %s with some unique text", old.Path, assumeAdvice, MarkerFile)}
	case !isOldStamp(stamp) && !w.seen.has(old):
		return &doubt{folder, fmt.Sprintf("it lacks %q, which another machine or another folder of the archive imported; import from a path of your own, %s", old.Path, assumeAdvice)}
	}
	return nil
}

// leaveOutDoubted goes through the old entries before the walk. It leaves out each folder that is on another
// source now, or that lacks an entry which may not have been deleted. Another disk's files are not the ones to publish.
func (w *walk) leaveOutDoubted(ctx context.Context, before names.View) error {
	if w.assumeDeleted {
		return nil
	}
	var around oldFolders
	return before.Under(w.root, func(old names.File) error {
		if !isStanding(old) || isElsewhere(old) || old.Through > len(w.root) || old.Path == w.root || w.isLeftOut(old.Path) {
			return ctx.Err()
		}
		around.enter(old)
		moved := old.IsFolder() && w.sources.at(w.realPath(old.Path)).compare(old.Stamp, old.Mount) == otherSource
		if d := w.doubtAbout(old, around); d != nil && (moved || isMissing(old.Path)) {
			if moved {
				d.folder = old.Path
			}
			w.leftOut[filepath.Clean(d.folder)] = true
			w.unreadable(d.folder, "it stays as it was last imported, since "+d.why)
		}
		return ctx.Err()
	})
}

func isMissing(path string) bool {
	_, err := os.Lstat(filepath.Clean(path))
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func (w *walk) isLeftOut(path string) bool { return w.isAtOrUnder(w.leftOut, path) }

// wasDeleted reports whether an entry that the walk has passed without finding it was deleted.
func (w *walk) wasDeleted(old names.File, around oldFolders) bool {
	path := filepath.Clean(old.Path)
	if !old.IsCurrent() || old.Deleted != 0 || isElsewhere(old) || !names.Within(path, w.root) || w.mayBeBehindLink(old) || w.follows(old) || w.isAtOrUnder(w.unseen, path) {
		return false
	}
	if w.assumeDeleted || old.Unfinished || path == w.root {
		return true
	}
	if folder := filepath.Dir(path); folder != w.lastShort { // a disk may have gone during the walk
		w.lastShort, w.sources = folder, newSources()
	}
	d := w.doubtAbout(old, around)
	if d != nil && isMissing(old.Path) {
		w.unreadable(d.folder, "nothing in it is marked as deleted, since "+d.why)
		return false
	}
	return true
}

// isAtOrUnder reports whether a set has a path, or a folder above it in the walk.
func (w *walk) isAtOrUnder(set map[string]bool, path string) bool {
	for path = filepath.Clean(path); len(set) > 0 && names.Within(path, w.root); path = filepath.Dir(path) {
		if set[path] || path == "/" {
			return set[path]
		}
	}
	return false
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
