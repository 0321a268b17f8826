package archivetest

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Keep copies some of the folder's files, and returns what puts them back as new files.
func (f *Fixture) Keep(names ...string) (putBack func()) {
	kept := map[string][]byte{}
	for _, name := range names {
		kept[name] = must(os.ReadFile(f.Path(name)))
	}
	return func() {
		for name, data := range kept {
			check(f.T, errors.Join(os.Remove(f.Path(name)), os.WriteFile(f.Path(name), data, 0o600)))
		}
	}
}

// Version2 returns a manifest.jsonl of format version 2, with paths under the data folder.
func (f *Fixture) Version2(lines ...string) []byte {
	return []byte(strings.ReplaceAll(`{"manifest_version":2}`+"\n"+strings.Join(lines, "\n")+"\n", `"path":"`, `"path":"`+f.Data))
}

func FileLine(path string, id byte, rest string) string {
	return fmt.Sprintf(`{"path":%q,"id":"%s","size":1,"modified":5,%s}`, path, mesh.ItemID{id}, rest)
}

func (f *Fixture) RecoverInPlace(g *mesh.Genesis, servers ...string) (*archive.Archive, error) {
	check(f.T, f.Close())
	a, err := recovery.Adopt(f.T.Context(), f.Dir, "", g)
	if err == nil {
		_, err = recovery.Recover(f.T.Context(), a, recovery.Recovery{Servers: servers, Fetcher: f.How.Fetcher})
	}
	return a, err
}

// Geneses has, for each test, the genesis that its auditors were started with.
var Geneses sync.Map

// FoundMesh founds a mesh, and gives the test's auditors its genesis.
func FoundMesh(t *testing.T, a *archive.Archive) {
	Geneses.Store(t, must(founding.Found(a, founding.Founding{Name: "m"})))
	t.Cleanup(func() { Geneses.Delete(t) })
}

// ServeChanges is the part of an auditor that takes and serves changes.
func ServeChanges(t *testing.T) (*catalog.Store, *httptest.Server) {
	store, mux := must(catalog.Open(t.TempDir())), http.NewServeMux()
	mux.HandleFunc("GET /v1/changes/{seq}", func(w http.ResponseWriter, r *http.Request) {
		path, _ := store.ChangeFile(must(strconv.ParseUint(r.PathValue("seq"), 10, 64)))
		http.ServeFile(w, r, path)
	})
	mux.HandleFunc("GET /"+layout.KeptChanges+"/{seq}", func(w http.ResponseWriter, r *http.Request) {
		if h, err := store.Header(must(strconv.ParseUint(r.PathValue("seq"), 10, 64))); err == nil {
			fmt.Fprintln(w, h.Ref().Root)
		}
	})
	mux.HandleFunc("GET /"+layout.Genesis, func(w http.ResponseWriter, _ *http.Request) {
		if g, ok := Geneses.Load(t); ok {
			_, _ = w.Write(g.(*mesh.Genesis).Encode())
		}
	})
	mux.HandleFunc("POST /v1/changes", func(w http.ResponseWriter, r *http.Request) {
		if _, err := store.Import(r.Body); err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return store, server
}

func (f *Fixture) DataPath(name string) string { return filepath.Join(f.Data, name) }

// Names lists the files under the data folder, with a star after earlier versions.
func (f *Fixture) Names() string {
	var paths []string
	check(f.T, names.Entries(f.Archive, func(file names.File) error {
		if name := strings.TrimPrefix(file.Path, f.Data+"/"); file.IsRegular() && file.Earlier {
			paths = append(paths, name+"*")
		} else if file.IsRegular() {
			paths = append(paths, name)
		}
		return nil
	}))
	return strings.Join(paths, " ")
}

func (f *Fixture) WantNames(want string) {
	f.T.Helper()
	if got := f.Names(); got != want {
		f.T.Errorf("the names are %q, want %q", got, want)
	}
}

func (f *Fixture) Reimport() *files.Imported {
	return must(files.ImportFolder(f.T.Context(), f.Archive, f.Data))
}

// NewFounded is a fixture whose auditors take changes.
func NewFounded(t *testing.T) *Fixture {
	f := NewFixture(t, 2)
	_, records := NewKeepers(t, 4)
	check(t, f.Update(records...))
	FoundMesh(t, f.Archive)
	return f
}

// RecoverWith makes a new folder from a key and the genesis alone.
func (f *Fixture) RecoverWith(secret *keys.Secret) (*archive.Archive, error) {
	must(deliver.Submit(f.T.Context(), f.Archive))
	dir := f.T.TempDir()
	check(f.T, secret.Save(filepath.Join(dir, archive.KeyFile)))
	a := must(recovery.Adopt(f.T.Context(), dir, "", f.Genesis))
	_, err := recovery.Recover(f.T.Context(), a, recovery.Recovery{Fetcher: f.How.Fetcher})
	return a, err
}

func Entries(a *archive.Archive) (all []names.File) {
	must(0, names.Entries(a, func(f names.File) error { all = append(all, f); return nil }))
	return all
}

// Obstruct keeps a change from being stored, until the returned function is called.
func (f *Fixture) Obstruct(seq uint64) (unblock func()) {
	obstacle := filepath.Join(f.Path(archive.CatalogDir), "trees", fmt.Sprint(seq))
	check(f.T, os.Mkdir(obstacle, 0o755))
	return func() {
		signed := filepath.Join(f.Path(archive.CatalogDir), "changes", fmt.Sprint(seq)) // the next command would commit it
		check(f.T, errors.Join(f.Close(), os.Remove(obstacle), os.RemoveAll(signed)))
	}
}

// NewHealth has a provider for each count of epochs that it has failed in a row.
func NewHealth(failedEpochs ...uint32) *health.Health {
	h := &health.Health{Epoch: 10, Lost: map[health.Placed]bool{}}
	for _, epochs := range failedEpochs {
		row := verdict.ProviderRow{Standing: verdict.Passing, FailedEpochs: epochs}
		if epochs > 0 {
			row.Standing = verdict.FailedRate
		}
		h.Providers = append(h.Providers, row)
	}
	return h
}

func (f *Fixture) SetDown(down bool, providers ...mesh.ProviderID) {
	for _, p := range providers {
		f.Hosts[p].Down.Store(down)
	}
}

// Online makes an archive ask the auditors before it signs, as the commands do.
func Online(t *testing.T, a *archive.Archive) *archive.Archive {
	a.Guard = func(roster mesh.Roster) error { return deliver.Vet(t.Context(), a, roster) }
	check(t, a.Close())
	t.Cleanup(func() { a.Close() })
	return a
}

func BackUp(t *testing.T, a *archive.Archive) *archive.Archive {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(a.Dir)))
	return Online(t, must(archive.Open(dir, "")))
}

func Touch(a *archive.Archive, n uint64) error {
	return errors.Join(a.SetParams(map[string]uint64{"cheat_epochs": n}, 0), a.Close())
}
