package names

import (
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lookUp returns what each name stands for: an ID as a File with no path, and a
// path as the newest file or link that was imported there.
func lookUp(a *archive.Archive, names []string) ([]File, error) {
	files, wanted := make([]File, len(names)), map[string][]int{}
	for i, name := range names {
		var notID error
		if files[i].ID, notID = mesh.ParseItemID(name); notID != nil {
			path, err := Absolute(name)
			if err != nil {
				return nil, err
			}
			files[i].ID, wanted[path] = mesh.ItemID{}, append(wanted[path], i)
		}
	}
	if len(wanted) == 0 {
		return files, nil
	}
	err := Entries(a, func(f File) error {
		if indexes := wanted[f.Path]; indexes != nil && !f.Earlier {
			for _, i := range indexes {
				files[i] = f
			}
			delete(wanted, f.Path)
		}
		return nil
	})
	for _, missing := range wanted {
		if err == nil {
			err = fmt.Errorf("%q is neither an item ID nor the path of an imported file; 'auditmesh archive files --all' lists them", names[missing[0]])
		}
	}
	return files, err
}

// Resolve turns item IDs, and paths of imported files, into distinct IDs.
func Resolve(a *archive.Archive, names ...string) (ids []mesh.ItemID, err error) {
	files, err := lookUp(a, names)
	if err != nil {
		return nil, err
	}
	seen := map[mesh.ItemID]bool{}
	for _, f := range files {
		if !f.IsRegular() {
			return nil, fmt.Errorf("%q is a link to %q, and no item", f.Path, f.Link)
		}
		if !seen[f.ID] {
			ids, seen[f.ID] = append(ids, f.ID), true
		}
	}
	return ids, nil
}
