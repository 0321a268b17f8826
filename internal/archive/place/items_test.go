package place

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestImportTakesEmptyLargeDuplicateAndOddlyNamedFiles(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	want := map[string]mesh.ItemID{}
	for name, data := range map[string][]byte{
		"empty": nil, "large": bytes.Repeat([]byte("0123456"), 1<<20), "a": []byte("same"), "deep/er/a": []byte("same"),
		"new\nline": {1}, "not\xff\xfeUTF-8": {2}, "-rf *": {3}, " ": {4}, strings.Repeat("é", 127): {5},
	} {
		want[filepath.Join(f.Data, name)] = f.Write(name, data)
	}
	check(t, os.Symlink("..", filepath.Join(f.Data, "loop")))
	check(t, os.Link(f.Path(archive.KeyFile), filepath.Join(f.Data, "stray key")))
	got := must(files.ImportFolder(t.Context(), f.Archive, f.Data))
	if got.Files != 9 || got.NewItems != 8 || got.Skipped.Count != 1 || got.Unreadable.Count != 0 {
		t.Errorf("%+v", got)
	}
	must(Place(t.Context(), f.Archive, 2, f.How))
	for path, id := range want {
		if ids := must(names.Resolve(f.Archive, path)); ids[0] != id {
			t.Errorf("%q is item %s, want %s", path, ids[0], id)
		}
		f.WantCopies(2, id)
	}

	before, changed := f.Version.Ref().Seq, f.Write("a", []byte("edited"))
	for range 2 {
		must(files.ImportFolder(t.Context(), f.Archive, f.Data))
	}
	if f.Version.Ref().Seq != before+1 || must(names.Resolve(f.Archive, filepath.Join(f.Data, "a")))[0] != changed {
		t.Errorf("one edit and two imports led from change %d to %d", before, f.Version.Ref().Seq)
	}
}

func TestFoldersImportedApartShareOneManifest(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	want := map[string]mesh.ItemID{}
	for i, name := range []string{"b/1", "a/1", "c/1", "b/0", "b/1", "bb/1", "b/2", "b.txt", "b-/1", "b/c/1", "b/c.1", "b0"} {
		path := filepath.Join(f.Data, name)
		want[path] = f.Write(name, make([]byte, 1+i))
		must(files.ImportFolder(t.Context(), f.Archive, filepath.Dir(path)))
	}
	var paths []string
	for _, file := range must(allFiles(f.Archive)) {
		if paths = append(paths, file.Path); file.ID != want[file.Path] {
			t.Errorf("%s is item %s", file.Path, file.ID)
		}
	}
	if !slices.Equal(paths, slices.Sorted(maps.Keys(want))) {
		t.Errorf("the manifest lists %q", paths)
	}
}

func TestPlaceInRoundsMeetsEachItemOnceWithinOneCap(t *testing.T) {
	defer func(was int) { itemsPerRound = was }(itemsPerRound)
	itemsPerRound = 3
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(9)
	capped := f.How
	capped.MaxBytes = 10 * f.Item(ids[0]).Size
	if got := must(Place(t.Context(), f.Archive, 2, capped)); got.Copies.Count != 10 || got.Deferred != 4 {
		t.Errorf("%d copies, and %d items left for later", got.Copies.Count, got.Deferred)
	}
	if got := must(Place(t.Context(), f.Archive, 3, f.How)); got.Copies.Count != 8 || got.Failed.Count != 9 {
		t.Errorf("%d copies, and %d items short of a third", got.Copies.Count, got.Failed.Count)
	}
	f.WantCopies(2, ids...)
}

func TestImportNeverPublishesTheArchivesOwnFolder(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	a := must(archive.Init(filepath.Join(root, "archive"), "", archivetest.AuditorRecords(4)...))
	defer a.Close()
	if got := must(files.ImportFolder(t.Context(), a, root)); got.Files != 0 {
		t.Errorf("%+v", got)
	}
}

func TestPlaceListsOnlyConfirmedCopiesAndMovesOnFromADeadProvider(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	ids := f.ImportFiles(12)
	f.Hosts[0].Down.Store(true)
	if got := must(Place(t.Context(), f.Archive, 2, f.How)); got.Copies.Count != 24 || got.Failed.Count != 0 || held(f, 0) != 0 {
		t.Errorf("%d copies, %d of them on the dead provider; %v", got.Copies.Count, held(f, 0), got.Failed)
	}
	f.WantCopies(2, ids...)
	if got := must(Place(t.Context(), f.Archive, 4, f.How)); got.Failed.Count != 12 {
		t.Errorf("a fourth copy on three providers: %v", got.Failed)
	}
	f.WantCopies(3, ids...)
}

