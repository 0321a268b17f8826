package names_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var manyNames = flag.Int("names", 20_000, "names in the archive of TestAnEditOfOneNameCostsLittleInALargeArchive")

// fillWithNames lists items at two stock servers that do not exist, and gives each a name.
// A twelfth of the names are in one flat folder, and the others in folders of 1,000.
func fillWithNames(f *archivetest.Fixture, count int) {
	for _, name := range []string{"east", "west"} {
		check(f.T, f.Add(archive.Record{Role: archive.RoleProvider, Name: name, URL: "http://" + name + ".invalid", Kind: catalog.Stock}))
	}
	id := func(i int) mesh.ItemID { return content.ID(fmt.Append(nil, i)) }
	check(f.T, names.Change(f.T.Context(), f.Archive, func(e *names.Edit) error {
		check(f.T, e.Update(func(put func(string, []names.File) error) (err error) {
			for i := 0; i < count && err == nil; i++ {
				modified := 1_700_000_000e9 + int64(i)*7_654_321
				file := names.File{
					Path: fmt.Sprintf("%s/sets/%05d/sample-%08d.dat", f.Data, i/1000, i), ID: id(i), Size: 64, Mode: 0o100644, Mount: "/", Searched: true, Added: true,
					Modified: modified, Imported: 1_800_000_000e9, Stamp: fmt.Sprintf("%d-%d-%d", modified, modified, i), Revision: e.Revision(),
				}
				if i < count/12 {
					file.Path = fmt.Sprintf("%s/flat/sample-%08d.dat", f.Data, i)
				}
				err = put(file.Path, []names.File{file})
			}
			return err
		}))
		_, err := e.Commit(f.T.Context(), "test")
		return err
	}))
	ids := make([]mesh.ItemID, count)
	for i := range ids {
		ids[i] = id(i)
	}
	slices.SortFunc(ids, catalog.CompareIDs)
	check(f.T, f.Commit(catalog.Draft{Items: func(yield func(catalog.Item) bool) {
		holders := []catalog.Holder{{Provider: 2}, {Provider: 3}}
		for _, id := range ids {
			if !yield(catalog.Item{ID: id, Size: 64, Holders: holders}) {
				return
			}
		}
	}}))
}

// With -v and -names 12000000 it gives the figures of journal/decisions/snapshots.md.
func TestAnEditOfOneNameCostsLittleInALargeArchive(t *testing.T) {
	f, ctx := archivetest.NewFixture(t, 2), t.Context()
	timed := func(what string, work func()) {
		began := time.Now()
		check(t, f.Close())
		f.Archive = must(archive.Open(f.Dir, ""))
		work()
		t.Logf("%-24s %.3f s", what, time.Since(began).Seconds())
	}
	logSize := func() (size uint64) {
		for _, path := range must(names.Cached(f.Archive)) {
			size += uint64(must(os.Stat(path)).Size())
		}
		return size
	}
	timed("fill", func() { fillWithNames(f, *manyNames) })
	timed("store all names", func() { must(place.StoreNames(ctx, f.Archive, 2, f.How)) })
	before := logSize()
	const rounds = 3
	for round := range rounds {
		name := fmt.Sprintf("flat/sample-%08d.new", round**manyNames/40)
		id := f.Write(name, []byte(name))
		timed("import one, and store", func() {
			must(files.ImportFolder(ctx, f.Archive, f.DataPath(name)))
			must(place.UpdateNames(ctx, f.Archive, f.How))
		})
		timed("place it", func() { must(place.PlaceWithNames(ctx, f.Archive, 2, f.How)) })
		f.WantCopies(2, id)
		timed("resolve it", func() {
			check(t, names.CatchUp(ctx, f.Archive, f.How.Fetcher))
			if must(names.Resolve(f.Archive, f.DataPath(name)))[0] != id {
				t.Error("the path has another item")
			}
		})
		timed("list a folder of 1,000", func() {
			count := 0
			check(t, names.Under(f.Archive, f.DataPath(fmt.Sprintf("sets/%05d", *manyNames/2000+round)), func(names.File) error { count++; return nil }))
			if count != 1000 {
				t.Errorf("the folder has %d names", count)
			}
		})
		timed("drop it, and store", func() {
			must(names.Drop(ctx, f.Archive, f.DataPath(name)))
			must(place.UpdateNames(ctx, f.Archive, f.How))
		})
	}
	packs := f.StoredPacks()
	each := (logSize() - before) / (2 * rounds)
	t.Logf("%d bytes in %d packs, and %d more for each edit", before, len(packs), each)
	if each > 64<<10 || uint64(len(packs)) > before/nametree.PackSize+4 || f.FileItems() != *manyNames {
		t.Errorf("that is too much, or the catalog's %d other items are", f.FileItems())
	}
}
