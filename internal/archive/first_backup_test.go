package archive

import (
	"fmt"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// editedUnderVersion1 imports two contents at one path, and returns their IDs, and what
// leaves a manifest of version 1 with only one of them. It starts with the second.
func (f *fixture) editedUnderVersion1() (ids []mesh.ItemID, only func(version int)) {
	for _, text := range []string{"one", "two"} {
		ids = append(ids, f.write("a", []byte(text)))
		f.reimport()
	}
	only = func(version int) {
		const text = `{"manifest_version":1}` + "\n" + `{"path":%q,"id":"%s","size":3}` + "\n"
		check(f.t, os.WriteFile(f.Path(ManifestFile), fmt.Appendf(nil, text, f.path("a"), ids[version]), 0o600))
	}
	only(1)
	return ids, only
}

func TestABackupOfVersion1DoesNotBringADroppedPathBack(t *testing.T) {
	f := newFixture(t, 2)
	_, only := f.editedUnderVersion1()
	must(f.Drop(f.path("a")))
	must(f.StoreNames(t.Context(), 2, f.how))
	only(0)
	check(t, f.CatchUp(t.Context(), f.how.Fetcher))
	_, err := f.Resolve(f.path("a"))
	wantError(t, err, "nor the path of an imported file")
}

func TestDroppingWhatABackupOfVersion1HadKeepsTheCurrentVersion(t *testing.T) {
	for _, late := range []bool{false, true} {
		f := newFixture(t, 2)
		ids, only := f.editedUnderVersion1()
		must(f.StoreNames(t.Context(), 2, f.how))
		only(0)
		if late { // The first release dropped it, and an import completes that before the names are fetched.
			check(t, f.commit(catalog.Draft{Drop: ids[:1]}))
			f.write("b", nil)
			must(f.ImportFolder(t.Context(), f.path("b")))
		}
		check(t, f.CatchUp(t.Context(), f.how.Fetcher))
		if !late {
			must(f.Drop(ids[0].String()))
			must(f.StoreNames(t.Context(), 2, f.how))
			only(0)
			check(t, f.CatchUp(t.Context(), f.how.Fetcher))
		}
		if got, err := f.Resolve(f.path("a")); err != nil || got[0] != ids[1] {
			t.Errorf("late: %v; the path has %v: %v", late, got, err)
		}
	}
}
