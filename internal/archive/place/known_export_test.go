package place

import (
	"bytes"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// An export does not say which copies are hashed. See journal/bugs/archive/capacity-moves-hashed-copies.md.
//
// Known issue (harm): After an archive has started again from an export, it counts hashed data against a capacity
// that its provider sets. It moves those copies away, and the provider loses their pay.
// To avoid it: List the provider's own inventory before the export, or give a capacity that includes the hashed data.
func TestKnownBugAnExportForgetsWhichCopiesAreHashed(t *testing.T) {
	t.Parallel()
	f, hashed := archivetest.NewFixture(t, 3), mesh.ItemID{1}
	f.ImportFiles(1)
	placeTwoCopies(f)
	listAt(f, "p2", hashed)
	var export bytes.Buffer
	check(t, f.ExportInventory(&export, false))
	moves := func(ownInventoryFirst bool) (moving bool) {
		anew := archivetest.NewFixture(t, 3)
		check(t, os.CopyFS(anew.Path(names.CacheDir), os.DirFS(f.Path(names.CacheDir))))
		if ownInventoryFirst {
			listAt(anew, "p2", hashed)
		}
		must(anew.ImportInventory(t.Context(), bytes.NewReader(export.Bytes()), archive.Inventory{}))
		setCapacity(anew, 2, 1)
		outlook := must(LookAhead(t.Context(), anew.Archive, calm().Judge(health.Policy{Copies: 1})))
		check(t, outlook.EachMoving(func(_ mesh.ProviderID, id mesh.ItemID) { moving = moving || id == hashed }))
		return moving
	}
	if moves(true) {
		t.Fatal("the copy is to move, though its own inventory came first")
	}
	knownbug.Expect(t, moves(false), "the hashed copy is to move")
}

// Only the stored names show that an inventory is an export.
//
// Known issue (delay): An archive that has never imported a file, and starts again from an export, takes all those copies for hashed
// data. A lower capacity then moves none of them, and nothing reports that.
// To avoid it: Move the copies that repair made with `move`.
func TestKnownBugAnExportWithNoNamesKeepsItsCopiesFromAShrink(t *testing.T) {
	t.Parallel()
	f, _ := withOneCopy(t)
	startAgain(f)
	setCapacity(f, 0, 1)
	repair(f, calm())
	knownbug.Expect(t, held(f, 0) > 0, "it keeps an uploaded copy beyond its capacity")
}