func TestPlaceNeverSendsAProviderMoreThanItTakes(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(200)
	f.How.Parallel = 200
	if got := must(Place(t.Context(), f.Archive, 2, f.How)); got.Failed.Count != 0 {
		t.Fatalf("%d items failed, such as %v", got.Failed.Count, got.Failed.First[0])
	}
	f.WantCopies(2, ids...)
}

func TestAProviderThatNeverAnswersCannotHangAnUpload(t *testing.T) {
	f := archivetest.NewFixture(t, 1)
	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.URL = "http://" + silent.Addr().String() }))
	f.ImportFiles(1)
	f.How.Stall = 50 * time.Millisecond
	if got := must(Place(t.Context(), f.Archive, 1, f.How)); got.Failed.Count != 1 || !strings.Contains(got.Failed.First[0].Why, "stalled") {
		t.Errorf("%+v", got)
	}
}

// A daemon on a bucket sends an item on to S3 before it answers.
func TestAProviderHasTimeToStoreALargeItemOnceItHasAllOfIt(t *testing.T) {
	f := archivetest.NewFixture(t, 1)
	f.How.Stall = 2 * time.Second
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		time.Sleep(f.How.Stall * 3 / 2)
		w.WriteHeader(http.StatusNoContent)
	}))
	defer slow.Close()
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.URL = slow.URL }))
	f.Write("large", make([]byte, 16<<20))
	must(files.ImportFolder(t.Context(), f.Archive, f.Data))
	if got := must(Place(t.Context(), f.Archive, 1, f.How)); got.Copies.Count != 1 {
		t.Errorf("%+v", got)
	}
}

func TestPlaceRespectsCapacityAndSpreadsOverPayees(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	for _, name := range []string{"p0", "p1"} {
		check(t, f.EditProvider(name, func(p *catalog.Provider) { p.Payee = "one owner" }))
	}
	check(t, f.EditProvider("p2", func(p *catalog.Provider) { p.Capacity = 100_000 }))
	ids := f.ImportFiles(10)
	must(Place(t.Context(), f.Archive, 2, f.How))
	f.WantCopies(2, ids...)
	for _, id := range ids {
		if holders := archive.HolderIDs(f.Item(id)); slices.Equal(holders, []mesh.ProviderID{0, 1}) {
			t.Errorf("one owner has both copies of %s", id)
		}
	}
	if held(f, 2) != 2 {
		t.Errorf("p2 has room for 2 items, and holds %d", held(f, 2))
	}
}

func TestAFileThatChangedAfterImportIsNotPlaced(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(8)
	for i := range 5 {
		f.Write(fmt.Sprint(i), bytes.Repeat([]byte("x"), 40_000))
	}
	got := must(Place(t.Context(), f.Archive, 2, f.How))
	if got.Failed.Count != 5 || !strings.Contains(got.Failed.First[0].Why, "changed since") {
		t.Errorf("%v", got.Failed)
	}
	f.WantCopies(0, ids[:5]...)
	f.WantCopies(2, ids[5:]...)
}

func TestAnInterruptedPlaceKeepsWhatItDidAndResumes(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(6)
	ctx, cancel := context.WithCancel(t.Context())
	f.Progress, f.How.Parallel = func(_, _ uint64) { cancel() }, 1
	if _, err := Place(ctx, f.Archive, 2, f.How); !errors.Is(err, context.Canceled) || f.Version.Totals().Placements != 2 {
		t.Fatalf("%v, with %+v", err, f.Version.Totals())
	}
	if got := must(Place(t.Context(), f.Archive, 2, f.How)); got.Copies.Count != 10 {
		t.Errorf("resumed with %d copies, want 10", got.Copies.Count)
	}
	f.WantCopies(2, ids...)
}

func TestMoveReleasesACopyOnlyOnceItsReplacementIsStored(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(4)
	must(Place(t.Context(), f.Archive, 1, f.How))
	check(t, os.RemoveAll(f.Data))
	wantError(t, tryRelease(f, "p0", nil, nil), "only finished copy")

	f.Hosts[1].Down.Store(true)
	if got := must(Move(t.Context(), f.Archive, "p0", nil, 0, f.How)); got.Released != 0 || held(f, 0) != 2 {
		t.Errorf("with nowhere to go: %+v", got)
	}
	f.Hosts[1].Down.Store(false)
	must(Move(t.Context(), f.Archive, "p0", nil, 0, f.How))
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.Retired = true }))
	f.WantCopies(1, ids...)
}

