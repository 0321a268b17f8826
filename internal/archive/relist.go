package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// resizedFile briefly holds a resizing.
const resizedFile = "resized.json"

// listFiles makes the catalog list every current file of the manifest, and counts the
// items that it did not. An interrupted import leaves such files, as does starting again.
func (a *Archive) listFiles(ctx context.Context, dryRun bool) (count uint64, err error) {
	if !dryRun {
		lock, err := a.lockManifest()
		if err != nil {
			return 0, err
		}
		defer lock.Close()
	}
	if err := a.holdNewest(); err != nil {
		return 0, err
	}
	// Names that could not be merged may record that a file was dropped. They fail the command anyway.
	if unmerged, err := a.unmergedHeads(); len(unmerged) > 0 || err != nil {
		return 0, err
	}
	items := inventory.NewSorter(a.dir)
	defer items.Close()
	dropped, err := a.findUnlisted(ctx, items, &count)
	if err == nil && len(dropped) > 0 && !dryRun {
		err = a.markDropped(func(f File) bool { return f.Revision == 0 && dropped[f.ID] > 0 }, false)
	}
	if err != nil || count == 0 || dryRun {
		return count, err
	}
	if err := a.begin(); err != nil {
		return 0, err
	}
	count, err = a.listHashed(ctx, items)
	return count, errors.Join(err, a.Close())
}

// findUnlisted adds to items the current files that the catalog lacks, or has with another size,
// unless it has dropped them since their import. It returns the changes that dropped those.
// It fails unless their names are from an earlier release, which kept no record of a drop.
func (a *Archive) findUnlisted(ctx context.Context, items *inventory.Sorter, count *uint64) (dropped map[mesh.ItemID]uint64, err error) {
	var ids []mesh.ItemID
	err = a.Files(func(f File) error {
		it, listed, err := a.Version.Item(f.ID)
		if err == nil && (!listed || it.Size != f.Size) {
			ids = append(ids, f.ID)
		}
		return cmp.Or(err, ctx.Err())
	})
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	if dropped, err = a.Store.Dropped(a.Version.Ref().Seq, ids); err != nil {
		return nil, err
	}
	err = a.Files(func(f File) error {
		switch it, listed, err := a.Version.Item(f.ID); {
		case err != nil || listed && it.Size == f.Size:
			return err
		case listed || !f.precedes(dropped[f.ID]):
			delete(dropped, f.ID)
			*count++
			return items.Add(inventory.Row{ID: f.ID, Size: f.Size}, 0)
		case f.Revision > 0: // the manifest lacks the drop, or an out-of-date folder made the import
			return fmt.Errorf("change %d dropped the bytes of %q, and the manifest still has that name; import it again to keep it, or drop it", dropped[f.ID], f.Path)
		}
		return nil
	})
	return dropped, err
}

// precedes reports whether a line was last edited before a change was signed.
func (f File) precedes(change uint64) bool { return f.Revision < change*revisionsPerChange }

// listHashed lists items whose sizes hashing has proved, and counts those that were
// missing or had another size, such as an inventory may give. The caller holds the folder.
func (a *Archive) listHashed(ctx context.Context, items *inventory.Sorter) (count uint64, err error) {
	var resized []catalog.Item
	err = a.commitStream(catalog.Draft{}, func(add func(catalog.Item) error) error {
		return items.Items(func(it catalog.Item, _ int) error {
			old, listed, err := a.Version.Item(it.ID)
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
	if err := a.writeNote(resizedFile, resizing{a.Version.Ref().Seq + 1, items}); err != nil {
		return err
	}
	if err := a.commit(d); err != nil {
		return err
	}
	return a.finishResizing()
}

// finishResizing lists again what a resizing has dropped. A note is void if more has
// followed the drop than the change that schedules parameters again.
func (a *Archive) finishResizing() error {
	var r resizing
	if found, err := a.readNote(resizedFile, &r); !found || err != nil {
		return err
	}
	if a.Version == nil || !slices.Contains([]uint64{r.Drop, r.Drop + 1}, a.Version.Ref().Seq) {
		return a.removeNote(resizedFile)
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
	return a.removeNote(resizedFile)
}
