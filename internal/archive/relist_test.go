package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// obstruct keeps a change from being stored, until the returned function is called.
func (f *fixture) obstruct(seq uint64) (unblock func()) {
	obstacle := filepath.Join(f.Path(CatalogDir), "trees", fmt.Sprint(seq))
	check(f.t, os.Mkdir(obstacle, 0o755))
	return func() { check(f.t, errors.Join(f.Close(), os.Remove(obstacle))) }
}

func TestPlaceListsTheFilesOfAnImportThatNeverSigned(t *testing.T) {
	f := newFixture(t, 2)
	id, unblock := f.write("a", []byte("a")), f.obstruct(f.Store.Head().Seq+1)
	if _, err := f.ImportFolder(t.Context(), f.data); err == nil {
		t.Fatal("the import signed")
	}
	unblock()
	dry, before := f.how, f.Store.Head()
	dry.DryRun = true
	if got := must(f.PlaceWithNames(t.Context(), 2, dry)); got.Relisted != 1 || f.Store.Head() != before {
		t.Errorf("a dry run: %+v", got)
	}
	if got := must(f.PlaceWithNames(t.Context(), 2, f.how)); got.Relisted != 1 || got.Failed.Count != 0 {
		t.Errorf("%+v", got)
	}
	f.wantCopies(2, id)
}

func TestPlaceDoesNotUndoADropByTheFirstRelease(t *testing.T) {
	f := newFixture(t, 1)
	dropped, unlisted := f.importFiles(1)[0], f.write("b", []byte("b"))
	check(t, f.commit(catalog.Draft{Drop: []mesh.ItemID{dropped}}))
	const text = `{"manifest_version":1}` + "\n" + `{"path":%q,"id":"%s","size":40000}` + "\n" + `{"path":%q,"id":"%s","size":1}` + "\n"
	check(t, os.WriteFile(f.Path(ManifestFile), fmt.Appendf(nil, text, f.path("0"), dropped, f.path("b"), unlisted), 0o600))
	must(f.PlaceWithNames(t.Context(), 1, f.how))
	f.wantCopies(1, unlisted)
	_, err := f.listed(dropped)
	wantError(t, err, "not in the catalog")
}

func TestPlaceUndoesNoDropThatTheManifestLacksButListsALaterImport(t *testing.T) {
	f := newFixture(t, 1)
	id := f.importFiles(1)[0]
	stale := f.keep(ManifestFile)
	must(f.Drop(f.path("0")))
	stale()
	_, err := f.PlaceWithNames(t.Context(), 1, f.how)
	wantError(t, err, "import it again to keep it, or drop it")
	_, err = f.listed(id)
	wantError(t, err, "not in the catalog")
	f.wantNames("0")
	must(f.Drop(f.path("0")))
	must(f.PlaceWithNames(t.Context(), 1, f.how))

	unblock := f.obstruct(f.Store.Head().Seq + 1)
	if _, err := f.ImportFolder(t.Context(), f.data); err == nil {
		t.Fatal("the import signed")
	}
	unblock()
	must(f.PlaceWithNames(t.Context(), 1, f.how))
	f.wantCopies(1, id)
}

func TestHashingCorrectsASizeAndNoCrashCostsTheHolders(t *testing.T) {
	for failing := range uint64(5) { // the drop, the schedule, the listing, the schedule, or none
		t.Run(fmt.Sprint(failing), func(t *testing.T) {
			f := newFixture(t, 1)
			check(t, f.Add(Record{Role: RoleProvider, Name: "stock", URL: "http://p.invalid", Kind: catalog.Stock}))
			must(f.Found(Founding{Name: "m"}))
			id := f.write("a", []byte("seven b"))
			must(f.ImportInventory(t.Context(), strings.NewReader(id.String()+",8,stock\n"), Inventory{Copying: true}))
			check(t, f.SetParams(map[string]uint64{"rerun_percent": 37}, 900))
			unblock := f.obstruct(f.Store.Head().Seq + 1 + failing)
			if _, err := f.ImportFolder(t.Context(), f.data); (err == nil) != (failing == 4) {
				t.Fatal(err)
			}
			unblock()
			if s := must(must(Open(f.dir, "")).Outlook()).Scheduled; s == nil || s.From != 900 {
				t.Errorf("before the next command, the schedule is %+v", s)
			}
			must(f.PlaceWithNames(t.Context(), 1, f.how))
			if it := f.item(id); it.Size != 7 || len(it.Holders) != 1 || it.Holders[0].Provider != 1 || f.Version.NotBefore() != 900 {
				t.Errorf("%+v, and the last change is due in epoch %d", it, f.Version.NotBefore())
			}
		})
	}
}

func TestADropThatCorrectsASizeIsNeverSentAlone(t *testing.T) {
	f := newFounded(t)
	id := f.write("a", []byte("seven b"))
	must(f.ImportInventory(t.Context(), strings.NewReader(id.String()+",8,p0\n"), Inventory{}))
	unblock := f.obstruct(f.Store.Head().Seq + 2)
	if _, err := f.ImportFolder(t.Context(), f.data); err == nil {
		t.Fatal("the import signed both changes")
	}
	unblock()
	_, err := must(Open(f.dir, f.path("no key"))).Submit(t.Context())
	wantError(t, err, "still owes")
	if d := must(f.Submit(t.Context())); !d.Enough || d.Change != f.Version.Ref().Seq || len(f.item(id).Holders) != 1 {
		t.Errorf("%+v", d)
	}
}

// A failed sync leaves the change on disk, as the second folder's does here.
func TestACommitThatFailsButLandsCallsOffNoSchedule(t *testing.T) {
	f := newFixture(t, 1)
	must(f.Found(Founding{Name: "m"}))
	check(t, f.SetParams(map[string]uint64{"rerun_percent": 37}, 900))
	undo := must(f.Outlook()).Charter
	failure := errors.New("input/output error")
	if err := f.commit(catalog.Draft{Charter: undo, Err: func() error { return failure }}); !errors.Is(err, failure) {
		t.Fatal(err)
	}
	must(must(catalog.Open(f.Path(CatalogDir))).Commit(f.secret, catalog.Draft{Charter: undo}))
	check(t, f.Ready())
	if s := must(must(Open(f.dir, "")).Outlook()).Scheduled; s == nil || s.From != 900 {
		t.Errorf("the schedule is %+v", s)
	}
}
