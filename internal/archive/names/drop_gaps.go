package names

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// While a gap is open, a drop cannot go by the names alone.

// keepDoubted takes those items out of d.drop that a lost name may have, unless their IDs were given.
// That is any item which was in the catalog when a gap opened.
func (d *drop) keepDoubted(gaps []gap) error {
	var last uint64
	for _, g := range gaps {
		last = max(last, min(g.givenUp.change, d.archive.Version.Ref().Seq))
	}
	doubted := map[mesh.ItemID]bool{}
	for seq := uint64(1); seq <= last && len(d.drop) > 0; seq++ {
		err := d.archive.Store.EditedBy(seq, func(id mesh.ItemID) {
			if c := d.items[id]; c != nil && !c.byID {
				doubted[id] = true
			}
		})
		if err != nil {
			return err
		}
	}
	d.drop = slices.DeleteFunc(d.drop, func(id mesh.ItemID) bool {
		if doubted[id] {
			d.report.Doubted = append(d.report.Doubted, id)
		}
		return doubted[id]
	})
	return nil
}

// withdrawLost takes out the published paths that the drop covers, but whose own names are lost.
func (d *drop) withdrawLost(names []string) error {
	var folders []string
	for _, name := range names {
		if _, notID := mesh.ParseItemID(name); notID != nil && d.recursive {
			folder, err := Absolute(name)
			if err != nil {
				return err
			}
			folders = append(folders, folder)
		}
	}
	everyFolder := func(string) bool { return true }
	next, err := d.next.public.Withdraw(publicStore{d.archive}, everyFolder, func(imported string, id mesh.ItemID) (bool, error) {
		c := d.items[id]
		return c != nil && c.byID || slices.ContainsFunc(folders, func(folder string) bool { return Within(imported, folder) }), nil
	})
	if err == nil {
		d.setPublic(next)
	}
	return err
}
