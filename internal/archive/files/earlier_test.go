package files_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
)

func TestANewLineForALinkHidesNothingThatAnEarlierReleaseImportedThroughIt(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	check(t, os.Symlink(t.TempDir(), f.DataPath("films")))
	check(t, os.WriteFile(f.Path(archive.ManifestFile), f.Version2(archivetest.FileLine("/films/deleted", 1, `"mode":33188`)), 0o600))
	f.Reimport()
	f.WantNames("films/deleted")
}

func TestRestoreGivesAnEarlierVersionOfAFileWhoseNewestWasNeverPlaced(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("edited", []byte("placed"))
	placeTwoCopies(f)
	f.Write("edited", []byte("only imported"))
	f.Write("new", []byte("never placed"))
	f.Reimport()
	path := filepath.Join(t.TempDir(), "edited")
	got := restore(f, filepath.Dir(path), false)
	if text, _ := os.ReadFile(path); string(text) != "placed" || got.Failed.Count != 2 {
		t.Errorf("the file reads %q: %+v", text, got)
	}
	check(t, os.WriteFile(path, []byte("newer work"), 0))
	if got := restore(f, filepath.Dir(path), true); string(must(os.ReadFile(path))) != "newer work" || got.Failed.Count != 2 {
		t.Errorf("an earlier version replaced the file: %+v", got)
	}
}

func TestCatchingUpBringsNoDroppedNameBackToACopiedFolderOfTheLastRelease(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	kept := archivetest.FileLine("/kept", 2, `"mode":33188`)
	head := f.StoreManifest(f.Version2(archivetest.FileLine("/dropped", 1, `"mode":33188`), kept))
	check(t, os.WriteFile(f.Path(archive.ManifestFile), f.Version2(kept), 0o600))
	check(t, os.WriteFile(f.Path(names.StoredFile), fmt.Appendf(nil, `{"merged":{"%s":[]},"local":"1-2-3"}`, head), 0o600))
	check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
	f.WantNames("kept")
}

// The limit is far above what the edit may take, and below one stall of place.
func TestAnEditDoesNotWaitOutAHungProvider(t *testing.T) {
	f := archivetest.NewFixture(t, 3)
	f.ImportFiles(6)
	must(place.PlaceWithNames(t.Context(), f.Archive, 3, f.How))
	f.Hosts[0].Hung.Store(true)
	f.Write("new", []byte("new"))
	f.Reimport()
	ctx, cancel := context.WithTimeout(t.Context(), place.DefaultStall*3/4)
	defer cancel()
	if _, err := place.UpdateNames(ctx, f.Archive, f.How); ctx.Err() != nil {
		t.Errorf("it was still waiting: %v", err)
	}
}
