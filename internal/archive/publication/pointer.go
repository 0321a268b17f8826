package publication

import (
	"errors"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Seen returns the head that a catalog points readers at, or zero if there is none.
func Seen(v *catalog.Version) (mesh.ItemID, error) {
	if !v.Charter().Tagged() {
		sizes, _, err := oldPointer(v)
		return sizes.Head(), err
	}
	head, _, err := nametree.Published.Get(v, catalog.RecordID{})
	return head, err
}

// PointAt returns the change that points readers at a head, or at none if that is zero. It is empty if they are.
func PointAt(v *catalog.Version, head mesh.ItemID) (d catalog.Draft, err error) {
	seen, err := Seen(v)
	switch {
	case err != nil || seen == head:
	case head == mesh.ItemID{}:
		nametree.Published.Delete(&d, catalog.RecordID{})
	default:
		nametree.Published.Put(&d, catalog.RecordID{}, head)
	}
	return d, err
}

// HideAll points readers at no names. It is for a state that publishes nothing, and takes effect with nothing uploaded.
// Readers can tell a withdrawn path from an unknown one only once they are pointed at that state.
func HideAll(a *archive.Archive) error {
	defer a.Close()
	if err := a.Begin(); err != nil {
		return err
	}
	d, err := PointAt(a.Version, mesh.ItemID{})
	if err == nil {
		err = a.Commit(d)
	}
	if errors.Is(err, archive.ErrNoChange) {
		return nil
	}
	return err
}

// IsListedBy reports whether readers of a catalog list the paths of s.
func (s State) IsListedBy(v *catalog.Version) (bool, error) {
	seen, err := Seen(v)
	return seen == s.Head() || seen == mesh.ItemID{} && len(s.Published()) == 0, err
}
