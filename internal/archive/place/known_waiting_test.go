package place

import (
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The unread names may raise a folder's number of copies. See journal/bug-planner-waits.md.
//
// Known issue (delay): While the catalog lists names that the service cannot read, it releases nothing, so moves and
// leavers wait. Its log and `repair status` say so.
// To avoid it: Bring a holder of those names back.
func TestKnownBugUnreadNamesKeepAMoveWaiting(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	id := f.Write("deed", []byte("deed"))
	placeTwoCopies(f)
	backup := f.KeepNames()
	f.Write("thesis", []byte("thesis"))
	f.Reimport()
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	head, _ := f.StoredNames()
	putBack := hide(f, head)
	backup()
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

// Only the archive's own folder shows that a place is running. See journal/bug-service-uploads-beside-place.md.
//
// Known issue (delay): Two runs of `place`, or one and a service in another folder, repeat each other's uploads.
func TestKnownBugTwoRunsOfPlaceRepeatEachOthersUploads(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.ImportFiles(1)
	var second uint64
	first := must(Place(t.Context(), f.Archive, 1, beside(f, func(other *archive.Archive) {
		second = must(Place(t.Context(), other, 1, f.How)).Uploaded
	}))).Uploaded
	knownbug.Expect(t, first+second > 40_000, "they upload %d bytes for a copy of 40,000", first+second)
}
