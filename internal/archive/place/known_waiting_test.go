package place

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The unread names may raise a folder's number of copies. See journal/bug-the-service-forgot-what-was-wanted.md.
//
// Known issue (delay): While the catalog lists names that the service cannot read, it releases nothing, so moves and
// leavers wait. It also repairs only up to the archive's number of copies, and not up to a folder's higher one.
// To avoid it: Bring a holder of those names back.
func TestKnownBugUnreadNamesKeepAFolderShortOfItsCopies(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	id := f.Write("vital/deed", []byte("deed"))
	placeTwoCopies(f)
	check(t, SetFolderCopies(t.Context(), f.Archive, f.DataPath("vital"), 3))
	backup := f.KeepNames()
	f.Write("thesis", []byte("thesis"))
	f.Reimport()
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	head, _ := f.StoredNames()
	putBack := hide(f, head)
	backup()
	copiesAfterRepair := func(unread bool) int {
		if err := names.CatchUp(t.Context(), f.Archive, f.How.Fetcher); (err != nil) != unread {
			t.Fatalf("fetching the names gives: %v", err)
		}
		repair(f, archivetest.NewHealth(0, 0, 0))
		return len(f.Item(id).Holders)
	}
	copies := copiesAfterRepair(true)
	putBack()
	if later := copiesAfterRepair(false); later != 3 {
		t.Fatalf("with the names read, the file has %d copies", later)
	}
	knownbug.Expect(t, copies < 3, "the file has %d of its folder's 3 copies", copies)
}

// The test holds the lock of place, as a paused one does. See journal/bug-service-uploads-beside-place.md.
//
// Known issue (delay): A paused `place` keeps the service from uploading items that have no copy. Two runs of `place`,
// or a service in another folder, repeat each other's uploads.
// To avoid it: End a `place` rather than pause it.
func TestKnownBugAPausedPlaceKeepsTheServiceFromItemsWithNoCopy(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	ids := f.ImportFiles(2)
	uploads := func() uint64 {
		return must(RepairSome(t.Context(), f.Archive, Round{Policy: health.Policy{Copies: 2}, Items: ids}, by(f, calm()))).Uploaded
	}
	end := announcePlacing(t.Context(), f.Archive)
	during := uploads()
	if end(); during+uploads() == 0 {
		t.Fatal("the service uploads nothing once place has ended either")
	}
	knownbug.Expect(t, during == 0, "the service uploads %d bytes while place makes no progress", during)
}

// The first run works in a copy of the folder, so that like a killed one it leaves uploads and no change.
// See journal/bug-killed-place-fills-providers.md.
//
// Known issue (delay): After a killed `place`, up to 10 minutes of its uploads lie unlisted and count against capacity.
// If the next run chooses other providers, it can find no room until they prune.
func TestKnownBugAKilledPlaceLeavesNoRoomForOtherChoices(t *testing.T) {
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
