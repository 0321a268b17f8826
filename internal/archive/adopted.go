package archive

import "github.com/auditmesh/auditmesh/internal/mesh"

// adoptedFile has the last change that a verdict is known to have adopted.
const adoptedFile = "adopted.json"

// NoteAdopted remembers that a verdict has adopted a change. If that cannot be written, drafts are only kept for longer.
func (a *Archive) NoteAdopted(ref mesh.CatalogRef) {
	if ref.Seq > a.lastAdopted() {
		_ = a.WriteNote(adoptedFile, ref)
	}
}

func (a *Archive) lastAdopted() uint64 {
	var ref mesh.CatalogRef
	if found, _ := a.ReadNote(adoptedFile, &ref); !found || a.Store.Expect(ref) != nil {
		return 0
	}
	return ref.Seq
}

// IsFinal reports whether a change is in the folder's chain, and no rival can take its place.
func (a *Archive) IsFinal(ref mesh.CatalogRef) bool {
	return a.Genesis != nil && ref.Seq <= max(a.Genesis.Catalog.Seq, a.lastAdopted()) && a.Store.Expect(ref) == nil
}
