package names

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// NamesKept says what became of the names in the mesh after an edit.
type NamesKept struct {
	// NamesStored reports that a new snapshot is in the mesh, and NamesFailed why one is not.
	NamesStored bool   `json:"names_stored,omitempty"`
	NamesFailed string `json:"names_failed,omitempty"`
}

// KeepsNames reports whether the mesh has names of this archive, which each later edit should then bring up to date.
func KeepsNames(a *archive.Archive) (bool, error) {
	if items, err := InSettings(a); len(items) > 0 || err != nil {
		return err == nil, err
	}
	copies, err := CopiesOfOwnNames(a, nil)
	return copies > 0, err
}

// isInMesh reports whether an item of the names has a holder, or its bytes in the catalog.
func isInMesh(v *catalog.Version, id mesh.ItemID) bool {
	it, _, errItem := v.Item(id)
	inline, errInline := settings.ReadInline(v, id)
	return len(it.Holders) > 0 || inline != nil || errItem != nil || errInline != nil // fetching it reports an error
}

// Holders counts an item's holders. One that is not listed has none.
func Holders(a *archive.Archive, id mesh.ItemID) int {
	it, _ := a.Listed(id)
	return len(it.Holders)
}

// CopiesOfOwnNames returns the most holders that a head of this archive has, less so many extra copies of each item.
func CopiesOfOwnNames(a *archive.Archive, extra map[mesh.ItemID]int) (copies int, err error) {
	heads, err := archive.FindHeads(a.Version)
	if err != nil || len(heads) == 0 {
		return 0, err
	}
	notes, err := readStored(a)
	if err != nil {
		return 0, err
	}
	holders := map[mesh.ItemID]int{}
	for _, it := range heads {
		if !slices.Contains(notes.Foreign, it.ID) {
			holders[it.ID] = len(it.Holders) - extra[it.ID]
		}
	}
	err = FilesOf(a, slices.Collect(maps.Keys(holders)), func(f File) error { delete(holders, f.ID); return nil })
	for _, n := range holders {
		copies = max(copies, n)
	}
	return copies, err
}
