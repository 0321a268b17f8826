package place

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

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

// loseNewestHead gives up the head that added a second file to the folder "work", in a folder that has the head before.
// It returns what puts the intact names back.
func loseNewestHead(t *testing.T) (f *archivetest.Fixture, backup func()) {
	f = archivetest.NewFixture(t, 2)
	f.Write("work/first", []byte("first"))
	placeTwoCopies(f)
	older := f.KeepNames()
	f.Write("work/second", []byte("second"))
	placeTwoCopies(f)
	head, _ := f.StoredNames()
	backup = f.KeepNames()
	hide(f, head)
	older()
	must(names.Drop(t.Context(), f.Archive, head.String()))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	check(t, fetchNames(f))
	return f, backup
}

func TestRestoreFailsAfterAWholeHeadIsGivenUpUntilAnImportOrABackupMendsIt(t *testing.T) {
	for _, mend := range []string{"import", "backup"} {
		f, backup := loseNewestHead(t)
		if count, succeeds := restoreOf(f, "work", 0); succeeds || count != 1 {
			t.Errorf("restore gives %d files, and succeeds: %v", count, succeeds)
		}
		if mend == "import" {
			f.Reimport()
		} else {
			check(t, os.RemoveAll(f.Data))
			backup()
			check(t, names.Recover(t.Context(), f.Archive, f.How.Fetcher))
		}
		must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
		check(t, fetchNames(f))
		if count, succeeds := restoreOf(f, "work", 0); !succeeds || count != 2 {
			t.Errorf("after the %s, restore gives %d files, and succeeds: %v", mend, count, succeeds)
		}
	}
}

func TestASecondLostPackDoesNotHideTheFirstLoss(t *testing.T) {
	for back := 1; back <= 2; back++ { // the history is at the end of the log
		f, _ := losePartOfWide(t)
		head, packs := f.StoredNames()
		backup := f.KeepNames()
		hide(f, packs[len(packs)-back])
		if err := fetchNames(f); !errors.Is(err, names.ErrUnreadNames) {
			t.Fatalf("fetching: %v", err)
		}
		must(names.Drop(t.Context(), f.Archive, head.String()))
		if count, succeeds := restoreOf(f, "wide", 0); succeeds {
			t.Errorf("without pack %d from the end, restore succeeds with %d files of %d", back, count, filesInWide)
		}
		must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
		backup()
		check(t, names.Recover(t.Context(), f.Archive, f.How.Fetcher))
		_, wide := restoreOf(f, "wide", 0)
		if _, apart := restoreOf(f, "apart", 0); wide || !apart {
			t.Errorf("with that pack back, restore succeeds for the folder that lacks names: %v, and for the other: %v", wide, apart)
		}
	}
}

func TestAnImportEndsNoDoubtAboutWhatIsDeleted(t *testing.T) {
	f, _ := losePartOfWide(t)
	withDeleted := func(folder string) bool {
		got, err := files.Restore(t.Context(), f.Archive, f.DataPath(folder), t.TempDir(), files.Restoring{Fetcher: f.How.Fetcher, Deleted: true})
		return err == nil && got.Failed.Count == 0
	}
	check(t, os.RemoveAll(f.DataPath("wide")))
	f.Reimport()
	if count, succeeds := restoreOf(f, "wide", 0); succeeds {
		t.Errorf("restore of the deleted folder succeeds with %d files of %d", count, filesInWide)
	}
	if _, succeeds := restoreOf(f, "", 0); !succeeds || withDeleted("") || !withDeleted("apart") {
		t.Errorf("restore of all succeeds: %v, and with the deleted files: %v", succeeds, withDeleted(""))
	}
	f.Write("wide/anew", nil)
	f.Reimport()
	check(t, os.RemoveAll(f.DataPath("wide")))
	f.Reimport()
	if count, succeeds := restoreOf(f, "wide", 0); !succeeds || count != 1 {
		t.Errorf("for a folder that was imported after the loss, restore gives %d files, and succeeds: %v", count, succeeds)
	}
}

func TestNoOtherSnapshotStandsInForOneThatWasLostWithItsHead(t *testing.T) {
	f := archivetest.NewFixture(t, 2)
	f.Write("work/first", []byte("first"))
	placeTwoCopies(f)
	older, first := f.KeepNames(), lastSnapshot(f)
	f.Write("work/second", []byte("second"))
	placeTwoCopies(f)
	head, _ := f.StoredNames()
	lost, then := lastSnapshot(f), f.Now()
	hide(f, head)
	older()
	f.Now = func() time.Time { return then.Add(time.Hour) }
	importOne(f, "other", "made without the lost names, and with their number")
	must(names.Drop(t.Context(), f.Archive, head.String()))
	if s, err := names.SnapshotAt(f.Archive, then.Add(time.Minute)); err == nil {
		t.Errorf("the time of snapshot %d gives snapshot %d", lost, s.Number)
	}
	if count, succeeds := restoreOf(f, "work", lost); succeeds {
		t.Errorf("restore of snapshot %d succeeds with %d files", lost, count)
	}
	if count, succeeds := restoreOf(f, "work", first); !succeeds || count != 1 {
		t.Errorf("the snapshot before gives %d files, and succeeds: %v", count, succeeds)
	}
	if s := must(names.SnapshotAt(f.Archive, f.Now())); s.Number != lastSnapshot(f) {
		t.Errorf("the present gives snapshot %d", s.Number)
	}
}
