package names

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// NamesKept says what became of the manifest in the mesh after an edit.
type NamesKept struct {
	// NamesStored reports that a new manifest is in the mesh, and NamesFailed why one is not.
	NamesStored bool   `json:"names_stored,omitempty"`
	NamesFailed string `json:"names_failed,omitempty"`
}

// KeepsNames reports whether the mesh has a manifest of this archive, which each
// later edit should then bring up to date.
func KeepsNames(a *archive.Archive) (bool, error) {
	found, s, err := findNames(a)
	if err != nil {
		return false, err
	}
	return CopiesOfNames(a, found, s) > 0, nil
}

// CopiesOfNames returns the most holders that a head of this archive has.
func CopiesOfNames(a *archive.Archive, found *archive.SealedItems, s *Stored) int {
	return copiesOfNames(a, found, s, nil)
}

func copiesOfNames(a *archive.Archive, found *archive.SealedItems, s *Stored, extra map[mesh.ItemID]int) (copies int) {
	for _, head := range found.Heads {
		if !slices.Contains(s.Foreign, head.ID) {
			copies = max(copies, Holders(a, head.ID)-extra[head.ID])
		}
	}
	return copies
}

// Holders counts an item's holders. One that is not listed has none.
func Holders(a *archive.Archive, id mesh.ItemID) int {
	it, _ := a.Listed(id)
	return len(it.Holders)
}

// CopiesOfOwnNames is CopiesOfNames for the archive's newest version, less so many extra copies of each item.
func CopiesOfOwnNames(a *archive.Archive, extra map[mesh.ItemID]int) (int, error) {
	found, s, err := findNames(a)
	if err != nil {
		return 0, err
	}
	return copiesOfNames(a, found, s, extra), nil
}