func TestAssignedCopiesAreNotDueUntilDoneOrOutOfTime(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	ids := f.ImportFiles(2)
	must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
	due := must(f.Assign("p0", ids))
	dueBy := func(epoch mesh.Epoch) uint64 { return must(f.Version.Holdings(0, epoch)).Placements }
	if due != 1+2+24 || dueBy(due-1) != 0 || dueBy(due) != 2 {
		t.Errorf("due in epoch %d: %d before, %d then", due, dueBy(due-1), dueBy(due))
	}
	if _, err := f.Assign("p0", ids); !errors.Is(err, archive.ErrNoChange) {
		t.Errorf("assigning again: %v", err)
	}
	check(t, f.MarkDone("p0", ids[:1]))
	if dueBy(1) != 1 {
		t.Errorf("%d due after one is done", dueBy(1))
	}
}

func TestAnInventoryIsImportedWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	a, b := mesh.ItemID{1}, mesh.ItemID{0xff}
	read := func(how archive.Inventory, rows string) (*archive.Listed, error) {
		rows = strings.NewReplacer("A", a.String(), "B", b.String()).Replace(rows)
		return f.ImportInventory(t.Context(), strings.NewReader("hash,size,provider\n"+rows), how)
	}
	must(read(archive.Inventory{Provider: "p0"}, "B,7,\n"))
	before := f.Version.Ref()
	for rows, reason := range map[string]string{
		"A,5,p0\nA,5,p9\n":         `line 3: the catalog has no provider named "p9"`,
		"A,5,p0\nA,5,\n":           "line 3: it names no provider",
		"A,5,p0\nB,7,p0\nA,6,p1\n": "has 6 bytes here, but 5 on line 2",
		"A,5,p0\nB,8,p1\n":         "line 3: item " + b.String() + " has 8 bytes here, but 7 in the catalog",
		"B,7,p0\n":                 archive.ErrNoChange.Error(),
	} {
		_, err := read(archive.Inventory{}, rows)
		wantError(t, err, reason)
	}
	_, err := read(archive.Inventory{Provider: "p0"}, "A,5,p1\n")
	wantError(t, err, "the inventory is from")
	const good = "B,7,p1\nA,5,p1\nA,5,p1\nA,5,p0\n"
	dry := must(read(archive.Inventory{DryRun: true}, good))
	if f.Store.Head() != before {
		t.Fatal("a refused inventory or a dry run signed a change")
	}
	if got := must(read(archive.Inventory{}, good)); *got != *dry || *got != (archive.Listed{Rows: 4, NewItems: 1, NewPlacements: 3, NewBytes: 17}) {
		t.Errorf("%+v, and in a dry run %+v", got, dry)
	}
	var out strings.Builder
	check(t, f.ExportInventory(&out, false))
	if want := fmt.Sprintf("hash,size,provider\n%[1]s,5,p0\n%[1]s,5,p1\n%[2]s,7,p0\n%[2]s,7,p1\n", a, b); strings.ReplaceAll(out.String(), `"`, "") != want {
		t.Errorf("exported %s", &out)
	}
}

func TestAnInventoryMaySpellAnAccentEitherWay(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	check(t, f.Add(archive.Record{Role: archive.RoleProvider, Name: "Zo\u00eb", URL: "http://p.invalid", Kind: catalog.Stock}))
	must(f.ImportInventory(t.Context(), strings.NewReader(mesh.ItemID{1}.String()+",5,Zoe\u0308"), archive.Inventory{}))
	if held(f, 0) != 1 {
		t.Error("the copy is not listed")
	}
}

func allFiles(a *archive.Archive) (files []names.File, err error) {
	err = names.Files(a, func(f names.File) error { files = append(files, f); return nil })
	return files, err
}

func TestAnInterruptedImportKeepsTheOldManifestAndWhatItHashed(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	name := func(i int) string { return fmt.Sprintf("%03d", i) }
	for i := 0; i < 200; i += 2 {
		f.Write(name(i), []byte(name(i)))
	}
	must(files.ImportFolder(t.Context(), f.Archive, f.Data))
	old := must(allFiles(f.Archive))
	for i := 1; i < 200; i += 2 {
		f.Write(name(i), []byte(name(i)))
	}
	ctx, interrupt := context.WithCancel(t.Context())
	f.Progress = func(files, _ uint64) {
		if files == 100 {
			interrupt()
		}
	}
	if _, err := files.ImportFolder(ctx, f.Archive, f.Data); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	kept := must(allFiles(f.Archive))
	if lost := slices.DeleteFunc(old, func(file names.File) bool { return slices.Contains(kept, file) }); len(lost) > 0 || len(kept) <= 100 {
		t.Errorf("the manifest has %d files, and lost %v", len(kept), lost)
	}
	if got := must(files.ImportFolder(t.Context(), f.Archive, f.Data)); got.Files != 200 || got.NewItems != 100 || f.FileItems() != 200 || len(must(allFiles(f.Archive))) != 200 {
		t.Errorf("the next import gave %+v", got)
	}
}

