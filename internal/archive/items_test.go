package archive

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

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestImportTakesEmptyLargeDuplicateAndOddlyNamedFiles(t *testing.T) {
	f := newFixture(t, 2)
	want := map[string]mesh.ItemID{}
	for name, data := range map[string][]byte{
		"empty": nil, "large": bytes.Repeat([]byte("0123456"), 1<<20), "a": []byte("same"), "deep/er/a": []byte("same"),
		"new\nline": {1}, "not\xff\xfeUTF-8": {2}, "-rf *": {3}, " ": {4}, strings.Repeat("é", 127): {5},
	} {
		want[filepath.Join(f.data, name)] = f.write(name, data)
	}
	check(t, os.Symlink("..", filepath.Join(f.data, "loop")))
	check(t, os.Link(f.Path(KeyFile), filepath.Join(f.data, "stray key")))
	got := must(f.ImportFolder(t.Context(), f.data))
	if got.Files != 9 || got.NewItems != 8 || got.Skipped.Count != 1 || got.Unreadable.Count != 0 {
		t.Errorf("%+v", got)
	}
	must(f.Place(t.Context(), 2, f.how))
	for path, id := range want {
		if ids := must(f.Resolve(path)); ids[0] != id {
			t.Errorf("%q is item %s, want %s", path, ids[0], id)
		}
		f.wantCopies(2, id)
	}

	before, changed := f.Version.Ref().Seq, f.write("a", []byte("edited"))
	for range 2 {
		must(f.ImportFolder(t.Context(), f.data))
	}
	if f.Version.Ref().Seq != before+1 || must(f.Resolve(filepath.Join(f.data, "a")))[0] != changed {
		t.Errorf("one edit and two imports led from change %d to %d", before, f.Version.Ref().Seq)
	}
}

func TestFoldersImportedApartShareOneManifest(t *testing.T) {
	f := newFixture(t, 1)
	want := map[string]mesh.ItemID{}
	for i, name := range []string{"b/1", "a/1", "c/1", "b/0", "b/1", "bb/1", "b/2", "b.txt", "b-/1", "b/c/1", "b/c.1", "b0"} {
		path := filepath.Join(f.data, name)
		want[path] = f.write(name, make([]byte, 1+i))
		must(f.ImportFolder(t.Context(), filepath.Dir(path)))
	}
	var paths []string
	for _, file := range must(f.allFiles()) {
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
	f := newFixture(t, 2)
	ids := f.importFiles(9)
	capped := f.how
	capped.MaxBytes = 10 * f.item(ids[0]).Size
	if got := must(f.Place(t.Context(), 2, capped)); got.Copies.Count != 10 || got.Deferred != 4 {
		t.Errorf("%d copies, and %d items left for later", got.Copies.Count, got.Deferred)
	}
	if got := must(f.Place(t.Context(), 3, f.how)); got.Copies.Count != 8 || got.Failed.Count != 9 {
		t.Errorf("%d copies, and %d items short of a third", got.Copies.Count, got.Failed.Count)
	}
	f.wantCopies(2, ids...)
}

func TestImportNeverPublishesTheArchivesOwnFolder(t *testing.T) {
	root := t.TempDir()
	a := must(Init(filepath.Join(root, "archive"), "", auditorRecords(4)...))
	defer a.Close()
	if got := must(a.ImportFolder(t.Context(), root)); got.Files != 0 {
		t.Errorf("%+v", got)
	}
}

func TestPlaceListsOnlyConfirmedCopiesAndMovesOnFromADeadProvider(t *testing.T) {
	f := newFixture(t, 4)
	ids := f.importFiles(12)
	f.hosts[0].down.Store(true)
	if got := must(f.Place(t.Context(), 2, f.how)); got.Copies.Count != 24 || got.Failed.Count != 0 || f.held(0) != 0 {
		t.Errorf("%d copies, %d of them on the dead provider; %v", got.Copies.Count, f.held(0), got.Failed)
	}
	f.wantCopies(2, ids...)
	if got := must(f.Place(t.Context(), 4, f.how)); got.Failed.Count != 12 {
		t.Errorf("a fourth copy on three providers: %v", got.Failed)
	}
	f.wantCopies(3, ids...)
}

func TestPlaceNeverSendsAProviderMoreThanItTakes(t *testing.T) {
	f := newFixture(t, 2)
	ids := f.importFiles(200)
	f.how.Parallel = 200
	if got := must(f.Place(t.Context(), 2, f.how)); got.Failed.Count != 0 {
		t.Fatalf("%d items failed, such as %v", got.Failed.Count, got.Failed.First[0])
	}
	f.wantCopies(2, ids...)
}

func TestAProviderThatNeverAnswersCannotHangAnUpload(t *testing.T) {
	f := newFixture(t, 1)
	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.URL = "http://" + silent.Addr().String() }))
	f.importFiles(1)
	f.how.Stall = 50 * time.Millisecond
	if got := must(f.Place(t.Context(), 1, f.how)); got.Failed.Count != 1 || !strings.Contains(got.Failed.First[0].Why, "stalled") {
		t.Errorf("%+v", got)
	}
}

