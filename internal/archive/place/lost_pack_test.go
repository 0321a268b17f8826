package place

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A lostPack is an archive with the folders a, m and z, of which the middle one has some names in a pack that no provider serves.
type lostPack struct {
	*archivetest.Fixture
	pack   mesh.ItemID
	first  mesh.Hash // the snapshot that added it
	kept   int       // how many packs come before it
	backup func()
	ids    map[string]mesh.ItemID
}

func newLostPack(t *testing.T) *lostPack {
	archivetest.LargeNames(t)
	l := &lostPack{Fixture: archivetest.NewFixture(t, 3), ids: map[string]mesh.ItemID{}}
	for folder, count := range map[string]int{"a": 3, "m": 90, "z": 3} {
		for i := range count {
			name := fmt.Sprintf("%s/%02d", folder, i)
			l.ids[name] = l.Write(name, []byte(name))
		}
	}
	placeTwoCopies(l.Fixture)
	must(names.Publish(t.Context(), l.Archive, publication.Request{Folder: l.DataPath("m")}))
	packs := l.StoredPacks()
	must(StoreNames(t.Context(), l.Archive, 2, l.How))
	l.pack, l.first, l.backup = packs[2], must(names.SnapshotNumbered(l.Archive, 1)).ID, l.KeepNames()
	l.Hide(l.pack)
	check(t, fetchNames(l.Fixture))
	return l
}

// restore returns how many files it gives, and whether it reports any failure.
func (l *lostPack) restore(folder string, snapshot mesh.Hash) (count uint64, failed bool) {
	got := must(files.Restore(l.T.Context(), l.Archive, l.DataPath(folder), l.T.TempDir(), files.Restoring{Fetcher: l.How.Fetcher, Snapshot: snapshot}))
	return got.Files, got.Failed.Count > 0
}

func (l *lostPack) wantWhole(folder string, snapshot mesh.Hash, want uint64) {
	l.T.Helper()
	if count, failed := l.restore(folder, snapshot); count != want || failed {
		l.T.Errorf("%s has %d of %d files, and fails: %v", folder, count, want, failed)
	}
}

func TestALostPackBlocksOnlyItsOwnPathsAndDropsByPath(t *testing.T) {
	l := newLostPack(t)
	if count, failed := l.restore("m", names.Newest); count < 50 || count == 90 || !failed {
		t.Errorf("the folder has %d files, and fails: %v", count, failed)
	}
	l.wantWhole("a", names.Newest, 3)
	importOne(l.Fixture, "z/new", "new")
	must(UpdateNames(t.Context(), l.Archive, l.How))
	must(Place(t.Context(), l.Archive, 2, l.How))
	l.wantWhole("z", names.Newest, 4)

	check(t, os.RemoveAll(l.Path("names-index")))
	if _, err := names.Drop(t.Context(), l.Archive, l.DataPath("a/00")); !errors.Is(err, names.ErrMissingPack) {
		t.Errorf("dropping a path: %v", err)
	}
	from := l.Item(l.ids["a/00"]).Holders[0].Provider
	if got := must(Move(t.Context(), l.Archive, fmt.Sprint("p", from), []mesh.ItemID{l.ids["a/00"]}, 0, by(l.Fixture, calm()))); got.Released != 1 {
		t.Errorf("a move gives %+v", got)
	}
}

func TestATakedownNeedsNoLostName(t *testing.T) {
	l := newLostPack(t)
	var ids []string
	for id := range maps.Values(l.ids) {
		ids = append(ids, id.String())
	}
	must(names.Drop(t.Context(), l.Archive, ids...))
	must(UpdateNames(t.Context(), l.Archive, l.How))
	for name, id := range l.ids {
		if _, unlisted := l.Listed(id); unlisted == nil {
			t.Errorf("%s is listed", name)
		}
	}
	if got := must(names.Unpublish(t.Context(), l.Archive, "m")); got.Changed != 0 {
		t.Errorf("%d paths were still published", got.Changed)
	}
}

