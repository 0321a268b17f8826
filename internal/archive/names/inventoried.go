package names

import (
	"context"
	"encoding/binary"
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

// inventoried reports whether an inventory has listed an item since it last entered the
// catalog. mark is the highest File.Inventoried of its lines.
func inventoried(arrival catalog.Arrival, mark uint64) bool {
	return len(arrival.Holders) > 0 || mark >= arrival.Seq
}

// ImportInventory is Archive.ImportInventory, which also marks the names of the items.
// If it is interrupted after signing, running it again sets the marks.
// It reports whether a name got its first mark, which the names in the mesh then lack.
func ImportInventory(ctx context.Context, a *archive.Archive, r io.Reader, how archive.Inventory) (listed *archive.Listed, marked bool, err error) {
	// The first 8 bytes stand for an ID, to save memory. A chance match only keeps an item.
	var known []uint64
	start := func(id mesh.ItemID) uint64 { return binary.BigEndian.Uint64(id[:]) }
	how.Known = func(id mesh.ItemID) { known = append(known, start(id)) }
	listed, err = a.ImportInventory(ctx, r, how)
	if how.DryRun || len(known) == 0 || err != nil && !errors.Is(err, archive.ErrNoChange) {
		return listed, false, err
	}
	isKnown := func(id mesh.ItemID) bool { _, found := slices.BinarySearch(known, start(id)); return found }
	marked, errMark := markInventoried(a, isKnown)
	if errMark != nil {
		return listed, false, fmt.Errorf("noting the inventory's items in the manifest: %w", errMark)
	}
	return listed, marked, err
}

func markInventoried(a *archive.Archive, wanted func(mesh.ItemID) bool) (first bool, err error) {
	seq := a.Version.Ref().Seq
	unmarked := func(f File) bool { return f.IsRegular() && !f.Dropped && f.Inventoried < seq && wanted(f.ID) }
	// Most inventories name no imported file, and need not wait for the manifest's lock.
	found := false
	if err := FilesOf(a, wanted, func(f File) error { found = found || unmarked(f); return nil }); err != nil || !found {
		return false, err
	}
	lock, err := a.LockManifest()
	if err != nil {
		return false, err
	}
	defer lock.Close()
	revision, err := NextRevision(a)
	if err != nil {
		return false, err
	}
	err = ReplaceManifest(a, revision, func(write func(File) error) error {
		return lines(a, func(f File) error {
			if unmarked(f) {
				first = first || f.Inventoried == 0
				f.Inventoried = seq
			}
			return write(f)
		})
	})
	return first, err
}
