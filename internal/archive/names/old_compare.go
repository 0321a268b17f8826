package names

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A manifest has no checksums, but its copy in the mesh is authenticated. If that copy has one line of an import, it has
// them all. So a local line that it lacks is damaged if it has the same line under another path, or with another ID.

// findDamagedLines compares a manifest with a whole one from the mesh, and returns the lines that this shows to be damaged.
func findDamagedLines(local, stored func(visit func(File) error) error) (damaged map[File]bool, err error) {
	inStored := map[mesh.ItemID]bool{}
	err = eachLackedLine(local, stored, func(f File) {
		for _, hash := range f.partialHashes() {
			inStored[hash] = false
		}
	})
	if err != nil || len(inStored) == 0 {
		return nil, err
	}
	err = stored(func(f File) error {
		for _, hash := range f.partialHashes() {
			if _, sought := inStored[hash]; sought {
				inStored[hash] = true
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	damaged = map[File]bool{}
	return damaged, eachLackedLine(local, stored, func(f File) {
		if slices.ContainsFunc(f.partialHashes(), func(hash mesh.ItemID) bool { return inStored[hash] }) {
			damaged[f] = true
		}
	})
}

// eachLackedLine visits the lines of a manifest whose path has no such content in another.
func eachLackedLine(lines, other func(visit func(File) error) error, visit func(File)) error {
	ours := func(visit func([]File) error) error { return byPath(lines, visit) }
	theirs := func(visit func([]File) error) error { return byPath(other, visit) }
	return PairPaths(ours, theirs, func(ours, theirs []File) error {
		for _, f := range ours {
			if !slices.ContainsFunc(theirs, f.SameContent) {
				visit(f)
			}
		}
		return nil
	})
}

// partialHashes returns hashes of a line without its path, and without its ID, if what is left says which import made it.
func (f File) partialHashes() (hashes []mesh.ItemID) {
	if f.undated() || f.Dropped {
		return nil
	}
	f.Earlier, f.Deleted, f.Inventoried = false, 0, false // later commands set these
	hashes = append(hashes, content.ID(encodeVersions([]File{f})))
	if f.ID = (mesh.ItemID{}); f.Imported != 0 { // two folders can give one path the same revision
		hashes = append(hashes, content.ID(append(encodeVersions([]File{f}), f.Path...)))
	}
	return hashes
}
