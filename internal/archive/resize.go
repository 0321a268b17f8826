package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// resizedFile briefly holds a resizing.
const resizedFile = "resized.json"

// ListHashed lists items whose sizes hashing has proved, and counts those that were
// missing or had another size, such as an inventory may give. The same change drops some others.
// known hears of each item that the catalog had already. The caller holds the folder.
func (a *Archive) ListHashed(ctx context.Context, items *inventory.Sorter, drop []mesh.ItemID, known func(mesh.ItemID)) (count uint64, err error) {
	var resized []catalog.Item
	err = a.commitStream(catalog.Draft{Drop: drop}, func(add func(catalog.Item) error) error {
		return items.Items(func(it catalog.Item, _ int) error {
			old, listed, err := a.Version.Item(it.ID)
			if listed {
				known(it.ID)
			}
			if err != nil || listed && old.Size == it.Size {
				return err
			}
			if count++; listed {
				resized = append(resized, catalog.Item{ID: it.ID, Size: it.Size, Holders: old.Holders})
				return nil
			}
			return cmp.Or(ctx.Err(), add(catalog.Item{ID: it.ID, Size: it.Size}))
		})
	})
	if err != nil && !errors.Is(err, ErrNoChange) {
		return count, err
	}
	return count, a.resize(resized)
}

// A resizing is items that one change drops, and that must be listed again with their
// holders. No single change may alter a size. It is on disk before the drop is, so a
// crash between the two gives up no copy.
type resizing struct {
	Drop  uint64         `json:"dropped_by_change"`
	Items []catalog.Item `json:"items"`
}

func (a *Archive) resize(items []catalog.Item) error {
	if len(items) == 0 {
		return nil
	}
	var d catalog.Draft
	for _, it := range items {
		d.Drop = append(d.Drop, it.ID)
	}
	if err := a.WriteNote(resizedFile, resizing{a.Version.Ref().Seq + 1, items}); err != nil {
		return err
	}
	if err := a.Commit(d); err != nil {
		return err
	}
	return a.finishResizing()
}

// finishResizing lists again what a resizing has dropped. A note is void if more has
// followed the drop than the change that schedules parameters again.
func (a *Archive) finishResizing() error {
	var r resizing
	if found, err := a.ReadNote(resizedFile, &r); !found || err != nil {
		return err
	}
	if a.Version == nil || !slices.Contains([]uint64{r.Drop, r.Drop + 1}, a.Version.Ref().Seq) {
		return a.RemoveNote(resizedFile)
	}
	notBefore, due, err := a.copyTime()
	if err != nil {
		return err
	}
	err = a.commitStream(catalog.Draft{NotBefore: notBefore}, func(add func(catalog.Item) error) error {
		for _, it := range r.Items {
			for i := range it.Holders {
				it.Holders[i].Due = min(it.Holders[i].Due, due)
			}
			_, listed, err := a.Version.Item(it.ID)
			if err == nil && !listed {
				err = add(it)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, ErrNoChange) {
		return err
	}
	return a.RemoveNote(resizedFile)
}
