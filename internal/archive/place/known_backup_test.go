package place

import (
	"errors"
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/bug-backup-loses-its-names.md.
//
// Known issue (harm): A backup brings lost names back only into the newest snapshot, and then deletes its intact pack. `restore --at` of an older one still lacks them, and fails.
// To avoid it: Run `recover` in a copy of the backup.
func TestKnownBugABackupDoesNotMendOlderSnapshots(t *testing.T) {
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
	knownbug.Expect(t, count < filesInWide, "snapshot %d gives %d files of %d", before, count, filesInWide)
}

// See journal/bug-backup-loses-its-names.md.
//
// Known issue (harm): A backup that brings back lost names also brings back dropped ones, if the drop came by joining another folder's history.
// To avoid it: Drop them again.
func TestKnownBugABackupUndoesADropFromAJoinedHistory(t *testing.T) {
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
	count := namesInWide()
	knownbug.Expect(t, count > 0, "%d dropped names are back", count)
}
