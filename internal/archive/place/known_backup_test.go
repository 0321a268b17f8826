package place

import (
	"fmt"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/bugs/names/lost-head-forgets-folder-copies.md.
//
// Known issue (harm): A backup does not bring back the numbers of copies that a lost head gave to folders, if any folder has been given one since.
// To avoid it: Run `place --copies N --folder` again after giving up a head.
func TestKnownBugALaterNumberHidesThoseOfALostHead(t *testing.T) {
	f, backup := loseNumberOfWork(t)
	check(t, names.SetFolderCopies(t.Context(), f.Archive, f.DataPath("other"), 2))
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	recoverIn(f, backup)
	got := must(names.FolderCopies(f.Archive))
	knownbug.Expect(t, got[f.DataPath("work")] == 0, "the numbers are %v", got)
}

// See journal/bugs/names/backup-mends-older-snapshots.md.
//
// Known issue (harm): After a head of the names is given up, new snapshots take the numbers of those that were lost with it.
// A backup then brings back the files and their versions, but not those snapshots, and `restore --at` such a number can give another day's files.
// To avoid it: Keep a copy of the backup from before `recover`, and restore old snapshots there with `--stale`.
func TestKnownBugABackupDoesNotBringBackTheSnapshotsOfALostHead(t *testing.T) {
	f := archivetest.NewFixture(t, 2)
	importOne(f, "file", "first")
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	older := f.KeepNames()
	for day := range 3 {
		importOne(f, "file", fmt.Sprint(day))
	}
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	head, _ := f.StoredNames()
	backup, want := f.KeepNames(), pathsBySnapshot(f)
	hide(f, head)
	older()
	must(names.Drop(t.Context(), f.Archive, head.String()))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	recoverIn(f, backup)
	got, differ := pathsBySnapshot(f), 0
	for number, files := range want {
		if !slices.Equal(got[number], files) {
			differ++
		}
	}
	knownbug.Expect(t, differ > 0, "%d of %d snapshots have other files", differ, len(want))
}
