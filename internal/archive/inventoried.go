package archive

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An item that an inventory listed is wanted for itself, so dropping its names does not drop it.
//
// The chain alone shows those items. A setting marks each change that an inventory makes. Earlier
// releases made no such mark, but only an inventory brings an item into the catalog with a holder.

// Inventoried reports, for each of some sorted items, whether an inventory has listed it since it was last dropped.
// It reads the whole chain.
func (a *Archive) Inventoried(ids []mesh.ItemID) ([]bool, error) {
	marked, err := settings.Inventories(a.Version)
	if err != nil {
		return nil, err
	}
	return a.Store.ArrivedHeldOrListedBy(a.Version.Ref().Seq, marked, ids)
}

// HeldBeforeMarks returns those of some items that the first three releases gave a holder, and that have not been dropped since.
// An inventory may have listed them: its change was then the same as one of place, or it made none.
// Those releases wrote the changes before the first that lists a snapshot's marker, and none of today's format.
func (a *Archive) HeldBeforeMarks(ids []mesh.ItemID) (map[mesh.ItemID]bool, error) {
	newest, held := a.Version.Ref().Seq, map[mesh.ItemID]bool{}
	dropped, err := a.Store.Dropped(newest, ids)
	listed := make(map[mesh.ItemID]bool, len(ids))
	for _, id := range ids {
		listed[id] = false
	}
	for seq, marked := uint64(1), len(ids) == 0; seq <= newest && !marked && err == nil; seq++ {
		if charter, _, err := a.Store.Charter(seq); err != nil {
			return nil, err
		} else if charter.Tagged() {
			continue
		}
		err = a.Store.EditedBy(seq, func(id mesh.ItemID) {
			marked = marked || bytes.HasPrefix(id[:], []byte(sealed.MarkerPrefix))
			if before, sought := listed[id]; sought && seq > dropped[id] {
				listed[id], held[id] = true, before // only its holders change while an item is listed
			}
		})
	}
	return held, err
}

// EachInInventories visits the items in the changes that are marked as inventories, though they may have been dropped since.
func (a *Archive) EachInInventories(visit func(mesh.ItemID)) error {
	marked, err := settings.Inventories(a.Version)
	for seq := range marked {
		err = cmp.Or(err, a.Store.EditedBy(seq, visit))
	}
	return err
}

// commitInventory is commitStream for a change that is marked as an inventory's.
func (a *Archive) commitInventory(d catalog.Draft, list func(add func(catalog.Item) error) error) error {
	d, mark := streaming(d, list), settings.Edits{}
	mark.PutInventory(a.Version.Ref().Seq + 1)
	if err := mark.AddTo(&d, a.Version); err != nil {
		return err
	}
	return a.Commit(d)
}

// markInventoried repeats the records of some sorted items in an inventory's change, unless one has listed them.
func (a *Archive) markInventoried(ctx context.Context, ids []mesh.ItemID) error {
	inventoried, err := a.Inventoried(ids)
	if err != nil || !slices.Contains(inventoried, false) {
		return cmp.Or(err, ErrNoChange)
	}
	return a.commitInventory(catalog.Draft{}, func(add func(catalog.Item) error) error {
		for i, id := range ids {
			if inventoried[i] {
				continue
			}
			it, err := a.Listed(id)
			if err == nil {
				err = cmp.Or(add(it), ctx.Err())
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
