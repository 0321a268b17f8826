package recovery_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// flip damages the end of one of the catalog's files.
func flip(f *archivetest.Fixture, kind string, seq uint64) {
	path := filepath.Join(f.Path(archive.CatalogDir), kind, fmt.Sprint(seq))
	data := must(os.ReadFile(path))
	data[len(data)-20] ^= 1
	check(f.T, os.WriteFile(path, data, 0))
}

func TestRecoverMendsTheCatalogAndKeepsAChangeThatWasNotSent(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(f *archivetest.Fixture, sent uint64){
		"an old change rots":     func(f *archivetest.Fixture, _ uint64) { flip(f, "changes", 1) },
		"the newest tree rots":   func(f *archivetest.Fixture, sent uint64) { flip(f, "trees", sent+1) },
		"a backup misses a file": func(f *archivetest.Fixture, sent uint64) { check(t, os.Remove(must(f.Store.ChangeFile(sent)))) },
		"both":                   func(f *archivetest.Fixture, sent uint64) { flip(f, "changes", sent); flip(f, "trees", sent+1) },
	} {
		f := archivetest.NewFounded(t)
		f.ImportFiles(3)
		placeTwoCopies(f)
		sent := must(deliver.Submit(t.Context(), f.Archive)).Change
		check(t, f.SetParams(map[string]uint64{"rerun_percent": 33}, 0))
		want := f.Store.Head()
		damage(f, sent)
		a, err := f.RecoverInPlace(f.Genesis)
		if err != nil || a.Store.Head() != want {
			t.Fatalf("%s: %v", name, err)
		}
		for seq := range want.Seq {
			check(t, a.Store.CheckChange(t.Context(), seq+1))
		}
		check(t, a.Version.Items(func(catalog.Item) error { return nil }))
	}
}

func TestRecoverMendsADamagedRecord(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	var d catalog.Draft
	for i := range 200 {
		d.SetRecord(catalog.RecordKey{Kind: 250, ID: catalog.RecordID{byte(i)}}, fmt.Appendf(nil, "record number %03d", i))
	}
	check(t, errors.Join(f.Begin(), f.Commit(d)))
	must(deliver.Submit(t.Context(), f.Archive))
	path := must(f.Store.TreeFile(f.Store.Head().Seq))
	check(t, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte("number 100"), []byte("number 101"), 1), 0))
	key := catalog.RecordKey{Kind: 250, ID: catalog.RecordID{100}}
	if got, err := must(f.RecoverInPlace(f.Genesis)).Version.Record(key); string(got) != "record number 100" {
		t.Errorf("the record is %q: %v", got, err)
	}
}

func TestRecoverSaysSoIfAChangeThatWasNotSentIsGone(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.ImportFiles(3)
	must(deliver.Submit(t.Context(), f.Archive))
	check(t, f.SetParams(map[string]uint64{"rerun_percent": 33}, 0))
	check(t, os.Remove(must(f.Store.ChangeFile(f.Store.Head().Seq))))
	check(t, f.Close())
	if got := must(recovery.Recover(t.Context(), must(recovery.Adopt(f.T.Context(), f.Dir, "", f.Genesis)), recovery.Recovery{Fetcher: f.How.Fetcher})); !got.Unsalvaged {
		t.Errorf("recover reports %+v", got)
	}
}

func TestNoMeshIsFoundedOnADamagedChange(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.ImportFiles(3)
	flip(f, "changes", 2)
	_, err := founding.Found(f.Archive, founding.Founding{Name: "m", Anew: true})
	wantError(t, err, "change 2 in")
}

func TestScheduledParametersOutlastAFoundingAnew(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	check(t, f.SetParams(map[string]uint64{"rerun_percent": 33}, 100))
	g := must(founding.Found(f.Archive, founding.Founding{Name: "m", Anew: true, Params: map[string]uint64{"cheat_epochs": 77}}))
	later := must(f.Outlook()).Scheduled
	if g.Charter.Params.RerunPercent == 33 || later == nil || later.From != 100 || later.Params.RerunPercent != 33 || later.Params.CheatEpochs != 77 {
		t.Errorf("founded with %+v, and then %+v", g.Charter.Params, later)
	}
}

func TestABackupFromBeforeAFoundingAnewIsRecoveredOnlyIntoTheNewMesh(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	old := f.Genesis
	anew := must(founding.Found(f.Archive, founding.Founding{Name: "m", Anew: true}))
	archivetest.Geneses.Store(t, anew)
	must(deliver.Submit(t.Context(), f.Archive))
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(anew.Encode()) }))
	defer mirror.Close()
	check(t, os.WriteFile(f.Path(archive.GenesisFile), old.Encode(), 0))
	_, err := f.RecoverInPlace(old, mirror.URL)
	wantError(t, err, "founded anew since")
	must(f.RecoverInPlace(anew))
	if got := must(archive.Open(f.Dir, "")).Genesis; got.ID() != anew.ID() {
		t.Errorf("the folder's mesh begins at epoch %d", got.Schedule.First)
	}
	_, err = f.RecoverInPlace(old)
	wantError(t, err, "another mesh")
}

