package names_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// startAgain returns a new archive with the names of one whose chain is longer, and what copies that in again.
func startAgain(t *testing.T) (f *archivetest.Fixture, inherit func()) {
	old, f := archivetest.NewFixture(t, 2), archivetest.NewFixture(t, 2)
	old.Data = f.Data
	for i := range 12 {
		old.Write("a", fmt.Append(nil, "version ", i))
		old.Reimport()
	}
	inherit = func() { overlay(t, f.Path(names.CacheDir), old.Path(names.CacheDir)) }
	inherit()
	must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	return f, inherit
}

func TestAnImportOutranksTheStoredNamesAfterStartingAgain(t *testing.T) {
	t.Parallel()
	f, inherit := startAgain(t)
	check(t, os.RemoveAll(f.Path(names.CacheDir)))
	edit := f.Write("a", []byte("the edit"))
	f.Reimport()
	for range 2 {
		must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
		if got := must(names.Resolve(f.Archive, f.DataPath("a")))[0]; got != edit {
			t.Fatalf("the current version is %s, and not the edit", got)
		}
		f.WantCopies(2, edit)
		inherit() // The old archive's names stay older than any edit.
	}
}

func TestCopyingTheOldNamesAgainUndoesNoDrop(t *testing.T) {
	t.Parallel()
	f, inherit := startAgain(t)
	must(names.DropFolders(t.Context(), f.Archive, f.Data))
	inherit()
	must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	if f.WantNames(""); f.FileItems() != 0 {
		t.Errorf("the catalog has %d items", f.FileItems())
	}
}

func TestEditsKeepTheirOrderAfterStartingAgain(t *testing.T) {
	t.Parallel()
	for _, want := range []string{"a", "a b"} {
		for _, newerFirst := range []bool{false, true} {
			old, f := archivetest.NewFixture(t, 0), archivetest.NewFixture(t, 2)
			old.Data = f.Data
			old.Write("a", []byte("shared"))
			old.Reimport()
			edit := func() string {
				if _, err := names.Resolve(old.Archive, old.DataPath("b")); err == nil {
					must(names.Drop(t.Context(), old.Archive, old.DataPath("b")))
				} else {
					old.Write("b", []byte("shared"))
					old.Reimport()
				}
				dir := t.TempDir()
				overlay(t, dir, old.Path(names.CacheDir))
				return dir
			}
			if want == "a b" {
				edit()
			}
			caches := []string{edit(), edit()}
			if newerFirst {
				slices.Reverse(caches)
			}
			for _, cache := range caches {
				overlay(t, f.Path(names.CacheDir), cache)
				must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
			}
			f.WantNames(want)
		}
	}
}

func TestAnImportOutranksOlderNamesAfterStartingAgainWithTheSameKeyAndRecords(t *testing.T) {
	t.Parallel()
	old, f := archivetest.NewFixture(t, 0), archivetest.NewFixture(t, 0)
	check(t, f.Close())
	f.Archive, old.Data = must(archive.Init(t.TempDir(), old.Path(archive.KeyFile), archivetest.AuditorRecords(4)...)), f.Data
	for i := range 3 {
		old.Write("a", fmt.Append(nil, "version ", i))
		old.Reimport()
	}
	edit := f.Write("a", []byte("the edit"))
	f.Reimport()
	overlay(t, f.Path(names.CacheDir), old.Path(names.CacheDir))
	must(names.Settle(t.Context(), f.Archive, false))
	f.WantNames("a a* a* a*")
	if must(names.Resolve(f.Archive, f.DataPath("a")))[0] != edit {
		t.Error("the old chain's revisions outrank the edit")
	}
	if items := f.FileItems(); items != 1 {
		t.Errorf("the catalog has %d items", items)
	}
}

func TestStartingAgainPublishesOnlyWhatTheOldArchiveStillDid(t *testing.T) {
	t.Parallel()
	for _, unpublished := range []bool{false, true} {
		old, f, ctx := archivetest.NewFixture(t, 2), archivetest.NewFixture(t, 2), t.Context()
		old.Write("a", []byte("a"))
		placeTwoCopies(old)
		must(names.Publish(ctx, old.Archive, publication.Request{Folder: old.Data, Name: "open"}))
		must(place.StoreNames(ctx, old.Archive, 2, old.How))
		if overlay(t, f.Path(names.CacheDir), old.Path(names.CacheDir)); unpublished {
			must(names.Unpublish(ctx, old.Archive, "open"))
			must(place.StoreNames(ctx, old.Archive, 2, old.How))
		}
		rows := bytes.NewBufferString("hash,size,provider\n")
		check(t, old.Version.Items(func(it catalog.Item) error {
			if len(it.Holders) > 0 {
				fmt.Fprintf(rows, "%s,%d,p0\n", it.ID, it.Size)
			}
			return nil
		}))
		_, err := f.ImportInventory(ctx, rows, archive.Inventory{})
		check(t, err)
		must(names.Settle(ctx, f.Archive, false))
		check(t, names.Retire(f.Archive, 1, func(it catalog.Item) int { return len(it.Holders) }))
		if got, newest, err := names.ReadersSee(f.Archive); (len(got) == 0) != unpublished || !newest || err != nil {
			t.Errorf("unpublished since the backup: %v; the new archive publishes %v", unpublished, got)
		}
		must(place.StoreNames(ctx, f.Archive, 1, f.How))
		f.Data = old.Data
		f.Write("a", []byte("corrected"))
		f.Reimport()
		must(place.Place(ctx, f.Archive, 1, f.How))
		_, err = names.Publish(ctx, f.Archive, publication.Request{Folder: f.Data, Name: "open"})
		wantError(t, err, `keeps its bytes for good`)
	}
}
