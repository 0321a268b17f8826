package names_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
)

// startAgain returns a new archive with the manifest of one whose chain is longer, and what copies that in again.
func startAgain(t *testing.T) (f *archivetest.Fixture, inherit func()) {
	old, f := archivetest.NewFixture(t, 2), archivetest.NewFixture(t, 2)
	old.Data = f.Data
	for i := range 12 {
		old.Write("a", fmt.Append(nil, "version ", i))
		old.Reimport()
	}
	inherit = func() {
		check(t, os.WriteFile(f.Path(archive.ManifestFile), must(os.ReadFile(old.Path(archive.ManifestFile))), 0o600))
	}
	inherit()
	must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	return f, inherit
}

func TestAnImportOutranksTheStoredNamesAfterStartingAgain(t *testing.T) {
	t.Parallel()
	f, inherit := startAgain(t)
	check(t, os.Remove(f.Path(archive.ManifestFile)))
	edit := f.Write("a", []byte("the edit"))
	f.Reimport()
	for range 2 {
		must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
		if got := must(names.Resolve(f.Archive, f.DataPath("a")))[0]; got != edit {
			t.Fatalf("the current version is %s, and not the edit", got)
		}
		f.WantCopies(2, edit)
		inherit() // The old archive's manifest stays older than any edit.
	}
}

func TestPlaceUndoesNoDropThatAnInheritedManifestLacks(t *testing.T) {
	t.Parallel()
	f, _ := startAgain(t)
	stale := f.Keep(archive.ManifestFile, names.StoredFile)
	must(names.Drop(f.Archive, f.DataPath("a")))
	stale()
	_, err := place.PlaceWithNames(t.Context(), f.Archive, 2, f.How)
	wantError(t, err, "import it again to keep it, or drop it")
}

// No change is signed between the edits, so their revisions differ only in what starting again cannot keep.
func TestEditsBetweenTwoChangesKeepTheirOrderAfterStartingAgain(t *testing.T) {
	t.Parallel()
	for _, want := range []string{"a", "a b"} {
		for _, newerFirst := range []bool{false, true} {
			old, f := archivetest.NewFixture(t, 0), archivetest.NewFixture(t, 2)
			old.Data = f.Data
			old.Write("a", []byte("shared"))
			old.Reimport()
			edit := func() []byte {
				if _, err := names.Resolve(old.Archive, old.DataPath("b")); err == nil {
					must(names.Drop(old.Archive, old.DataPath("b")))
				} else {
					old.Write("b", []byte("shared"))
					old.Reimport()
				}
				return must(os.ReadFile(old.Path(archive.ManifestFile)))
			}
			if want == "a b" {
				edit()
			}
			manifests := [][]byte{edit(), edit()}
			if newerFirst {
				slices.Reverse(manifests)
			}
			for _, manifest := range manifests {
				check(t, os.WriteFile(f.Path(archive.ManifestFile), manifest, 0o600))
				must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
			}
			f.WantNames(want)
		}
	}
}

func TestAnImportOutranksOlderNamesAfterStartingAgainWithTheSameKeyAndRecords(t *testing.T) {
	t.Parallel()
	old, f := archivetest.NewFixture(t, 0), archivetest.NewFixture(t, 0)
	check(t, f.Close())
	f.Archive, old.Data = must(archive.Init(t.TempDir(), old.Path(archive.KeyFile), archivetest.AuditorRecords(4)...)), f.Data
	for i := range 3 {
		old.Write("a", fmt.Append(nil, "version ", i))
		old.Reimport()
	}
	edit := f.Write("a", []byte("the edit"))
	f.Reimport()
	check(t, names.MergeManifest(f.Archive, func(visit func(names.File) error) error {
		return names.ReadManifest(f.Archive, "the old one", bytes.NewReader(must(os.ReadFile(old.Path(archive.ManifestFile)))), nil, visit)
	}))
	if must(names.Resolve(f.Archive, f.DataPath("a")))[0] != edit {
		t.Error("the old chain's revisions outrank the edit")
	}
	if items := f.Version.Totals().Items; items != 1 {
		t.Errorf("the catalog has %d items", items)
	}
}
