package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

func TestPromise5AnOldMeshStaysRefusedThoughItsAuditorsGoOn(t *testing.T) {
	state := t.TempDir()
	found := func(first client.Epoch) (*publishtest.Mesh, func() (*client.Verdict, error)) {
		founders := meshtest.New(4)
		founders.Genesis.Schedule.First = first
		m := publishtest.New(t, catalogtest.Found(t, founders, catalogtest.Providers(1), nil))
		m.Close(publishtest.Epoch{})
		options := client.Options{StateDir: state, Servers: []string{newHost(t, m.Handler()).URL}, OnlyServers: true}
		return m, func() (*client.Verdict, error) { return must(client.New(m.Genesis, options)).Latest(t.Context()) }
	}
	oldMesh, old := found(5)
	_, anew := found(6)
	must(old())
	must(anew())
	for range 3 {
		oldMesh.Close(publishtest.Epoch{})
	}
	if v, err := old(); !strings.Contains(fmt.Sprint(err), "founded anew at epoch 6") {
		t.Errorf("the old mesh gave %v, %v", v, err)
	}
	if v, err := anew(); err != nil || v.Epoch != 6 {
		t.Errorf("the new mesh then gave %v, %v", v, err)
	}
}

func TestAMirrorDestroysNothingOfTheSiteAroundIt(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	for name, refused := range map[string]bool{
		"staged/draft.html": true, "explorer/index.html": true, "v1/latest": true, "catalog/tmp/notes": true,
		"index.html": false, "blog/index.html": false,
	} {
		site := t.TempDir()
		must(0, durable.WriteFile(filepath.Join(site, name), []byte("mine")))
		_, err := w.open(client.Options{}).Mirror(t.Context(), site, client.MirrorOptions{})
		if got, _ := os.ReadFile(filepath.Join(site, name)); string(got) != "mine" || (err != nil) != refused {
			t.Errorf("%s holds %.20q: %v", name, got, err)
		}
	}
}

func TestAMirrorRefusesTheCatalogOfAnAuditorOrArchive(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	dir := t.TempDir()
	change := must(os.Open(must(w.Store.ChangeFile(1))))
	defer change.Close()
	must(must(catalog.Open(filepath.Join(dir, "catalog"))).Import(change))
	if _, err := w.open(client.Options{}).Mirror(t.Context(), dir, client.MirrorOptions{}); !strings.Contains(fmt.Sprint(err), "is in use") {
		t.Errorf("got %v", err)
	}
}

func TestVerifyDeletesNothingFromAFolderThatAMirrorFilledLater(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	site := t.TempDir()
	c := w.open(client.Options{CatalogDir: filepath.Join(site, "catalog")})
	verify := func() { must(must(c.Latest(t.Context())).Verify(t.Context())) }
	verify()
	items := catalogtest.Items(6*80, 4, 2)
	for i := range 6 {
		w.Change(t, catalog.Draft{Items: catalog.Sorted(items[80*i : 80*(i+1)]...)})
		w.pass(1)
	}
	w.pass(4)
	must(c.Mirror(t.Context(), site, client.MirrorOptions{}))
	files := func() []string { return must(filepath.Glob(filepath.Join(site, "catalog", "*", "*"))) }
	before := files()
	if verify(); !slices.Equal(files(), before) {
		t.Errorf("%d of the mirror's %d files are left", len(files()), len(before))
	}
}

func TestVerifyLeavesOtherProgramsTemporaryFiles(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	home := t.TempDir()
	thesis := filepath.Join(home, "tmp", "thesis.docx")
	must(0, durable.WriteFile(thesis, nil))
	must(0, os.Chtimes(thesis, time.Time{}, time.Unix(1e9, 0)))
	must(must(w.open(client.Options{CatalogDir: home}).Latest(t.Context())).Verify(t.Context()))
	if _, err := os.Stat(thesis); err != nil {
		t.Error(err)
	}
}