// A daemon on a bucket sends an item on to S3 before it answers.
func TestAProviderHasTimeToStoreALargeItemOnceItHasAllOfIt(t *testing.T) {
	f := newFixture(t, 1)
	f.how.Stall = 2 * time.Second
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		time.Sleep(f.how.Stall * 3 / 2)
		w.WriteHeader(http.StatusNoContent)
	}))
	defer slow.Close()
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.URL = slow.URL }))
	f.write("large", make([]byte, 16<<20))
	must(f.ImportFolder(t.Context(), f.data))
	if got := must(f.Place(t.Context(), 1, f.how)); got.Copies.Count != 1 {
		t.Errorf("%+v", got)
	}
}

func TestPlaceRespectsCapacityAndSpreadsOverPayees(t *testing.T) {
	f := newFixture(t, 4)
	for _, name := range []string{"p0", "p1"} {
		check(t, f.EditProvider(name, func(p *catalog.Provider) { p.Payee = "one owner" }))
	}
	check(t, f.EditProvider("p2", func(p *catalog.Provider) { p.Capacity = 100_000 }))
	ids := f.importFiles(10)
	must(f.Place(t.Context(), 2, f.how))
	f.wantCopies(2, ids...)
	for _, id := range ids {
		if holders := holderIDs(f.item(id)); slices.Equal(holders, []mesh.ProviderID{0, 1}) {
			t.Errorf("one owner has both copies of %s", id)
		}
	}
	if f.held(2) != 2 {
		t.Errorf("p2 has room for 2 items, and holds %d", f.held(2))
	}
}

func TestAFileThatChangedAfterImportIsNotPlaced(t *testing.T) {
	f := newFixture(t, 2)
	ids := f.importFiles(8)
	for i := range 5 {
		f.write(fmt.Sprint(i), bytes.Repeat([]byte("x"), 40_000))
	}
	got := must(f.Place(t.Context(), 2, f.how))
	if got.Failed.Count != 5 || !strings.Contains(got.Failed.First[0].Why, "changed since") {
		t.Errorf("%v", got.Failed)
	}
	f.wantCopies(0, ids[:5]...)
	f.wantCopies(2, ids[5:]...)
}

func TestAnInterruptedPlaceKeepsWhatItDidAndResumes(t *testing.T) {
	f := newFixture(t, 2)
	ids := f.importFiles(6)
	ctx, cancel := context.WithCancel(t.Context())
	f.Progress, f.how.Parallel = func(_, _ uint64) { cancel() }, 1
	if _, err := f.Place(ctx, 2, f.how); !errors.Is(err, context.Canceled) || f.Version.Totals().Placements != 2 {
		t.Fatalf("%v, with %+v", err, f.Version.Totals())
	}
	if got := must(f.Place(t.Context(), 2, f.how)); got.Copies.Count != 10 {
		t.Errorf("resumed with %d copies, want 10", got.Copies.Count)
	}
	f.wantCopies(2, ids...)
}

func TestMoveReleasesACopyOnlyOnceItsReplacementIsStored(t *testing.T) {
	f := newFixture(t, 2)
	ids := f.importFiles(4)
	must(f.Place(t.Context(), 1, f.how))
	check(t, os.RemoveAll(f.data))
	wantError(t, f.Release("p0", nil, nil, false), "only finished copy")

	f.hosts[1].down.Store(true)
	if got := must(f.Move(t.Context(), "p0", nil, f.how)); got.Released != 0 || f.held(0) != 2 {
		t.Errorf("with nowhere to go: %+v", got)
	}
	f.hosts[1].down.Store(false)
	must(f.Move(t.Context(), "p0", nil, f.how))
	check(t, f.EditProvider("p0", func(p *catalog.Provider) { p.Retired = true }))
	f.wantCopies(1, ids...)
}

