package archive

import (
	"fmt"
	"os"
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
