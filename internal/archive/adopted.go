package archive

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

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

// noteOwn takes a change that this process has signed. It stands for the one before, if it follows that.
func (a *Archive) noteOwn(ref mesh.CatalogRef) {
	if n := len(a.own); n > 0 && a.Store.Expect(a.own[n-1]) == nil {
		a.own = a.own[:n-1]
	}
	a.own = append(a.own, ref)
}

// LostOwn reports whether a change that this process has signed has been set aside since the last call.
func (a *Archive) LostOwn() bool {
	before := len(a.own)
	a.own = slices.DeleteFunc(a.own, func(ref mesh.CatalogRef) bool { return a.Store.Expect(ref) != nil })
	return len(a.own) < before
}
