package publication

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// PointAt returns the change that points readers at a head, or at none if that is zero. It may be empty.
func PointAt(v *catalog.Version, head mesh.ItemID) (d catalog.Draft, err error) {
	free := 0
	for set := range nametree.PointerSets {
		var sizes [nametree.PointerWords]uint64
		for word := range sizes {
			it, listed, err := v.Item(nametree.PointerID(set, word))
			if err != nil {
				return d, err
			} else if listed {
				sizes[word], d.Drop, free = it.Size, append(d.Drop, it.ID), 1-set
			}
		}
		if sizes[0] > 0 && nametree.PointedAt(sizes) == head {
			return catalog.Draft{}, nil
		}
	}
	if head != (mesh.ItemID{}) {
		d.Items = catalog.Sorted(nametree.PointerTo(free, head)...)
	}
	return d, nil
}
