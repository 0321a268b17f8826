package names

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// While some names are lost, a drop cannot go by the names alone.

// keepDoubted returns those of some items whose IDs were given. Any other may have a name in a gap.
func (d *drop) keepDoubted(ids []mesh.ItemID) []mesh.ItemID {
	return slices.DeleteFunc(ids, func(id mesh.ItemID) bool {
		if !d.items[id].byID {
			d.report.Doubted = append(d.report.Doubted, id)
		}
		return !d.items[id].byID
	})
}

// withdrawLost takes out the published paths that the drop covers, but whose own names are lost.
func (d *drop) withdrawLost() error {
	var folders []string
	if d.recursive {
		folders = d.next.draft.names
	}
	everyFolder := func(string) bool { return true }
	goes := func(imported string, id mesh.ItemID) (bool, error) {
		c := d.items[id]
		return c != nil && c.byID || slices.ContainsFunc(folders, func(folder string) bool { return Within(imported, folder) }), nil
	}
	next, err := d.next.public.Withdraw(publicStore{d.archive}, publication.Drop{Concerns: everyFolder, Goes: goes})
	if err == nil {
		d.setPublic(next)
	}
	return err
}
