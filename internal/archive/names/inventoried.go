package names

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An item that an inventory listed is wanted for itself, so dropping its names does not drop it.
//
// If the inventory came before the import, the chain shows it: an import lists an item with no
// holder, and an inventory with at least one. If it came after, the chain cannot tell its
// holders from those that place added, so ImportInventory marks the item's names.

// ImportInventory is Archive.ImportInventory, which also marks the names of the items.
// If it is interrupted after signing, running it again sets the marks.
// It reports whether a name got a mark, which the names in the mesh then lack.
func ImportInventory(ctx context.Context, a *archive.Archive, r io.Reader, how archive.Inventory) (listed *archive.Listed, marked bool, err error) {
	var known []mesh.ItemID
	how.Known = func(id mesh.ItemID) { known = append(known, id) }
	listed, err = a.ImportInventory(ctx, r, how)
	if how.DryRun || err != nil && !errors.Is(err, archive.ErrNoChange) {
		return listed, false, err
	}
	// Most inventories name no imported file, and need not wait for the names' lock.
	errMark := pathsOf(a, known, eachVersion(func(f File) error { marked = marked || lacksMark(f, known); return nil }))
	if errMark == nil && marked {
		errMark = Change(ctx, a, func(e *Edit) error { return e.markInventoried(ctx, known) })
	}
	if errMark != nil {
		return listed, false, fmt.Errorf("marking the names of the inventory's items: %w", errMark)
	}
	return listed, marked, err
}

// markInventoried signs a snapshot in which the names of some items are marked. The IDs are in order.
func (e *Edit) markInventoried(ctx context.Context, ids []mesh.ItemID) error {
	err := e.amend(func(visit func([]File) error) error { return pathsOf(e.archive, ids, visit) }, func(f *File) error {
		f.Inventoried = f.Inventoried || lacksMark(*f, ids)
		return nil
	})
	if err == nil {
		_, err = e.Commit(ctx, "inventory")
	}
	return err
}

// lacksMark reports whether f is an unmarked name of one of some sorted items.
func lacksMark(f File, ids []mesh.ItemID) bool {
	_, found := slices.BinarySearchFunc(ids, f.ID, catalog.CompareIDs)
	return found && f.IsRegular() && !f.Dropped && !f.Inventoried
}
