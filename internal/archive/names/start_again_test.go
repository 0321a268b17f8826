package names_test

import (
	"bytes"
	"fmt"
	"os"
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

func TestStartingAgainKeepsTheHistoryAndPlacesWhatWasNotPlaced(t *testing.T) {
	t.Parallel()
	old, f := archivetest.NewFounded(t), archivetest.NewFixture(t, 2)
	unplaced := old.Write("unplaced", []byte("unplaced"))
	takenDown := old.Write("taken down", []byte("taken down"))
	old.Reimport()
	check(t, place.SetFolderCopies(t.Context(), old.Archive, old.Data, 2))
	must(names.Drop(t.Context(), old.Archive, takenDown.String()))
	f.Data = old.Data
	overlay(t, f.Path(names.CacheDir), old.Path(names.CacheDir))
	must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	check(t, os.RemoveAll(f.Path(names.CacheDir)))
	check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
	if got, want := snapshots(f.Archive), snapshots(old.Archive); len(got) != 4 || got[2].ID != want[2].ID || f.FileItems() != 1 {
		t.Errorf("the snapshots are %v, with %d items", got, f.FileItems())
	}
	f.WantCopies(2, unplaced)
	if got := f.Reimport(); got.NewItems != 0 || got.Dropped.Count != 1 || must(names.FolderCopies(f.Archive))[f.Data] != 2 {
		t.Errorf("%+v", got)
	}
}