func TestAssignedCopiesAreNotDueUntilDoneOrOutOfTime(t *testing.T) {
	f := newFixture(t, 1)
	ids := f.importFiles(2)
	must(f.Found(Founding{Name: "m"}))
	due := must(f.Assign("p0", ids))
	dueBy := func(epoch mesh.Epoch) uint64 { return must(f.Version.Holdings(0, epoch)).Placements }
	if due != 1+2+24 || dueBy(due-1) != 0 || dueBy(due) != 2 {
		t.Errorf("due in epoch %d: %d before, %d then", due, dueBy(due-1), dueBy(due))
	}
	if _, err := f.Assign("p0", ids); !errors.Is(err, ErrNoChange) {
		t.Errorf("assigning again: %v", err)
	}
	check(t, f.MarkDone("p0", ids[:1]))
	if dueBy(1) != 1 {
		t.Errorf("%d due after one is done", dueBy(1))
	}
}

func TestAnInventoryIsImportedWholeOrNotAtAll(t *testing.T) {
	f := newFixture(t, 2)
	a, b := mesh.ItemID{1}, mesh.ItemID{0xff}
	read := func(how Inventory, rows string) (*Listed, error) {
		rows = strings.NewReplacer("A", a.String(), "B", b.String()).Replace(rows)
		return f.ImportInventory(t.Context(), strings.NewReader("hash,size,provider\n"+rows), how)
	}
	must(read(Inventory{Provider: "p0"}, "B,7,\n"))
	before := f.Version.Ref()
	for rows, reason := range map[string]string{
		"A,5,p0\nA,5,p9\n":         `line 3: the catalog has no provider named "p9"`,
		"A,5,p0\nA,5,\n":           "line 3: it names no provider",
		"A,5,p0\nB,7,p0\nA,6,p1\n": "has 6 bytes here, but 5 on line 2",
		"A,5,p0\nB,8,p1\n":         "line 3: item " + b.String() + " has 8 bytes here, but 7 in the catalog",
		"B,7,p0\n":                 ErrNoChange.Error(),
	} {
		_, err := read(Inventory{}, rows)
		wantError(t, err, reason)
	}
	_, err := read(Inventory{Provider: "p0"}, "A,5,p1\n")
	wantError(t, err, "the inventory is from")
	const good = "B,7,p1\nA,5,p1\nA,5,p1\nA,5,p0\n"
	dry := must(read(Inventory{DryRun: true}, good))
	if f.Store.Head() != before {
		t.Fatal("a refused inventory or a dry run signed a change")
	}
	if got := must(read(Inventory{}, good)); *got != *dry || *got != (Listed{Rows: 4, NewItems: 1, NewPlacements: 3, NewBytes: 17}) {
		t.Errorf("%+v, and in a dry run %+v", got, dry)
	}
	var out strings.Builder
	check(t, f.ExportInventory(&out, false))
	if want := fmt.Sprintf("hash,size,provider\n%[1]s,5,p0\n%[1]s,5,p1\n%[2]s,7,p0\n%[2]s,7,p1\n", a, b); strings.ReplaceAll(out.String(), `"`, "") != want {
		t.Errorf("exported %s", &out)
	}
}

func TestAnInventoryMaySpellAnAccentEitherWay(t *testing.T) {
	f := newFixture(t, 0)
	check(t, f.Add(Record{Role: RoleProvider, Name: "Zo\u00eb", URL: "http://p.invalid", Kind: catalog.Stock}))
	must(f.ImportInventory(t.Context(), strings.NewReader(mesh.ItemID{1}.String()+",5,Zoe\u0308"), Inventory{}))
	if f.held(0) != 1 {
		t.Error("the copy is not listed")
	}
}

func (a *Archive) allFiles() (files []File, err error) {
	err = a.Files(func(f File) error { files = append(files, f); return nil })
	return files, err
}

func TestAnInterruptedImportKeepsTheOldManifestAndWhatItHashed(t *testing.T) {
	f := newFixture(t, 1)
	name := func(i int) string { return fmt.Sprintf("%03d", i) }
	for i := 0; i < 200; i += 2 {
		f.write(name(i), []byte(name(i)))
	}
	must(f.ImportFolder(t.Context(), f.data))
	old := must(f.allFiles())
	for i := 1; i < 200; i += 2 {
		f.write(name(i), []byte(name(i)))
	}
	ctx, interrupt := context.WithCancel(t.Context())
	f.Progress = func(files, _ uint64) {
		if files == 100 {
			interrupt()
		}
	}
	if _, err := f.ImportFolder(ctx, f.data); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	kept := must(f.allFiles())
	if lost := slices.DeleteFunc(old, func(file File) bool { return slices.Contains(kept, file) }); len(lost) > 0 || len(kept) <= 100 {
		t.Errorf("the manifest has %d files, and lost %v", len(kept), lost)
	}
	if got := must(f.ImportFolder(t.Context(), f.data)); got.Files != 200 || got.NewItems != 100 || len(must(f.allFiles())) != 200 {
		t.Errorf("the next import gave %+v", got)
	}
}

