package names

import (
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A draftKind says how an edit is made again on another history.
type draftKind uint64

const (
	// kindOnce is an edit that only the user can repeat, such as publish.
	kindOnce draftKind = iota
	kindImport
	// kindInterrupted is an import that did not finish. The service never signs one, since the user may have stopped it to keep its files private.
	kindInterrupted
	kindDrop
	kindCopies
	kindCode
)

// A draft is what the folder keeps beside a snapshot of its own, in order to sign it and to make it again.
type draft struct {
	// order rises with each edit that the user makes in this folder.
	order uint64
	kind  draftKind
	// names has the root of an import, the folder whose copies or code were set, or the IDs and absolute paths of a drop.
	names     []string
	recursive bool
	// drop are the items that the edit's change takes out of the catalog, as decided by one version of it.
	drop      []mesh.ItemID
	decidedBy mesh.CatalogRef
	// topBefore is the head.top that the edit began with.
	topBefore []byte
	// seenIn is a change whose history has the edit, or zero.
	seenIn mesh.CatalogRef
}

func (d *draft) write(w *wire.Writer) {
	w.Uint(d.order)
	w.Uint(uint64(d.kind))
	writeTexts(w, d.names)
	w.Bool(d.recursive)
	writeIDs(w, d.drop)
	w.Bytes(d.topBefore)
	for _, ref := range []mesh.CatalogRef{d.decidedBy, d.seenIn} {
		w.Uint(ref.Seq)
		w.Fixed(ref.Root[:])
	}
}

func readDraft(r *wire.Reader) *draft {
	d := &draft{order: r.Uint(), kind: draftKind(r.UintUpTo(uint64(kindCode))), names: readTexts(r), recursive: r.Bool(), drop: readIDs(r)}
	d.topBefore = r.Bytes(maxTop)
	for _, ref := range []*mesh.CatalogRef{&d.decidedBy, &d.seenIn} {
		ref.Seq = r.Uint()
		r.Fixed(ref.Root[:])
	}
	return d
}

// stillHolds reports whether the draft's items may be dropped without a fresh test. An inventory may have come to want them.
func (d *draft) stillHolds(store *catalog.Store, v *catalog.Version) (bool, error) {
	if len(d.drop) == 0 {
		return true, nil
	}
	inventories, err := settings.Inventories(v)
	for seq := range inventories {
		if seq > d.decidedBy.Seq {
			return false, err
		}
	}
	return store.Expect(d.decidedBy) == nil, err
}

// trees returns the paths as they were before and after a draft's edit.
func (h *head) trees(a *archive.Archive) (before, after nametree.Tree) {
	return treeIn(a, h.log(), h.before(1).paths, h.draft.topBefore), openPaths(a, h)
}
