package names_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
)

// giveUp drops the head that the folder cannot fetch, and places what is left.
func giveUp(f *archivetest.Fixture) {
	f.T.Helper()
	ctx := f.T.Context()
	wantError(f.T, names.CatchUp(ctx, f.Archive, f.How.Fetcher), "cannot be read")
	must(names.Drop(ctx, f.Archive, must(names.Unread(f.Archive))[0].String()))
	if got := must(place.PlaceWithNames(ctx, f.Archive, 2, f.How)); got.Failed.Count > 0 || got.NamesFailed != "" {
		f.T.Errorf("place fails: %v %s", got.Failed, got.NamesFailed)
	}
}

func TestGivingUpASnapshotPublishesNothingAgain(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ edit, lose, want string }{
		{"unpublish", "head", ""},
		{"unpublish", "pack", ""},
		{"drop", "head", ""},
		{"drop", "pack", "open/a=1"},
		{"none", "head", "open/a=1 open/secret=2"},
		{"none", "pack", "open/a=1 open/secret=2"},
	} {
		f, ctx := archivetest.NewFixture(t, 2), t.Context()
		f.Write("open/a", []byte("1"))
		f.Write("open/secret", []byte("2"))
		f.Write("private", []byte("2"))
		placeTwoCopies(f)
		must(names.Publish(ctx, f.Archive, publication.Request{Folder: f.DataPath("open")}))
		must(place.StoreNames(ctx, f.Archive, 2, f.How))
		backup := f.KeepNames()
		switch c.edit {
		case "unpublish":
			must(names.Unpublish(ctx, f.Archive, "open"))
		case "drop":
			must(names.Drop(ctx, f.Archive, f.DataPath("open/secret")))
		}
		check(t, names.SetFolderCopies(ctx, f.Archive, f.DataPath("open"), 2))
		must(place.StoreNames(ctx, f.Archive, 2, f.How))
		lost, packs := f.StoredNames()
		if c.lose == "pack" {
			lost = packs[0]
		}
		for _, p := range archive.HolderIDs(f.Item(lost)) {
			check(t, os.Remove(f.CopyPath(p, lost)))
		}
		backup()
		giveUp(f)
		if got, _ := f.ReadPublic(); strings.Join(got, " ") != c.want {
			t.Errorf("%v: readers see %q", c, got)
		}
		if c.lose == "pack" && len(must(names.FolderCopies(f.Archive))) != 1 {
			t.Errorf("%v: the folder's number of copies is lost, though the head has it", c)
		}
	}
}

func TestGivingUpASnapshotDropsTheItemsOfEveryImportThatWasNeverStored(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("placed", []byte("placed"))
	placeTwoCopies(f)
	f.Write("named", []byte("named"))
	f.Reimport()
	must(place.StoreNames(t.Context(), f.Archive, 2, f.How))
	for i := range 3 {
		f.Write(fmt.Sprint(i), fmt.Append(nil, i))
		f.Reimport()
	}
	check(t, os.RemoveAll(f.Path(names.CacheDir)))
	giveUp(f)
	if f.WantNames("named placed"); f.FileItems() != 2 {
		t.Errorf("%d items are left", f.FileItems())
	}
}
