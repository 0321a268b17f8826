package place

import (
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The unread names may give that folder more items. See journal/bugs/archive/planner-waits.md.
//
// Limit (delay): While a folder that has its own number of copies has names in a missing pack, the service releases nothing, so moves and
// leavers wait. Its log and `repair status` say so.
// To avoid it: Bring a holder of that pack back, or import the folder with `--anew`.
func TestLimitUnreadNamesKeepAMoveWaiting(t *testing.T) {
	f := archivetest.NewFixture(t, 3)
	id := f.Write("deed", []byte("deed"))
	pack := placeInPacks(f)[1]
	check(t, SetFolderCopies(t.Context(), f.Archive, f.Data, 2))
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	putBack := hide(f, pack)
	check(t, fetchNames(f))
	from := f.Item(id).Holders[0].Provider
	check(t, MoveLater(f.Archive, fmt.Sprint("p", from), []mesh.ItemID{id}))
	waits := func() bool {
		_ = names.CatchUp(t.Context(), f.Archive, f.How.Fetcher)
		got := repair(f, calm())
		_, holds := f.Item(id).Holder(from)
		if listed := stuckByStatus(f, calm()); holds != (got.Stuck.Count == 1) || holds != (listed.Count == 1) {
			t.Fatalf("repair reports %+v, and the status %+v", got.Stuck, listed)
		}
		return holds
	}
	waited := waits()
	if putBack(); waits() {
		t.Fatal("with the names read, the move still waits")
	}
	knownbug.Expect(t, waited, "the move waits")
}

// Only the archive's own folder shows that a place is running. See journal/bugs/archive/service-uploads-beside-place.md.
//
// Limit (delay): Two runs of `place`, or one and a service in another folder, repeat each other's uploads.
func TestLimitTwoRunsOfPlaceRepeatEachOthersUploads(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.ImportFiles(1)
	var second uint64
	first := must(Place(t.Context(), f.Archive, 1, beside(f, func(other *archive.Archive) {
		second = must(Place(t.Context(), other, 1, f.How)).Uploaded
	}))).Uploaded
	knownbug.Expect(t, first+second > 40_000, "they upload %d bytes for a copy of 40,000", first+second)
}

// The log of unlisted copies is in the folder of the run that made them. See journal/bugs/archive/planner-waits.md.
//
// Limit (delay): If the archive's folder is lost during a `place`, up to 10 minutes of its uploads lie unlisted and count
// against capacity. If a run in another folder chooses other providers, it can find no room until they prune.
func TestLimitAPlaceKilledInAnotherFolderLeavesNoRoomForOtherChoices(t *testing.T) {
	t.Parallel()
	placed := func(killed bool) uint64 {
		f := archivetest.NewFixture(t, 3)
		for _, name := range []string{"p0", "p1", "p2"} {
			check(t, f.EditProvider(name, func(p *catalog.Provider) { p.Capacity = 60_000 }))
		}
		f.ImportFiles(2)
		if killed {
			must(Place(t.Context(), archivetest.BackUp(t, f.Archive), 1, f.How))
		}
		must(Place(t.Context(), f.Archive, 1, by(f, archivetest.NewHealth(9, 0, 0)))) // A verdict has failed p0 since.
		return held(f, 1) + held(f, 2)
	}
	if copies := placed(false); copies != 2 {
		t.Fatalf("with no run before it, place makes %d copies", copies)
	}
	copies := placed(true)
	knownbug.Expect(t, copies < 2, "it places %d of 2 files at the two passing providers, which each offer room for one", copies)
}
