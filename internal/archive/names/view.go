package names

import (
	"errors"
	"fmt"
	slashed "path"
	"slices"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A View reads the names of one snapshot. Later edits do not disturb it.
type View struct {
	paths nametree.Tree
	// history has all the snapshots, and number is that of the view's own.
	history []Snapshot
	number  uint64
	// pending is nil unless the view is an edit's. It then follows the history.
	pending *Snapshot
	// old reads the manifest of a folder that has no snapshot yet. Otherwise it is nil.
	old func(visit func(File) error) error
	// private is nil unless the view opens private folders; see WithPrivate.
	private *privateViews
	// lives is nil unless the view is that of one such folder. It reports whether a file's item has not been dropped.
	lives func(File) (bool, error)
	// newest is nil unless the view is that of such a folder's earlier edition.
	newest *nametree.Tree
}

// snapshots yields the history by index, newest first, with an edit's snapshot.
func (v View) snapshots(yield func(int, *Snapshot) bool) {
	more := v.pending == nil || yield(len(v.history), v.pending)
	for i := len(v.history) - 1; i >= 0 && more; i-- {
		more = yield(i, &v.history[i])
	}
}

// Newest stands for the newest snapshot.
var Newest mesh.Hash

// Read calls use with a View of a snapshot. The view passes over the names in a missing pack,
// so use gets all the others. Read then fails with ErrMissingPack, if it met any.
// If the catalog has a head that the folder cannot open, Read fails with ErrUnreadNames and does not call use.
func Read(a *archive.Archive, snapshot mesh.Hash, use func(View) error) error {
	return with(a, func(s *state) error { return s.read(snapshot, use) })
}

func (s *state) read(snapshot mesh.Hash, use func(View) error) (err error) {
	found := s.current.newest()
	if snapshot != Newest {
		if found, err = s.current.snapshot(snapshot); err != nil {
			return err
		}
	} else if s.old != nil && s.current.isEmpty() {
		return use(View{old: allLines(s.archive)})
	}
	v := View{paths: s.paths.At(found.paths), history: s.current.snapshots, number: found.Number}
	if i := slices.IndexFunc(v.history, func(s Snapshot) bool { return s.ID == found.ID }); i >= 0 && s.old == nil {
		v.paths = withEarlier(s.paths, v.history, i)
	}
	var first atomic.Pointer[nametree.NodeError]
	v.paths.Damaged = func(node *nametree.NodeError) { first.CompareAndSwap(nil, node) }
	err = use(v)
	return errors.Join(lacksError(first.Load()), err)
}

// lacksError describes a node that could not be read, unless it is nil.
func lacksError(node *nametree.NodeError) error {
	switch {
	case node == nil:
		return nil
	case node.Last == "":
		return fmt.Errorf("%w, so none of the snapshot's names can be read: %w", ErrMissingPack, node)
	}
	return fmt.Errorf("%w, so some of the snapshot's names cannot be read, up to %q: %w", ErrMissingPack, node.Last, node)
}

// pathsAround is PathsUnder, after the files and links that have the name of a folder above the path.
// It passes over those of them that cannot be read, so that a missing pack blocks no other paths than its own.
func (v View) pathsAround(path string, visit func(versions []File) error) error {
	var above []string
	for dir := slashed.Dir(path); dir != slashed.Dir(dir); dir = slashed.Dir(dir) {
		above = slices.Insert(above, 0, dir)
	}
	tolerant := v
	tolerant.paths.Damaged = func(*nametree.NodeError) {}
	if err := tolerant.each(above, visit); err != nil {
		return err
	}
	return v.PathsUnder(path, visit)
}

// PathsUnder visits the versions of each path at and under an absolute path, by rising path.
// They include the records of drops.
func (v View) PathsUnder(path string, visit func(versions []File) error) error {
	if v.old != nil {
		return byPath(v.old, func(versions []File) error {
			if !Within(versions[0].Path, path) {
				return nil
			}
			return visit(versions)
		})
	}
	v, err := v.viewFor(path)
	if err != nil {
		return err
	}
	if path != "/" {
		if err := v.each([]string{path}, visit); err != nil {
			return err
		}
		path += "/"
	}
	return v.paths.ScanPrefix(path, decoded(v.splicing(visit)))
}

// decoded adapts a visitor of the versions of paths to one of their records.
func decoded(visit func([]File) error) func(path string, record []byte) error {
	return func(path string, record []byte) error {
		versions, err := decodeVersions(path, record)
		if err != nil {
			return err
		}
		return visit(versions)
	}
}

// each visits the versions of those of some sorted paths that have any.
func (v View) each(paths []string, visit func(versions []File) error) error {
	if v.old != nil && len(paths) > 0 {
		return byPath(v.old, func(versions []File) error {
			if _, wanted := slices.BinarySearch(paths, versions[0].Path); !wanted {
				return nil
			}
			return visit(versions)
		})
	}
	for _, path := range paths {
		versions, err := v.Versions(path)
		if err == nil && len(versions) > 0 {
			err = visit(versions)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Versions returns those of one path, with the records of drops. A folder's path ends in a slash.
func (v View) Versions(path string) ([]File, error) {
	v, err := v.viewFor(path)
	if err != nil {
		return nil, err
	}
	versions, err := versionsAt(v.paths, path)
	if err != nil {
		return nil, err
	}
	return v.asNow(versions)
}

func versionsAt(paths nametree.Tree, path string) ([]File, error) {
	record, err := paths.Get(path)
	if err != nil {
		return nil, err
	}
	return decodeVersions(path, record)
}

// eachVersion adapts a visitor of versions to one of paths. It leaves out the records of drops.
func eachVersion(visit func(File) error) func([]File) error {
	return func(versions []File) error {
		for _, f := range versions {
			if f.Dropped {
				continue
			}
			if err := visit(f); err != nil {
				return err
			}
		}
		return nil
	}
}

// At visits each version of some sorted paths.
func (v View) At(paths []string, visit func(File) error) error {
	return v.each(paths, eachVersion(visit))
}

// Under visits each version of each path at and under an absolute path, until visit returns an error.
func (v View) Under(path string, visit func(File) error) error {
	return v.PathsUnder(path, eachVersion(visit))
}

// Under is View.Under for the newest snapshot.
func Under(a *archive.Archive, path string, visit func(File) error) error {
	return Read(a, Newest, func(v View) error { return v.Under(slashed.Clean(path), visit) })
}

// Tree is View.Tree for the newest snapshot.
func Tree(a *archive.Archive, path string, visit func(File) error) error {
	return Read(a, Newest, func(v View) error { return v.Tree(path, visit) })
}

// Entries is Under for all paths.
func Entries(a *archive.Archive, visit func(File) error) error { return Under(a, "/", visit) }

// Files is Entries for the newest version of each file.
func Files(a *archive.Archive, visit func(File) error) error {
	return Entries(a, func(f File) error {
		if f.Earlier || !f.IsRegular() {
			return nil
		}
		return visit(f)
	})
}

// FilesOf is Entries for the versions that hold some items. It finds them by the index.
// If an item may have a name that cannot be read, it visits the others and returns an error for which IsUnread holds.
func FilesOf(a *archive.Archive, ids []mesh.ItemID, visit func(File) error) error {
	return pathsOf(a, with, ids, holding(ids, visit))
}

// KnownFilesOf is FilesOf for a search for the sources of items, which can use a part of the names.
// It passes over those that cannot be read, so its caller must not take a lack of names for an answer.
func KnownFilesOf(a *archive.Archive, ids []mesh.ItemID, visit func(File) error) error {
	err := FilesOf(a, ids, visit)
	if errors.Is(err, ErrUnreadNames) {
		err = pathsOf(a, withKnown, ids, holding(ids, visit))
	}
	if errors.Is(err, ErrMissingPack) {
		return nil
	}
	return err
}

// holding adapts a visitor of the versions that hold some items to one of paths.
func holding(ids []mesh.ItemID, visit func(File) error) func([]File) error {
	wanted := make(map[mesh.ItemID]bool, len(ids))
	for _, id := range ids {
		wanted[id] = true
	}
	return eachVersion(func(f File) error {
		if !f.IsRegular() || !wanted[f.ID] {
			return nil
		}
		return visit(f)
	})
}
