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

func (a *Archive) lastAdopted() uint64 { return a.notedAdopted().Seq }

func (a *Archive) notedAdopted() (ref mesh.CatalogRef) {
	if found, _ := a.ReadNote(adoptedFile, &ref); !found || a.Store.Expect(ref) != nil {
		return mesh.CatalogRef{}
	}
	return ref
}

// Adopted returns the newest change that the folder knows to be final. The mesh must be founded.
func (a *Archive) Adopted() mesh.CatalogRef {
	if ref := a.notedAdopted(); ref.Seq > a.Genesis.Catalog.Seq {
		return ref
	}
	return a.Genesis.Catalog
}

// IsFinal reports whether a change is in the folder's chain, and no rival can take its place.
func (a *Archive) IsFinal(ref mesh.CatalogRef) bool {
	return a.Genesis != nil && ref.Seq <= max(a.Genesis.Catalog.Seq, a.lastAdopted()) && a.Store.Expect(ref) == nil
}
