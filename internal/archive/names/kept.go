package names

import (
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// NamesKept says what became of an edit that needed providers.
type NamesKept struct {
	// NamesStored reports that packs of the names were uploaded, and NamesFailed why the edit still waits for that.
	NamesStored bool   `json:"names_stored,omitempty"`
	NamesFailed string `json:"names_failed,omitempty"`
}

// KeepsNames reports whether the mesh has names of this archive.
func KeepsNames(a *archive.Archive) (bool, error) {
	if _, sealedHead, err := listedHead(a.Version); sealedHead != nil || err != nil {
		return err == nil, err
	}
	return keepsOldNames(a)
}

// isStored reports whether a file's item has a whole copy or lies in a stripe.
func isStored(a *archive.Archive, id mesh.ItemID) bool {
	it, unlisted := a.Listed(id)
	return unlisted == nil && (len(it.Holders) > 0 || health.CodingOf(a.Version).IsCoded(it))
}

// Holders counts an item's holders. One that is not listed has none.
func Holders(a *archive.Archive, id mesh.ItemID) int {
	it, _ := a.Listed(id)
	return len(it.Holders)
}
