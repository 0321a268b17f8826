package names_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestPlaceListsTheFilesOfAnImportThatNeverSigned(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	id, unblock := f.Write("a", []byte("a")), f.Obstruct(f.Store.Head().Seq+1)
	if _, err := files.ImportFolder(t.Context(), f.Archive, f.Data); err == nil {
		t.Fatal("the import signed")
	}
	unblock()
	dry, before := f.How, f.Store.Head()
	dry.DryRun = true
	if got := must(place.PlaceWithNames(t.Context(), f.Archive, 2, dry)); got.Relisted != 1 || f.Store.Head() != before {
		t.Errorf("a dry run: %+v", got)
	}
	if got := must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How)); got.Relisted != 1 || got.Failed.Count != 0 {
		t.Errorf("%+v", got)
	}
	f.WantCopies(2, id)
}

func TestPlaceDoesNotUndoADropByTheFirstRelease(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	dropped, unlisted := f.ImportFiles(1)[0], f.Write("b", []byte("b"))
	check(t, f.Commit(catalog.Draft{Drop: []mesh.ItemID{dropped}}))
	const text = `{"manifest_version":1}` + "\n" + `{"path":%q,"id":"%s","size":40000}` + "\n" + `{"path":%q,"id":"%s","size":1}` + "\n"
	f.UseManifest(fmt.Appendf(nil, text, f.DataPath("0"), dropped, f.DataPath("b"), unlisted))
	must(place.PlaceWithNames(t.Context(), f.Archive, 1, f.How))
	f.WantCopies(1, unlisted)
	_, err := f.Listed(dropped)
	wantError(t, err, "not in the catalog")
}

func TestPlaceUndoesNoDropThatTheManifestLacksButListsALaterImport(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	id := f.ImportFiles(1)[0]
	check(t, f.Commit(catalog.Draft{Drop: []mesh.ItemID{id}}))
	f.UseManifest(fmt.Appendf(nil, `{"manifest_version":3}`+"\n"+`{"path":%q,"id":"%s","size":40000,"revision":1000000}`, f.DataPath("0"), id))
	var warning string
	f.Warn = func(text string) { warning += text }
	must(place.PlaceWithNames(t.Context(), f.Archive, 1, f.How))
	wantError(t, errors.New(warning), "import it again to keep it")
	_, err := f.Listed(id)
	wantError(t, err, "not in the catalog")
	f.WantNames("0*")

	unblock := f.Obstruct(f.Store.Head().Seq + 1)
	if _, err := files.ImportFolder(t.Context(), f.Archive, f.Data); err == nil {
		t.Fatal("the import signed")
	}
	unblock()
	must(place.PlaceWithNames(t.Context(), f.Archive, 1, f.How))
	f.WantCopies(1, id)
}

func TestHashingCorrectsASizeAndNoCrashCostsTheHolders(t *testing.T) {
	t.Parallel()
	for failing := range uint64(6) { // the drop, the listing or the snapshot, the schedule after each of those two, or none
		t.Run(fmt.Sprint(failing), func(t *testing.T) {
			f := archivetest.NewFixture(t, 1)
			check(t, f.Add(archive.Record{Role: archive.RoleProvider, Name: "stock", URL: "http://127.0.0.1:1", Kind: catalog.Stock}))
			must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
			id := f.Write("a", []byte("seven b"))
			must(f.ImportInventory(t.Context(), strings.NewReader(id.String()+",8,stock\n"), archive.Inventory{Copying: true}))
			check(t, f.SetParams(map[string]uint64{"rerun_percent": 37}, 900))
			unblock := f.Obstruct(f.Store.Head().Seq + 1 + failing)
			if _, err := files.ImportFolder(t.Context(), f.Archive, f.Data); (err == nil) != (failing == 5) {
				t.Fatal(err)
			}
			unblock()
			if s := must(must(archive.Open(f.Dir, "")).Outlook()).Scheduled; s == nil || s.From != 900 {
				t.Errorf("before the next command, the schedule is %+v", s)
			}
			must(place.PlaceWithNames(t.Context(), f.Archive, 1, f.How))
			if it := f.Item(id); it.Size != 7 || len(it.Holders) != 1 || it.Holders[0].Provider != 1 || f.Version.NotBefore() != 900 {
				t.Errorf("%+v, and the last change is due in epoch %d", it, f.Version.NotBefore())
			}
		})
	}
}

func TestADropThatCorrectsASizeIsNeverSentAlone(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	id := f.Write("a", []byte("seven b"))
	must(f.ImportInventory(t.Context(), strings.NewReader(id.String()+",8,p0\n"), archive.Inventory{}))
	unblock := f.Obstruct(f.Store.Head().Seq + 2)
	if _, err := files.ImportFolder(t.Context(), f.Archive, f.Data); err == nil {
		t.Fatal("the import signed both changes")
	}
	unblock()
	_, err := deliver.Submit(t.Context(), must(archive.Open(f.Dir, f.DataPath("no key"))))
	wantError(t, err, "still owes")
	if d := must(deliver.Submit(t.Context(), f.Archive)); !d.Enough || d.Change != f.Version.Ref().Seq || len(f.Item(id).Holders) != 1 {
		t.Errorf("%+v", d)
	}
}

// A failed sync leaves the change on disk, as the second folder's does here.
func TestACommitThatFailsButLandsCallsOffNoSchedule(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
	check(t, f.SetParams(map[string]uint64{"rerun_percent": 37}, 900))
	undo, twin := must(f.Outlook()).Charter, archivetest.BackUp(t, f.Archive)
	check(t, errors.Join(twin.Begin(), twin.Commit(catalog.Draft{Charter: undo})))
	landed := must(twin.Store.Header(f.Store.Head().Seq + 1)).Ref()
	failure := errors.New("input/output error")
	if err := f.Commit(catalog.Draft{Charter: undo, Err: func() error { return failure }}); !errors.Is(err, failure) {
		t.Fatal(err)
	}
	check(t, must(catalog.Open(f.Path(archive.CatalogDir))).Fetch(t.Context(), catalog.Goal{Ref: landed}, catalog.Changes(twin.Path(archive.CatalogDir))))
	check(t, f.Ready())
	if s := must(must(archive.Open(f.Dir, "")).Outlook()).Scheduled; s == nil || s.From != 900 {
		t.Errorf("the schedule is %+v", s)
	}
}
