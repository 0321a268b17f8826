package publication

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Upgrade adds to the change that gives a catalog records: it moves the public head from the sizes of
// the old entries to its record. Readers see the same names in the verdicts before and after.
//
// The tree needs no conversion. Each path that it has is bound from now on, since no edit gives a
// path another item, and none takes a path out without leaving a binding.
func Upgrade(v *catalog.Version, d *catalog.Draft) error {
	sizes, listed, err := oldPointer(v)
	if err != nil || len(listed) == 0 {
		return err
	}
	d.Drop = append(d.Drop, listed...)
	nametree.Published.Put(d, catalog.RecordID{}, sizes.Head())
	return nil
}

// oldPointer reads the entries by which a catalog without records points at the public head.
func oldPointer(v *catalog.Version) (sizes nametree.PointerSizes, listed []mesh.ItemID, err error) {
	for set := range sizes {
		for word := range sizes[set] {
			it, found, err := v.Item(nametree.PointerID(set, word))
			if err != nil {
				return sizes, nil, err
			} else if found {
				sizes[set][word], listed = it.Size, append(listed, it.ID)
			}
		}
	}
	return sizes, listed, nil
}
