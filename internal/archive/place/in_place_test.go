package place

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// withHashedCopy returns an archive whose two providers hold one item. The first serves it in place.
// counted returns the bytes that count against that one's capacity.
func withHashedCopy(t *testing.T) (f *archivetest.Fixture, id mesh.ItemID, counted func() uint64) {
	f = archivetest.NewFixture(t, 2)
	id = f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
	check(t, f.Begin())
	check(t, f.Commit(catalog.Draft{Drop: []mesh.ItemID{id}}))
	listAt(f, "p0", id)
	setCapacity(f, 0, 100_000)
	must(Place(t.Context(), f.Archive, 2, f.How))
	counted = func() uint64 {
		return must(findInPlace(f.Archive, false)).used(0, must(f.Version.Holdings(0, catalog.Eventually)))
	}
	if got := counted(); got != 0 || held(f, 0)+held(f, 1) != 2 {
		t.Fatalf("%d bytes count, of %+v", got, f.Item(id))
	}
	return f, id, counted
}

func loseAndRewrite(f *archivetest.Fixture, id mesh.ItemID) {
	check(f.T, os.Remove(f.CopyPath(0, id)))
	h := archivetest.NewHealth(0, 0)
	h.Lost[health.Placed{Item: id, Provider: 0}] = true
	repair(f, h)
	must(os.Stat(f.CopyPath(0, id)))
}

func TestAHashedCopyTakesRoomOnceTheArchiveHasWrittenIt(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*archivetest.Fixture, mesh.ItemID){
		"rewritten": loseAndRewrite,
		"released and placed again": func(f *archivetest.Fixture, id mesh.ItemID) {
			check(t, f.Begin())
			check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: id, Size: 40_000, Holders: []catalog.Holder{{Provider: 1}}})}))
			check(t, os.Remove(f.CopyPath(0, id)))
			must(Place(t.Context(), f.Archive, 2, f.How))
		},
	} {
		f, id, counted := withHashedCopy(t)
		write(f, id)
		cached := counted()
		check(t, os.Remove(f.Path(inPlaceFile)))
		check(t, os.Remove(f.Path(inPlaceList(0))))
		if anew := counted(); cached != 40_000 || anew != 40_000 {
			t.Errorf("%s: %d bytes count, and %d without the caches", name, cached, anew)
		}
	}
}

// The catalog does not show a rewrite. See journal/bugs/archive/rewritten-copies-never-shrink.md.
//
// Known issue (delay): A lower capacity does not move a hashed copy that repair wrote anew under an earlier release, or before
// the archive's folder was recovered. Nothing reports that.
// To avoid it: Move such copies with `move`.
func TestKnownBugOnlyTheArchivesFolderKnowsOfARewrite(t *testing.T) {
	t.Parallel()
	f, id, counted := withHashedCopy(t)
	loseAndRewrite(f, id)
	for _, notRecovered := range []string{"rewritten", inPlaceFile, inPlaceList(0)} {
		check(t, os.RemoveAll(f.Path(notRecovered)))
	}
	knownbug.Expect(t, counted() == 0, "the rewritten copy takes no room")
}
