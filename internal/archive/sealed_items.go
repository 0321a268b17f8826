package archive

import (
	"iter"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// SealedItems is what a catalog has of sealed manifests.
type SealedItems struct {
	Heads, Notes []catalog.Item
	// Of the heads, the local manifest includes those that are merged. The unread
	// may be ours, and could not be merged in full. All others are under another key.
	Merged []mesh.ItemID
	Unread []Problem
}

func FindSealed(v *catalog.Version) (*SealedItems, error) {
	found := new(SealedItems)
	return found, v.Items(func(it catalog.Item) error {
		if entry := (catalog.Item{ID: it.ID, Size: it.Size}); sealed.IsNote(it) {
			found.Notes = append(found.Notes, entry)
		} else if sealed.MayBeHead(it) && len(it.Holders) > 0 {
			found.Heads = append(found.Heads, entry)
		}
		return nil
	})
}

// keyNote returns what a change of key must list for the next key to read the
// manifests that are in the mesh, or nil if none is.
func (a *Archive) keyNote(next *keys.Secret) (iter.Seq[catalog.Item], error) {
	found, err := FindSealed(a.Version)
	if err != nil || len(found.Heads) == 0 {
		return nil, err
	}
	return catalog.Sorted(sealed.KeyOf(next).Note(sealed.KeyOf(a.Secret), a.Version.Ref().Seq+1)), nil
}
