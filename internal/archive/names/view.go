package names

import (
	slashed "path"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A View reads the names of one snapshot. Later edits do not disturb it.
type View struct {
	paths nametree.Tree
	// history is that of the newest snapshot. number is the view's own, or 0 for the newest.
	history nametree.Tree
	number  uint64
	// old reads the manifest of a folder that has no snapshot yet. Otherwise it is nil.
	old func(visit func(File) error) error
}

func (s *state) view() View {
	if s.current.number == 0 {
		return View{old: allLines(s.archive)}
	}
	return View{paths: s.paths, history: s.paths.At(s.current.history)}
}

// Read calls use with a View of the snapshot with a number, or of the newest if that is 0.
func Read(a *archive.Archive, snapshot uint64, use func(View) error) error {
	return withReadable(a, func(s *state) error {
		if snapshot == 0 {
			return use(s.view())
		}
		found, err := s.snapshot(snapshot)
		if err != nil {
			return err
		}
		return readAroundGaps(View{paths: s.paths.At(found.paths), history: s.paths.At(s.current.history), number: snapshot}, use)
	})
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
	if path != "/" {
		if err := v.each([]string{path}, visit); err != nil {
			return err
		}
		path += "/"
	}
	return v.paths.ScanPrefix(path, decoded(visit))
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
		versions, err := versionsAt(v.paths, path)
		if err == nil && len(versions) > 0 {
			err = visit(versions)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	return Read(a, 0, func(v View) error { return v.Under(slashed.Clean(path), visit) })
}

// Tree is View.Tree for the newest snapshot.
func Tree(a *archive.Archive, path string, visit func(File) error) error {
	return Read(a, 0, func(v View) error { return v.Tree(path, visit) })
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
func FilesOf(a *archive.Archive, ids []mesh.ItemID, visit func(File) error) error {
	wanted := make(map[mesh.ItemID]bool, len(ids))
	for _, id := range ids {
		wanted[id] = true
	}
	return pathsOf(a, ids, eachVersion(func(f File) error {
		if !f.IsRegular() || !wanted[f.ID] {
			return nil
		}
		return visit(f)
	}))
}
