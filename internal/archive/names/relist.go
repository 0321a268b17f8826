package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ListFiles makes the catalog list every current file of the manifest, and counts the
// items that it did not. An interrupted import leaves such files, as does starting again.
func ListFiles(ctx context.Context, a *archive.Archive, dryRun bool) (count uint64, err error) {
	if !dryRun {
		lock, err := a.LockManifest()
		if err != nil {
			return 0, err
		}
		defer lock.Close()
	}
	if err := a.HoldNewest(); err != nil {
		return 0, err
	}
	// Names that could not be merged may record that a file was dropped. They fail the command anyway.
	if unmerged, err := UnmergedHeads(a); len(unmerged) > 0 || err != nil {
		return 0, err
	}
	items := inventory.NewSorter(a.Dir)
	defer items.Close()
	dropped, err := findUnlisted(ctx, a, items, &count)
	if err == nil && len(dropped) > 0 && !dryRun {
		err = MarkDropped(a, func(f File) bool { return f.Revision == 0 && dropped[f.ID] > 0 }, false)
	}
	if err != nil || count == 0 || dryRun {
		return count, err
	}
	if err := a.Begin(); err != nil {
		return 0, err
	}
	count, err = a.ListHashed(ctx, items)
	return count, errors.Join(err, a.Close())
}

// findUnlisted adds to items the current files that the catalog lacks, or has with another size,
// unless it has dropped them since their import. It returns the changes that dropped those.
// It fails unless their names are from an earlier release, which kept no record of a drop.
func findUnlisted(ctx context.Context, a *archive.Archive, items *inventory.Sorter, count *uint64) (dropped map[mesh.ItemID]uint64, err error) {
	var ids []mesh.ItemID
	err = Files(a, func(f File) error {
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
	err = Files(a, func(f File) error {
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
