package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// flip damages the end of one of the catalog's files.
func (f *fixture) flip(kind string, seq uint64) {
	path := filepath.Join(f.Path(CatalogDir), kind, fmt.Sprint(seq))
	data := must(os.ReadFile(path))
	data[len(data)-20] ^= 1
	check(f.t, os.WriteFile(path, data, 0))
}

func (f *fixture) recoverInPlace(g *mesh.Genesis, servers ...string) (*Archive, error) {
	check(f.t, f.Close())
	a, err := Adopt(f.t.Context(), f.dir, "", g)
	if err == nil {
		_, err = a.Recover(f.t.Context(), Recovery{Servers: servers, Fetcher: f.how.Fetcher})
	}
	return a, err
}

func TestRecoverMendsTheCatalogAndKeepsAChangeThatWasNotSent(t *testing.T) {
	for name, damage := range map[string]func(f *fixture, sent uint64){
		"an old change rots":     func(f *fixture, _ uint64) { f.flip("changes", 1) },
		"the newest tree rots":   func(f *fixture, sent uint64) { f.flip("trees", sent+1) },
		"a backup misses a file": func(f *fixture, sent uint64) { check(t, os.Remove(must(f.Store.ChangeFile(sent)))) },
		"both":                   func(f *fixture, sent uint64) { f.flip("changes", sent); f.flip("trees", sent+1) },
	} {
		f := newFounded(t)
		f.importFiles(3)
		f.place()
		sent := must(f.Submit(t.Context())).Change
		check(t, f.SetParams(map[string]uint64{"rerun_percent": 33}, 0))
		want := f.Store.Head()
		damage(f, sent)
		a, err := f.recoverInPlace(f.Genesis)
		if err != nil || a.Store.Head() != want {
			t.Fatalf("%s: %v", name, err)
		}
		for seq := range want.Seq {
			check(t, a.Store.CheckChange(t.Context(), seq+1))
		}
		check(t, a.Version.Items(func(catalog.Item) error { return nil }))
	}
}

func TestRecoverSaysSoIfAChangeThatWasNotSentIsGone(t *testing.T) {
	f := newFounded(t)
	f.importFiles(3)
	must(f.Submit(t.Context()))
	check(t, f.SetParams(map[string]uint64{"rerun_percent": 33}, 0))
	check(t, os.Remove(must(f.Store.ChangeFile(f.Store.Head().Seq))))
	check(t, f.Close())
	if got := must(must(Adopt(f.t.Context(), f.dir, "", f.Genesis)).Recover(t.Context(), Recovery{Fetcher: f.how.Fetcher})); !got.Unsalvaged {
		t.Errorf("recover reports %+v", got)
	}
}

func TestNoMeshIsFoundedOnADamagedChange(t *testing.T) {
	f := newFounded(t)
	f.importFiles(3)
	f.flip("changes", 2)
	_, err := f.Found(Founding{Name: "m", Anew: true})
	wantError(t, err, "change 2 in")
}

func TestScheduledParametersOutlastAFoundingAnew(t *testing.T) {
	f := newFounded(t)
	check(t, f.SetParams(map[string]uint64{"rerun_percent": 33}, 100))
	g := must(f.Found(Founding{Name: "m", Anew: true, Params: map[string]uint64{"cheat_epochs": 77}}))
	later := must(f.Outlook()).Scheduled
	if g.Charter.Params.RerunPercent == 33 || later == nil || later.From != 100 || later.Params.RerunPercent != 33 || later.Params.CheatEpochs != 77 {
		t.Errorf("founded with %+v, and then %+v", g.Charter.Params, later)
	}
}

func TestABackupFromBeforeAFoundingAnewIsRecoveredOnlyIntoTheNewMesh(t *testing.T) {
	f := newFounded(t)
	old := f.Genesis
	anew := must(f.Found(Founding{Name: "m", Anew: true}))
	geneses.Store(t, anew)
	must(f.Submit(t.Context()))
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(anew.Encode()) }))
	defer mirror.Close()
	check(t, os.WriteFile(f.Path(GenesisFile), old.Encode(), 0))
	_, err := f.recoverInPlace(old, mirror.URL)
	wantError(t, err, "founded anew since")
	must(f.recoverInPlace(anew))
	if got := must(Open(f.dir, "")).Genesis; got.ID() != anew.ID() {
		t.Errorf("the folder's mesh begins at epoch %d", got.Schedule.First)
	}
	_, err = f.recoverInPlace(old)
	wantError(t, err, "another mesh")
}

func TestRecoverLeavesAnotherArchiveOfTheSameNameAlone(t *testing.T) {
	f, other := newFounded(t), newFounded(t)
	namesake := must(other.Found(Founding{Name: f.Genesis.Name, Anew: true}))
	_, err := f.recoverInPlace(namesake)
	wantError(t, err, "another mesh")
	if must(Open(f.dir, "")).Genesis.ID() != f.Genesis.ID() {
		t.Error("the folder's genesis was replaced")
	}
}

func TestImportSaysWhichNamesAFileHasDisplaced(t *testing.T) {
	f := newFixture(t, 0)
	f.write("2019/a", []byte("a"))
	f.reimport()
	check(t, os.RemoveAll(f.path("2019")))
	f.write("2019", []byte("moved to the archive"))
	for _, want := range [][]string{{f.path("2019") + "/", f.path("2019/a")}, nil} {
		if got := must(f.ImportFolder(t.Context(), f.data)).Displaced.First; !slices.Equal(got, want) {
			t.Errorf("displaced are %q, want %q", got, want)
		}
	}
}

func TestImportTakesAwayTheNamesThatTheFirstReleaseDropped(t *testing.T) {
	f := newFixture(t, 0)
	kept, dropped := f.write("kept", []byte("one")), f.write("dropped", []byte("two"))
	f.reimport()
	check(t, f.commit(catalog.Draft{Drop: []mesh.ItemID{dropped}}))
	manifest := `{"manifest_version":1}`
	for _, file := range []File{{Path: "dropped", ID: dropped}, {Path: "kept", ID: kept}, {Path: "never listed", ID: mesh.ItemID{1}}} {
		manifest += fmt.Sprintf("\n"+`{"path":%q,"id":"%s","size":3,"modified":5}`, f.path(file.Path), file.ID)
	}
	check(t, os.WriteFile(f.Path(ManifestFile), []byte(manifest), 0))
	check(t, os.RemoveAll(f.path("dropped")))
	f.reimport()
	var names []string
	check(t, f.Files(func(file File) error { names = append(names, filepath.Base(file.Path)); return nil }))
	if !slices.Equal(names, []string{"kept", "never listed"}) {
		t.Errorf("the names are %q", names)
	}
}

func TestARestoreBeginsThoughItsCatalogWasPrunedSinceTheFolderWasOpened(t *testing.T) {
	f := newFixture(t, 2)
	for i := range 3 {
		f.importFiles(30 * (i + 1))
		f.place()
	}
	a, b := must(Open(f.dir, "")), must(Open(f.dir, ""))
	f.importFiles(300)
	f.place()
	check(t, b.CatchUp(t.Context(), f.how.Fetcher))
	if got := must(a.Restore(t.Context(), f.data, t.TempDir(), Restoring{Fetcher: f.how.Fetcher})); got.Files != 300 {
		t.Errorf("%+v", got)
	}
}