func TestRecoverLeavesAnotherArchiveOfTheSameNameAlone(t *testing.T) {
	t.Parallel()
	f, other := archivetest.NewFounded(t), archivetest.NewFounded(t)
	namesake := must(founding.Found(other.Archive, founding.Founding{Name: f.Genesis.Name, Anew: true}))
	_, err := f.RecoverInPlace(namesake)
	wantError(t, err, "another mesh")
	if must(archive.Open(f.Dir, "")).Genesis.ID() != f.Genesis.ID() {
		t.Error("the folder's genesis was replaced")
	}
}

func TestImportSaysWhichNamesAFileHasDisplaced(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.Write("2019/a", []byte("a"))
	f.Reimport()
	check(t, os.RemoveAll(f.DataPath("2019")))
	f.Write("2019", []byte("moved to the archive"))
	for _, want := range [][]string{{f.DataPath("2019") + "/", f.DataPath("2019/a")}, nil} {
		if got := must(files.ImportFolder(t.Context(), f.Archive, f.Data)).Displaced.First; !slices.Equal(got, want) {
			t.Errorf("displaced are %q, want %q", got, want)
		}
	}
}

func TestImportTakesAwayTheNamesThatTheFirstReleaseDropped(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	kept, dropped := f.Write("kept", []byte("one")), f.Write("dropped", []byte("two"))
	f.Reimport()
	check(t, f.Commit(catalog.Draft{Drop: []mesh.ItemID{dropped}}))
	manifest := `{"manifest_version":1}`
	for _, file := range []names.File{{Path: "dropped", ID: dropped}, {Path: "kept", ID: kept}, {Path: "never listed", ID: mesh.ItemID{1}}} {
		manifest += fmt.Sprintf("\n"+`{"path":%q,"id":"%s","size":3,"modified":5}`, f.DataPath(file.Path), file.ID)
	}
	f.UseManifest([]byte(manifest))
	check(t, os.RemoveAll(f.DataPath("dropped")))
	f.Reimport()
	var paths []string
	check(t, names.Files(f.Archive, func(file names.File) error { paths = append(paths, filepath.Base(file.Path)); return nil }))
	if !slices.Equal(paths, []string{"kept", "never listed"}) {
		t.Errorf("the names are %q", paths)
	}
}

func TestARestoreBeginsThoughItsCatalogWasPrunedSinceTheFolderWasOpened(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	for i := range 3 {
		f.ImportFiles(30 * (i + 1))
		placeTwoCopies(f)
	}
	a, b := must(archive.Open(f.Dir, "")), must(archive.Open(f.Dir, ""))
	f.ImportFiles(300)
	placeTwoCopies(f)
	check(t, names.CatchUp(t.Context(), b, f.How.Fetcher))
	if got := must(files.Restore(t.Context(), a, f.Data, t.TempDir(), files.Restoring{Fetcher: f.How.Fetcher})); got.Files != 300 {
		t.Errorf("%+v", got)
	}
}

func TestRecoverMendsAFolderWhicheverFileOfItsCatalogIsEmpty(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.ImportFiles(3)
	placeTwoCopies(f)
	must(deliver.Submit(t.Context(), f.Archive))
	for _, name := range append(must(fs.Glob(os.DirFS(f.Dir), "catalog/trees/*")), archive.GenesisFile) {
		dir := t.TempDir()
		check(t, errors.Join(os.CopyFS(dir, os.DirFS(f.Dir)), os.Truncate(filepath.Join(dir, name), 0)))
		a, err := recovery.Adopt(t.Context(), dir, "", f.Genesis)
		if err == nil {
			_, err = recovery.Recover(t.Context(), a, recovery.Recovery{Fetcher: f.How.Fetcher})
		}
		if err != nil || a.HoldNewest() != nil || a.Store.Head() != f.Store.Head() {
			t.Errorf("with %s empty: %v", name, err)
		}
	}
}

func TestAFolderWithRivalChangesIsRecoveredIntoAMeshFoundedAnew(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	second := archivetest.BackUp(t, f.Archive)
	for n := range uint64(5) {
		check(t, archivetest.Touch(second, n+1))
	}
	check(t, errors.Join(second.Close(), archivetest.Touch(f.Archive, 9)))
	anew := must(founding.Found(f.Archive, founding.Founding{Name: "m", Anew: true}))
	archivetest.Geneses.Store(t, anew)
	must(deliver.Submit(t.Context(), f.Archive))
	a, err := recovery.Adopt(t.Context(), second.Dir, "", anew)
	check(t, err)
	if got := must(recovery.Recover(t.Context(), a, recovery.Recovery{Fetcher: f.How.Fetcher})); got.Catalog != f.Store.Head() || !got.SetAside {
		t.Errorf("%+v", got)
	}
}