func TestPlaceFindsTheOneIntactFileAmongManyDuplicates(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	var id mesh.ItemID
	for i := range 3 * maxPaths {
		id = f.Write(fmt.Sprintf("%02d", i), []byte("same"))
	}
	must(files.ImportFolder(t.Context(), f.Archive, f.Data))
	for i := range 3*maxPaths - 1 {
		f.Write(fmt.Sprintf("%02d", i), []byte("edited"))
	}
	must(Place(t.Context(), f.Archive, 1, f.How))
	f.WantCopies(1, id)
}

func TestALongPlaceSignsAsItGoesSoACrashWastesLittle(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	ids := f.ImportFiles(6)
	check(t, SetCopies(f.Archive, 1))
	var minutes atomic.Int64
	start, before := time.Now(), f.Version.Ref().Seq
	f.Now = func() time.Time { return start.Add(time.Duration(minutes.Load()) * time.Minute) }
	f.How.Parallel, f.How.Made = 1, func(transfer.Copy) { minutes.Add(6) }
	must(Place(t.Context(), f.Archive, 1, f.How))
	if changes := f.Version.Ref().Seq - before; changes != 3 {
		t.Errorf("six uploads of six minutes were signed in %d changes", changes)
	}
	f.WantCopies(1, ids...)
}

func TestAProviderThatIsGivenUpOnIsReportedOnceWithItsError(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	f.ImportFiles(40)
	f.Hosts[1].Down.Store(true)
	got := must(Place(t.Context(), f.Archive, 2, f.How))
	if out := got.StruckOut; got.Failed.Count != 0 || out.Count != 1 || out.First[0].What != "p1" || !strings.Contains(out.First[0].Why, "status 500") {
		t.Errorf("struck out: %+v; failed: %+v", out, got.Failed)
	}
}

func TestALongPlaceLocksNobodyOutAndUndoesNothing(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	ids := f.ImportFiles(4)
	check(t, f.Close())
	other := must(archive.Open(f.Dir, ""))
	var dropped mesh.ItemID
	f.How.Parallel, f.How.Made = 1, func(c transfer.Copy) {
		if dropped == (mesh.ItemID{}) {
			dropped = c.Item
			must(names.Drop(t.Context(), other, dropped.String()))
			check(t, other.EditProvider("p0", func(p *catalog.Provider) { p.Payee = "new" }))
			how := transfer.Copying{Fetcher: f.How.Fetcher, Targets: func(p mesh.ProviderID) bool { return p == 2 }}
			must(Place(t.Context(), other, 1, how))
		}
	}
	f.How.Targets = func(p mesh.ProviderID) bool { return p != 2 }
	must(Place(t.Context(), f.Archive, 1, f.How))
	f.WantCopies(1, slices.DeleteFunc(ids, func(id mesh.ItemID) bool { return id == dropped })...)
	if int(held(f, 2)) != 3+len(must(names.Items(f.Archive))) {
		t.Errorf("of the other command's copies, %d are left", held(f, 2))
	}
	if f.FileItems() != 3 || f.Version.Providers()[0].Payee != "new" {
		t.Errorf("the other command's changes were undone: %+v", f.Version.Totals())
	}
}

func TestTwoMovesToOneProviderDoNotMakeTwoCopiesOne(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	ids := f.ImportFiles(1)
	must(Place(t.Context(), f.Archive, 2, f.How))
	plain := f.How
	f.How.Made = func(transfer.Copy) { must(Move(t.Context(), must(archive.Open(f.Dir, "")), "p1", nil, 0, plain)) }
	must(Move(t.Context(), f.Archive, "p0", nil, 0, f.How))
	f.WantCopies(2, ids...)
}

func TestNoProviderIsAddedThatAnInventoryCouldNotName(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	for _, name := range []string{"attic ", " attic", "attic\u00a0"} {
		wantError(t, f.Add(archive.Record{Role: archive.RoleProvider, Name: name, URL: "http://p.invalid", Kind: catalog.Stock}), "no inventory could name it")
	}
}
