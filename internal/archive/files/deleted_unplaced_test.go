package files_test

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/place"
)

func TestAFileThatWasDeletedBeforeItsPlacingFailsPlaceOnlyUntilTheNextImport(t *testing.T) {
	t.Parallel()
	f, away := archivetest.NewFixture(t, 1), t.TempDir()+"/a"
	id := f.Write("a", []byte("a"))
	f.Reimport()
	check(t, os.Rename(f.DataPath("a"), away))
	if got := must(place.Place(t.Context(), f.Archive, 1, f.How)); got.Failed.Count != 1 {
		t.Errorf("before the next import: %+v", got)
	}
	f.Reimport()
	if got := must(place.Place(t.Context(), f.Archive, 1, f.How)); got.Failed.Count != 0 || got.Outdated != 1 {
		t.Errorf("after it: %+v", got)
	}
	check(t, os.Rename(away, f.DataPath("a")))
	must(place.Place(t.Context(), f.Archive, 1, f.How))
	f.WantCopies(1, id)
}
