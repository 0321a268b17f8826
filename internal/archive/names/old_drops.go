package names

import (
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A manifest of version 2 has no record of drops. But one that has a line of an import once had them all, so it has
// dropped or lost those that it lacks. A drop takes the item along with its last name, and a loss does not.

// findDroppedLines returns the lines of a manifest that another copy has dropped. It returns none if that copy has lost any.
func findDroppedLines(a *archive.Archive, lines, other func(visit func(File) error) error) (map[File]bool, error) {
	shared, nameless, dropped := map[int64]bool{}, map[mesh.ItemID]bool{}, map[File]bool{}
	if err := other(func(f File) error { shared[f.Imported] = true; return nil }); err != nil {
		return nil, err
	}
	err := eachLackedLine(lines, other, func(f File) {
		if f.Revision == 0 && f.Imported != 0 && shared[f.Imported] {
			dropped[f], nameless[f.ID] = true, true
		}
	})
	if err != nil || len(dropped) == 0 {
		return nil, err
	}
	if err := other(func(f File) error { delete(nameless, f.ID); return nil }); err != nil {
		return nil, err
	}
	for id := range nameless {
		if _, listed, err := a.Version.Item(id); listed || err != nil {
			return nil, err
		}
	}
	return dropped, nil
}

// endDropped makes earlier versions of the dropped lines. That loses no name, should the other copy only have lost them.
func endDropped(versions []File, dropped map[File]bool) []File {
	for i, f := range versions {
		versions[i].Earlier = f.Earlier || dropped[f]
	}
	return versions
}