func TestABackupMendsEverySnapshotEvenAfterTheFolderWasImportedAnew(t *testing.T) {
	l := newLostPack(t)
	_, err := files.ImportFolder(t.Context(), l.Archive, l.DataPath("m"))
	wantError(t, err, "--anew")
	must(files.Import(t.Context(), l.Archive, l.DataPath("m"), files.Importing{Anew: true}))
	must(UpdateNames(t.Context(), l.Archive, l.How))
	l.wantWhole("m", names.Newest, 90)
	if _, failed := l.restore("m", l.first); !failed {
		t.Error("the first snapshot lacks names, and does not fail")
	}
	if got := must(names.Drop(t.Context(), l.Archive, l.DataPath("a/00"))); len(got.Doubted) != 1 || got.Items != 0 {
		t.Errorf("a lost name may have the item, and the drop gives %+v", got)
	}
	must(names.Drop(t.Context(), l.Archive, l.pack.String()))
	must(UpdateNames(t.Context(), l.Archive, l.How))
	must(StoreNames(t.Context(), l.Archive, 2, l.How))

	l.backup()
	must(StoreNames(t.Context(), l.Archive, 2, l.How))
	check(t, fetchNames(l.Fixture))
	l.wantWhole("m", l.first, 90)
	l.wantWhole("a", names.Newest, 2)
}

// losePackBesideA imports the folder "a", and calls edit to import "m". It loses the first pack that follows the first import.
func losePackBesideA(t *testing.T, edit func(*lostPack)) *lostPack {
	archivetest.LargeNames(t)
	l := &lostPack{Fixture: archivetest.NewFixture(t, 3)}
	l.Write("a/old", []byte("old"))
	l.Write("b/dropped", []byte("dropped"))
	placeTwoCopies(l.Fixture)
	must(StoreNames(t.Context(), l.Archive, 2, l.How))
	l.kept = len(l.StoredPacks())
	l.first = must(names.SnapshotNumbered(l.Archive, 1)).ID
	for i := range 30 {
		l.Write(fmt.Sprint("m/", i), []byte{byte(i)})
	}
	edit(l)
	must(StoreNames(t.Context(), l.Archive, 2, l.How))
	l.Hide(l.StoredPacks()[l.kept])
	check(t, fetchNames(l.Fixture))
	return l
}

func TestRestoreNamesTheSnapshotFromBeforeALostEditOfTheFolder(t *testing.T) {
	l := losePackBesideA(t, func(l *lostPack) {
		l.Write("a/new", []byte("new"))
		l.Reimport()
	})
	first := l.first
	for _, when := range []string{"while it is missing", "after --anew"} {
		got := must(files.Restore(t.Context(), l.Archive, l.DataPath("a"), t.TempDir(), files.Restoring{Fetcher: l.How.Fetcher}))
		if got.Failed.Count == 0 || !strings.Contains(got.Failed.First[0].Why, "--at "+first.Short()) {
			t.Errorf("%s: %+v", when, got.Failed)
		}
		l.wantWhole("a", first, 1)
		must(files.Import(t.Context(), l.Archive, l.DataPath("m"), files.Importing{Anew: true}))
	}
}

func TestALostPackBlocksNoFolderBesideItsOwn(t *testing.T) {
	l := losePackBesideA(t, func(l *lostPack) { must(files.ImportFolder(t.Context(), l.Archive, l.DataPath("m"))) })
	l.wantWhole("a", names.Newest, 1)
	for _, folder := range []string{"m", "b"} { // the second cuts out the node that has "a"
		must(files.Import(t.Context(), l.Archive, l.DataPath(folder), files.Importing{Anew: true}))
		l.wantWhole("a", names.Newest, 1)
	}
}

func TestALostPackBringsBackNothingThatItsEditDropped(t *testing.T) {
	l := losePackBesideA(t, func(l *lostPack) {
		must(files.ImportFolder(t.Context(), l.Archive, l.DataPath("m")))
		must(StoreNames(t.Context(), l.Archive, 2, l.How))
		l.kept = len(l.StoredPacks())
		must(names.Drop(t.Context(), l.Archive, l.DataPath("b/dropped")))
	})
	for range 2 {
		l.wantWhole("a", names.Newest, 1)
		if count, failed := l.restore("b", names.Newest); count > 0 || !failed {
			t.Errorf("the folder with the drop has %d files, and fails: %v", count, failed)
		}
		must(files.Import(t.Context(), l.Archive, l.DataPath("a"), files.Importing{Anew: true}))
	}
}
