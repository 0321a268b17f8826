package place

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
)

const filesInWide = 100

// losePartOfWide gives up a pack that has some names of the folder "wide". It returns what puts the intact names back.
func losePartOfWide(t *testing.T) (f *archivetest.Fixture, backup func()) {
	f = archivetest.NewFixture(t, 2)
	f.Write("apart/file", nil)
	for i := range filesInWide {
		f.Write(fmt.Sprintf("wide/%02d", i), nil)
	}
	head, packs := placeInParts(f)
	backup = f.KeepNames()
	hide(f, packs[len(packs)*2/3])
	if err := fetchNames(f); !errors.Is(err, names.ErrUnreadNames) {
		t.Fatalf("fetching: %v", err)
	}
	must(names.Drop(t.Context(), f.Archive, head.String()))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	return f, backup
}

// restoreOf reports how many files a restore gives, and whether it succeeds.
func restoreOf(f *archivetest.Fixture, folder string, snapshot uint64) (count uint64, succeeds bool) {
	got, err := files.Restore(f.T.Context(), f.Archive, f.DataPath(folder), f.T.TempDir(), files.Restoring{Fetcher: f.How.Fetcher, Snapshot: snapshot})
	return got.Files, err == nil && got.Failed.Count == 0
}

func TestRestoreFailsForAFolderThatLostNamesUntilItIsImportedAgain(t *testing.T) {
	f, _ := losePartOfWide(t)
	givenUp := lastSnapshot(f)
	importOne(f, "wide/00", "only one of its files")
	must(files.ImportFolder(t.Context(), f.Archive, f.DataPath("apart")))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	check(t, fetchNames(f))
	if count, succeeds := restoreOf(f, "wide", 0); succeeds || count == filesInWide {
		t.Errorf("restore gives %d files, and succeeds: %v", count, succeeds)
	}
	if _, succeeds := restoreOf(f, "apart", 0); !succeeds {
		t.Error("restore fails for another folder")
	}
	placeTwoCopies(f)
	if count, succeeds := restoreOf(f, "wide", 0); !succeeds || count != filesInWide {
		t.Errorf("after an import, restore gives %d files, and succeeds: %v", count, succeeds)
	}
	if _, succeeds := restoreOf(f, "wide", givenUp); succeeds {
		t.Error("restore succeeds for the snapshot that lacks names")
	}
}

func TestAnIntactBackupBringsBackLostNamesUnlessTheyWereDroppedSince(t *testing.T) {
	for _, want := range []uint64{filesInWide, 0} {
		f, backup := losePartOfWide(t)
		if want == 0 {
			importOne(f, "wide/00", "so that the folder has a name")
			must(names.DropFolders(t.Context(), f.Archive, f.DataPath("wide")))
			must(StoreNames(t.Context(), f.Archive, 2, f.How))
		}
		check(t, os.RemoveAll(f.Data))
		backup()
		check(t, names.Recover(t.Context(), f.Archive, f.How.Fetcher))
		must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
		check(t, fetchNames(f))
		if count, succeeds := restoreOf(f, "wide", 0); count != want || succeeds != (want > 0) {
			t.Errorf("restore gives %d files, want %d, and succeeds: %v", count, want, succeeds)
		}
	}
}
