//go:build e2e

package bench

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const namesInFolder = 1000

// TestEverydayCommands times the commands that touch one file of a large archive, against real auditors.
func TestEverydayCommands(t *testing.T) {
	count, daemons := sized(20_000, 12_000_000), sized(500, 40_000)
	s := newEverydaySite(t)
	s.listMadeUpFiles(count, daemons, catalog.Draft{Items: func(yield func(catalog.Item) bool) {
		for it := range catalogtest.Uneven(count, daemons, 3) {
			it.Holders = slices.Clone(it.Holders)
			for i, h := range it.Holders {
				it.Holders[i] = catalog.Holder{Provider: h.Provider + siteProviders, Due: neverDue}
			}
			if !yield(it) {
				return
			}
		}
	}})
	s.everyday(count, "none", func() { s.expectCopies(0) })
}

func newEverydaySite(t *testing.T) *site {
	s := &site{desk: newDesk(t)}
	s.enrol()
	s.run(nil, "archive", "params", fmt.Sprint("copy_epochs=", neverDue))
	return s
}

// everyday founds the mesh, and stores, reads and drops five files in a code. stored checks the newest file's bytes at the providers.
func (s *site) everyday(count int, code string, stored func()) {
	s.run(nil, "archive", "place", "--copies", 3, "--code", code, "--allow", loopback).print("archive place, all the names")
	for i := range s.auditors {
		linkTree(s.path("archive/"+archive.CatalogDir), s.path(fmt.Sprintf("auditor-%d/%s", i, auditor.CatalogDir)))
	}
	s.found()

	const rounds = 5
	var paths []string
	must(0, os.MkdirAll(s.path("files/flat"), 0o700))
	costs := map[string][]cost{}
	timed := func(name string, into any, args ...any) { costs[name] = append(costs[name], s.run(into, args...)) }
	for range rounds {
		path := s.path(fmt.Sprintf("files/flat/sample-%08d.%x", s.rand.IntN(count/12), s.rand.Uint32()))
		data := bytes.Repeat([]byte(path), 1000)
		must(0, os.WriteFile(path, data, 0o600))
		timed("import", nil, "archive", "import", path)
		timed("place", nil, "archive", "place")
		s.run(&s.files, "archive", "files", path)
		s.expect(len(s.files) == 1, "%s is listed as %v", path, s.files)
		stored()
		s.awaitHolders(s.files[0].ID)

		var got bytes.Buffer
		timed("get PATH", &got, "get", path)
		s.expect(bytes.Equal(got.Bytes(), data), "%s came back with other bytes", path)
		var listed []names.File
		timed("files FOLDER", &listed, "archive", "files", s.path(fmt.Sprintf("files/sets/%05d", (count/2+s.rand.IntN(count/2))/namesInFolder)))
		s.expect(len(listed) == namesInFolder, "the folder has %d names", len(listed))
		paths = append(paths, path)
	}
	before := s.listedItems()
	for _, path := range paths {
		timed("drop", nil, "archive", "drop", path)
	}
	s.expect(s.listedItems() == before-rounds, "the drops left %d of %d items", s.listedItems(), before)
	for _, name := range []string{"import", "place", "get PATH", "files FOLDER", "drop"} {
		round := -1
		repeat(fmt.Sprintf("%s, among %d names", name, count), rounds, func() cost { round++; return costs[name][round] })
	}
}

// listedItems counts the catalog's items, apart from those that store the names.
func (s *site) listedItems() int {
	a := must(archive.Open(s.path("archive"), ""))
	defer a.Close()
	return int(a.Totals().Items) - len(must(names.Items(a)))
}

func (s *site) awaitHolders(id client.ItemID) {
	s.await("a verdict that lists the new copies", func() bool {
		it, err := must(s.client.Latest(s.Context())).Item(s.Context(), id)
		return err == nil && it != nil && len(it.Holders)+len(it.Layouts) > 0
	})
}

// neverDue is an epoch that no benchmark reaches.
const neverDue = 100_000

// listMadeUpFiles signs a draft whose copies are at full daemons that do not exist, and names each of its items but the shards.
// The copies must be never due, so that nobody audits or repairs them. A twelfth of the names are in one flat folder.
func (s *site) listMadeUpFiles(count, daemons int, d catalog.Draft) {
	nobody := httptest.NewServer(http.NotFoundHandler())
	s.Cleanup(nobody.Close)
	providers := catalogtest.Providers(siteProviders + daemons)[siteProviders:]
	for i := range providers {
		p := &providers[i]
		p.URL, p.Key, p.Capacity = nobody.URL+"/"+p.Name, catalogtest.ProviderKey(p.ID).Public().Sign, 1
	}
	type file struct {
		id   mesh.ItemID
		size uint64
	}
	files := make([]file, 0, count)
	for it := range d.Items {
		if len(it.Holders) != 1 {
			files = append(files, file{it.ID, it.Size})
		}
	}
	s.rand.Shuffle(count, func(i, j int) { files[i], files[j] = files[j], files[i] })

	a, top := must(archive.Open(s.path("archive"), "")), s.path("files")
	defer a.Close()
	must(0, names.Change(s.Context(), a, func(e *names.Edit) error {
		must(0, e.Update(func(put func(string, []names.File) error) error {
			for i, f := range files {
				path, modified := fmt.Sprintf("%s/sets/%05d/sample-%08d.dat", top, i/namesInFolder, i), 1_700_000_000e9+int64(i)*7_654_321
				if i < count/12 {
					path = fmt.Sprintf("%s/flat/sample-%08d.dat", top, i)
				}
				must(0, put(path, []names.File{{
					Path: path, ID: f.id, Size: f.size, Mode: 0o100644, Mount: "/", Searched: true, Added: true,
					Modified: modified, Imported: 1_750_000_000e9, Stamp: fmt.Sprintf("%d-%d-%d", modified, modified, i), Revision: e.Revision(),
				}}))
			}
			return nil
		}))
		_, err := e.Commit(s.Context(), "bench")
		return err
	}))
	d.Providers = providers
	must(0, a.Commit(d))
}
