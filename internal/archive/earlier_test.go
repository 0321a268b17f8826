package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestANewLineForALinkHidesNothingThatAnEarlierReleaseImportedThroughIt(t *testing.T) {
	f := newFixture(t, 0)
	check(t, os.Symlink(t.TempDir(), f.path("films")))
	check(t, os.WriteFile(f.Path(ManifestFile), f.version2(fileLine("/films/deleted", 1, `"mode":33188`)), 0o600))
	f.reimport()
	f.wantNames("films/deleted")
}

func TestRestoreGivesAnEarlierVersionOfAFileWhoseNewestWasNeverPlaced(t *testing.T) {
	f := newFixture(t, 2)
	f.write("edited", []byte("placed"))
	f.place()
	f.write("edited", []byte("only imported"))
	f.write("new", []byte("never placed"))
	f.reimport()
	path := filepath.Join(t.TempDir(), "edited")
	got := f.restore(filepath.Dir(path), false)
	if text, _ := os.ReadFile(path); string(text) != "placed" || got.Failed.Count != 2 {
		t.Errorf("the file reads %q: %+v", text, got)
	}
	check(t, os.WriteFile(path, []byte("newer work"), 0))
	if got := f.restore(filepath.Dir(path), true); string(must(os.ReadFile(path))) != "newer work" || got.Failed.Count != 2 {
		t.Errorf("an earlier version replaced the file: %+v", got)
	}
}

func TestCatchingUpBringsNoDroppedNameBackToACopiedFolderOfTheLastRelease(t *testing.T) {
	f := newFixture(t, 2)
	kept := fileLine("/kept", 2, `"mode":33188`)
	head := f.storeAsItIs(f.version2(fileLine("/dropped", 1, `"mode":33188`), kept))
	check(t, os.WriteFile(f.Path(ManifestFile), f.version2(kept), 0o600))
	check(t, os.WriteFile(f.Path(storedFile), fmt.Appendf(nil, `{"merged":{"%s":[]},"local":"1-2-3"}`, head), 0o600))
	check(t, f.CatchUp(t.Context(), f.how.Fetcher))
	f.wantNames("kept")
}

// The limit is far above what the edit may take, and below one stall of place.
func TestAnEditDoesNotWaitOutAHungProvider(t *testing.T) {
	f := newFixture(t, 3)
	f.importFiles(6)
	must(f.PlaceWithNames(t.Context(), 3, f.how))
	f.hosts[0].hung.Store(true)
	f.write("new", []byte("new"))
	f.reimport()
	ctx, cancel := context.WithTimeout(t.Context(), defaultStall*3/4)
	defer cancel()
	if _, err := f.UpdateNames(ctx, f.how); ctx.Err() != nil {
		t.Errorf("it was still waiting: %v", err)
	}
}
