package archive

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
)

// startAgain returns a new archive with the manifest of one whose chain is longer, and what copies that in again.
func startAgain(t *testing.T) (f *fixture, inherit func()) {
	old, f := newFixture(t, 2), newFixture(t, 2)
	old.data = f.data
	for i := range 12 {
		old.write("a", fmt.Append(nil, "version ", i))
		old.reimport()
	}
	inherit = func() {
		check(t, os.WriteFile(f.Path(ManifestFile), must(os.ReadFile(old.Path(ManifestFile))), 0o600))
	}
	inherit()
	must(f.PlaceWithNames(t.Context(), 2, f.how))
	return f, inherit
}

func TestAnImportOutranksTheStoredNamesAfterStartingAgain(t *testing.T) {
	f, inherit := startAgain(t)
	check(t, os.Remove(f.Path(ManifestFile)))
	edit := f.write("a", []byte("the edit"))
	f.reimport()
	for range 2 {
		must(f.PlaceWithNames(t.Context(), 2, f.how))
		if got := must(f.Resolve(f.path("a")))[0]; got != edit {
			t.Fatalf("the current version is %s, and not the edit", got)
		}
		f.wantCopies(2, edit)
		inherit() // The old archive's manifest stays older than any edit.
	}
}

func TestPlaceUndoesNoDropThatAnInheritedManifestLacks(t *testing.T) {
	f, _ := startAgain(t)
	stale := f.keep(ManifestFile, storedFile)
	must(f.Drop(f.path("a")))
	stale()
	_, err := f.PlaceWithNames(t.Context(), 2, f.how)
	wantError(t, err, "import it again to keep it, or drop it")
}

// No change is signed between the edits, so their revisions differ only in what starting again cannot keep.
func TestEditsBetweenTwoChangesKeepTheirOrderAfterStartingAgain(t *testing.T) {
	for _, want := range []string{"a", "a b"} {
		for _, newerFirst := range []bool{false, true} {
			old, f := newFixture(t, 0), newFixture(t, 2)
			old.data = f.data
			old.write("a", []byte("shared"))
			old.reimport()
			edit := func() []byte {
				if _, err := old.Resolve(old.path("b")); err == nil {
					must(old.Drop(old.path("b")))
				} else {
					old.write("b", []byte("shared"))
					old.reimport()
				}
				return must(os.ReadFile(old.Path(ManifestFile)))
			}
			if want == "a b" {
				edit()
			}
			manifests := [][]byte{edit(), edit()}
			if newerFirst {
				slices.Reverse(manifests)
			}
			for _, manifest := range manifests {
				check(t, os.WriteFile(f.Path(ManifestFile), manifest, 0o600))
				must(f.PlaceWithNames(t.Context(), 2, f.how))
			}
			f.wantNames(want)
		}
	}
}

// Known issue (harm): After starting again with the same key and the same records, an import can lose to older
// names.
// To avoid it: Start again under a new key.
func TestKnownBugAnImportLosesAfterStartingAgainWithTheSameKeyAndRecords(t *testing.T) {
	old, f := newFixture(t, 0), newFixture(t, 0)
	check(t, f.Close())
	f.Archive, old.data = must(Init(t.TempDir(), old.Path(KeyFile), auditorRecords(4)...)), f.data
	for i := range 3 {
		old.write("a", fmt.Append(nil, "version ", i))
		old.reimport()
	}
	edit := f.write("a", []byte("the edit"))
	f.reimport()
	check(t, f.mergeManifest(func(visit func(File) error) error {
		return f.readManifest("the old one", bytes.NewReader(must(os.ReadFile(old.Path(ManifestFile)))), nil, visit)
	}))
	if must(f.Resolve(f.path("a")))[0] == edit {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: both chains have the same first change, so the old one's revisions outrank the edit")
}
