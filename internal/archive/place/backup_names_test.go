package place

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func TestABackupMendsOlderSnapshots(t *testing.T) {
	f, backup := losePartOfWide(t)
	before := lastSnapshot(f) - 1
	backup()
	check(t, names.Recover(t.Context(), f.Archive, f.How.Fetcher))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	if count, succeeds := restoreOf(f, "wide", 0); !succeeds || count != filesInWide {
		t.Fatalf("the newest snapshot gives %d files, and succeeds: %v", count, succeeds)
	}
	count, succeeds := restoreOf(f, "wide", before)
	if count == 0 || succeeds != (count == filesInWide) {
		t.Fatalf("snapshot %d gives %d files, and succeeds: %v", before, count, succeeds)
	}
	if count < filesInWide {
		t.Fatalf("snapshot %d gives %d files of %d", before, count, filesInWide)
	}
	check(t, fetchNames(f))
	if count, succeeds := restoreOf(f, "wide", before); !succeeds || count != filesInWide {
		t.Errorf("from the mesh alone, snapshot %d gives %d files, and succeeds: %v", before, count, succeeds)
	}
}

func TestABackupKeepsADropFromAJoinedHistory(t *testing.T) {
	f, backup := losePartOfWide(t)
	namesInWide := func() (count int) {
		check(t, names.Under(f.Archive, f.DataPath("wide"), func(names.File) error { count++; return nil }))
		return count
	}
	otherFolder := f.KeepNames()
	must(names.DropFolders(t.Context(), f.Archive, f.DataPath("wide")))
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	head, _ := f.StoredNames()
	putBack := hide(f, head)
	otherFolder()
	for i := range 3 { // the longer history stays
		importOne(f, "apart/file", fmt.Sprint(i))
	}
	if _, err := StoreNames(t.Context(), f.Archive, 2, f.How); !errors.Is(err, names.ErrUnreadNames) {
		t.Fatalf("storing: %v", err)
	}
	putBack()
	check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	if count := namesInWide(); count > 0 {
		t.Fatalf("the joined history has %d dropped names", count)
	}
	backup()
	check(t, names.Recover(t.Context(), f.Archive, f.How.Fetcher))
	if count := namesInWide(); count > 0 {
		t.Errorf("%d dropped names are back", count)
	}
}

// The last snapshot that the backup shares with the mesh's history lies in a pack that the backup has given up.
func TestABackupOfALostHeadIsTakenInAfterAnEarlierLoss(t *testing.T) {
	f, older := losePartOfWide(t)
	f.Write("later", []byte("later"))
	check(t, os.Remove(f.DataPath("apart/file")))
	placeTwoCopies(f) // which imports the lost names again, but mends no older snapshot
	head, _ := f.StoredNames()
	backup, want := f.KeepNames(), f.Names()
	hide(f, head)
	older()
	must(names.Drop(t.Context(), f.Archive, head.String()))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	recoverIn(f, backup)
	f.WantNames(want)
}

func TestABackupBringsBackTheRecordOfASnapshot(t *testing.T) {
	f := archivetest.NewFixture(t, 2)
	placeInParts(f)
	first := lastSnapshot(f)
	importOne(f, "m0", "so that it can be dropped")
	must(names.DropFolders(t.Context(), f.Archive, f.DataPath("m0")))
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	backup, want := f.KeepNames(), pathsBySnapshot(f)
	head, packs := f.StoredNames()
	for _, pack := range packs[len(packs)/2:] { // each history follows its paths
		hide(f, pack)
	}
	if err := fetchNames(f); !errors.Is(err, names.ErrUnreadNames) {
		t.Fatalf("fetching: %v", err)
	}
	must(names.Drop(t.Context(), f.Archive, head.String()))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	if names.Read(f.Archive, first, func(names.View) error { return nil }) == nil {
		t.Fatal("no record was lost")
	}
	recoverIn(f, backup)
	got := pathsBySnapshot(f)
	for number, files := range want {
		if !slices.Equal(got[number], files) {
			t.Errorf("snapshot %d has %d entries, and had %d", number, len(got[number]), len(files))
		}
	}
}

func pathsBySnapshot(f *archivetest.Fixture) map[uint64][]names.File {
	all := map[uint64][]names.File{}
	check(f.T, names.Snapshots(f.Archive, func(s names.Snapshot) error {
		return names.Read(f.Archive, s.Number, func(v names.View) error {
			return v.Under("/", func(file names.File) error { all[s.Number] = append(all[s.Number], file); return nil })
		})
	}))
	return all
}

// loseNumberOfWork gives up the head that asked for two copies of the folder "work". It returns what puts that head back.
func loseNumberOfWork(t *testing.T) (f *archivetest.Fixture, backup func()) {
	f = archivetest.NewFixture(t, 2)
	f.Write("work/file", []byte("file"))
	placeTwoCopies(f)
	older := f.KeepNames()
	check(t, names.SetFolderCopies(t.Context(), f.Archive, f.DataPath("work"), 2))
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	head, _ := f.StoredNames()
	backup = f.KeepNames()
	hide(f, head)
	older()
	must(names.Drop(t.Context(), f.Archive, head.String()))
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	return f, backup
}

func TestABackupOfALostHeadBringsBackItsFoldersNumbers(t *testing.T) {
	f, backup := loseNumberOfWork(t)
	recoverIn(f, backup)
	if got := must(names.FolderCopies(f.Archive)); got[f.DataPath("work")] != 2 {
		t.Errorf("the numbers are %v", got)
	}
}

// See journal/bugs/names/lost-head-forgets-folder-copies.md.
//
// Known issue (harm): If a head of the names is given up and no backup has it, the numbers of copies that it gave to folders are lost, and trimming goes by the older ones. `drop` warns of that.
// To avoid it: Run `place --copies N --folder` again after giving up a head.
func TestKnownBugAFoldersNumberIsLostWithItsHead(t *testing.T) {
	f, _ := loseNumberOfWork(t)
	got, err := names.FolderCopies(f.Archive)
	knownbug.Expect(t, err == nil && len(got) == 0, "the folder has no number")
}

// A rival's nodes have the same offsets as later ones of the mesh's log.
func TestARivalsLogMendsNothing(t *testing.T) {
	f := archivetest.NewFixture(t, 2)
	importOne(f, "shared", "shared")
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	shared := f.KeepNames()
	check(t, names.Change(t.Context(), f.Archive, func(e *names.Edit) error {
		return errors.Join(e.Update(func(put func(string, []names.File) error) error {
			return put(f.DataPath("link"), []names.File{{Link: "shared", Revision: e.Revision()}})
		}), e.SaveDraft("rival"))
	}))
	rival := f.KeepNames()
	shared()
	for i := range 3 {
		importOne(f, fmt.Sprint(i), fmt.Sprint(i))
	}
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	recoverIn(f, rival)
	check(t, names.Snapshots(f.Archive, func(s names.Snapshot) error {
		if count, succeeds := restoreOf(f, "", s.Number); !succeeds || count != min(s.Number, 4) || s.Command == "rival" {
			t.Errorf("snapshot %d, of %q, gives %d files, and succeeds: %v", s.Number, s.Command, count, succeeds)
		}
		return nil
	}))
}
