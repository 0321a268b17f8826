package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// editedUnderVersion1 imports two contents at one path, and returns their IDs, and what
// leaves a manifest of version 1 with only one of them. It starts with the second.
func editedUnderVersion1(f *archivetest.Fixture) (ids []mesh.ItemID, only func(version int)) {
	for _, text := range []string{"one", "two"} {
		ids = append(ids, f.Write("a", []byte(text)))
		f.Reimport()
	}
	only = func(version int) {
		const text = `{"manifest_version":1}` + "\n" + `{"path":%q,"id":"%s","size":3}` + "\n"
		check(f.T, errors.Join(os.RemoveAll(f.Path(names.CacheDir)), os.WriteFile(f.Path(archive.ManifestFile), fmt.Appendf(nil, text, f.DataPath("a"), ids[version]), 0o600)))
	}
	f.UseManifest(nil)
	only(1)
	return ids, only
}

func TestABackupOfVersion1DoesNotBringADroppedPathBack(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	_, only := editedUnderVersion1(f)
	must(names.Drop(t.Context(), f.Archive, f.DataPath("a")))
	must(place.StoreNames(t.Context(), f.Archive, 2, f.How))
	only(0)
	check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
	_, err := names.Resolve(f.Archive, f.DataPath("a"))
	wantError(t, err, "nor the path of an imported file")
}

func TestDroppingWhatABackupOfVersion1HadKeepsTheCurrentVersion(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		f := archivetest.NewFixture(t, 2)
		ids, only := editedUnderVersion1(f)
		must(place.StoreNames(t.Context(), f.Archive, 2, f.How))
		only(0)
		if late { // The first release dropped it, and an import completes that before the names are fetched.
			check(t, f.Commit(catalog.Draft{Drop: ids[:1]}))
			f.Write("b", nil)
			must(files.ImportFolder(t.Context(), f.Archive, f.DataPath("b")))
		}
		check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
		if !late {
			must(names.Drop(t.Context(), f.Archive, ids[0].String()))
			must(place.StoreNames(t.Context(), f.Archive, 2, f.How))
			only(0)
			check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
		}
		if got, err := names.Resolve(f.Archive, f.DataPath("a")); err != nil || got[0] != ids[1] {
			t.Errorf("late: %v; the path has %v: %v", late, got, err)
		}
	}
}