func TestPlaceFindsTheOneIntactFileAmongManyDuplicates(t *testing.T) {
	f := newFixture(t, 1)
	var id mesh.ItemID
	for i := range 3 * maxPaths {
		id = f.write(fmt.Sprintf("%02d", i), []byte("same"))
	}
	must(f.ImportFolder(t.Context(), f.data))
	for i := range 3*maxPaths - 1 {
		f.write(fmt.Sprintf("%02d", i), []byte("edited"))
	}
	must(f.Place(t.Context(), 1, f.how))
	f.wantCopies(1, id)
}

func FuzzManifest(f *testing.F) {
	f.Add(`{"manifest_version":1}` + "\n" + `{"path":"/a","size":1,"path_bytes":"/w=="}`)
	f.Add(`{"manifest_version":1}` + "\r\n\r\n" + `{"path":"/,\"id\":\"` + strings.Repeat("1", 64) + `"}`)
	f.Fuzz(func(t *testing.T, text string) {
		a := &Archive{dir: t.TempDir()}
		check(t, os.WriteFile(a.Path(ManifestFile), []byte(text), 0o600))
		files, err := a.allFiles()
		if (a.replaceManifest(0, a.Entries) == nil) != (err == nil) || err == nil && !slices.Equal(must(a.allFiles()), files) {
			t.Errorf("rewriting changed the manifest; reading it gave %v", err)
		}
		for i := 0; i < len(files) && err == nil; i++ {
			found := false
			check(t, a.filesOf(func(id mesh.ItemID) bool { return id == files[i].ID }, func(f File) error { found = found || f == files[i]; return nil }))
			if !found {
				t.Errorf("%+v is not found by its ID", files[i])
			}
		}
	})
}

func TestALongPlaceSignsAsItGoesSoACrashWastesLittle(t *testing.T) {
	f := newFixture(t, 1)
	ids := f.importFiles(6)
	var minutes atomic.Int64
	start, before := time.Now(), f.Version.Ref().Seq
	f.Now = func() time.Time { return start.Add(time.Duration(minutes.Load()) * time.Minute) }
	f.how.Parallel, f.how.Made = 1, func(Copy) { minutes.Add(6) }
	must(f.Place(t.Context(), 1, f.how))
	if changes := f.Version.Ref().Seq - before; changes != 3 {
		t.Errorf("six uploads of six minutes were signed in %d changes", changes)
	}
	f.wantCopies(1, ids...)
}

func TestAProviderThatIsGivenUpOnIsReportedOnceWithItsError(t *testing.T) {
	f := newFixture(t, 3)
	f.importFiles(40)
	f.hosts[1].down.Store(true)
	got := must(f.Place(t.Context(), 2, f.how))
	if out := got.StruckOut; got.Failed.Count != 0 || out.Count != 1 || out.First[0].What != "p1" || !strings.Contains(out.First[0].Why, "status 500") {
		t.Errorf("struck out: %+v; failed: %+v", out, got.Failed)
	}
}

func TestALongPlaceLocksNobodyOutAndUndoesNothing(t *testing.T) {
	f := newFixture(t, 3)
	ids := f.importFiles(4)
	check(t, f.Close())
	other := must(Open(f.dir, ""))
	var dropped mesh.ItemID
	f.how.Parallel, f.how.Made = 1, func(c Copy) {
		if dropped == (mesh.ItemID{}) {
			dropped = c.Item
			must(other.Drop(dropped.String()))
			check(t, other.EditProvider("p0", func(p *catalog.Provider) { p.Payee = "new" }))
			how := Copying{Fetcher: f.how.Fetcher, Targets: func(p mesh.ProviderID) bool { return p == 2 }}
			must(other.Place(t.Context(), 1, how))
		}
	}
	f.how.Targets = func(p mesh.ProviderID) bool { return p != 2 }
	must(f.Place(t.Context(), 1, f.how))
	f.wantCopies(2, slices.DeleteFunc(ids, func(id mesh.ItemID) bool { return id == dropped })...)
	if f.Version.Totals().Items != 3 || f.Version.Providers()[0].Payee != "new" {
		t.Errorf("the other command's changes were undone: %+v", f.Version.Totals())
	}
}

func TestTwoMovesToOneProviderDoNotMakeTwoCopiesOne(t *testing.T) {
	f := newFixture(t, 3)
	ids := f.importFiles(1)
	must(f.Place(t.Context(), 2, f.how))
	plain := f.how
	f.how.Made = func(Copy) { must(must(Open(f.dir, "")).Move(t.Context(), "p1", nil, plain)) }
	must(f.Move(t.Context(), "p0", nil, f.how))
	f.wantCopies(2, ids...)
}
