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

// recoverIn runs recover and place in a backup, and then keeps only the names that the mesh has.
func recoverIn(f *archivetest.Fixture, backup func()) {
	check(f.T, os.RemoveAll(f.Data))
	backup()
	check(f.T, names.Recover(f.T.Context(), f.Archive, f.How.Fetcher))
	must(PlaceWithNames(f.T.Context(), f.Archive, 2, f.How))
	check(f.T, fetchNames(f))
}

func TestAnOlderBackupBringsBackLostNamesButNoDroppedOnes(t *testing.T) {
	f := archivetest.NewFixture(t, 2)
	for i := range filesInWide {
		f.Write(fmt.Sprintf("wide/%02d", i), nil)
	}
	_, packs := placeInParts(f)
	backup := f.KeepNames()
	importOne(f, "z", "after the backup")
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	head, _ := f.StoredNames()
	hide(f, packs[len(packs)*2/3])
	if err := fetchNames(f); !errors.Is(err, names.ErrUnreadNames) {
		t.Fatalf("fetching: %v", err)
	}
	must(names.Drop(t.Context(), f.Archive, head.String()))
	has := map[string]bool{}
	for _, entry := range archivetest.Entries(f.Archive) {
		has[entry.Path] = true
	}
	for i := range filesInWide {
		if name := fmt.Sprintf("wide/%02d", i); !has[must(names.Absolute(f.DataPath(name)))] {
			importOne(f, name, "so that it can be dropped")
			must(names.Drop(t.Context(), f.Archive, f.DataPath(name)))
			break
		}
	}
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	recoverIn(f, backup)
	// The backup cannot show that nothing was added after it.
	if count, succeeds := restoreOf(f, "wide", 0); count != filesInWide-1 || succeeds {
		t.Errorf("restore gives %d files, and succeeds: %v", count, succeeds)
	}
}

func TestABackupBringsBackLostNamesThatALaterImportFoundGoneAsDeleted(t *testing.T) {
	f, backup := losePartOfWide(t)
	for i := 0; i < filesInWide; i += 2 {
		check(t, os.Remove(f.DataPath(fmt.Sprintf("wide/%02d", i))))
	}
	placeTwoCopies(f)
	recoverIn(f, backup)
	if count, succeeds := restoreOf(f, "wide", 0); count != filesInWide/2 || !succeeds {
		t.Errorf("restore gives %d files, and succeeds: %v", count, succeeds)
	}
	got := must(files.Restore(t.Context(), f.Archive, f.DataPath("wide"), t.TempDir(), files.Restoring{Fetcher: f.How.Fetcher, Deleted: true}))
	if got.Files != filesInWide {
		t.Errorf("with the deleted ones, restore gives %d files", got.Files)
	}
}
