package names_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestDroppingAPathKeepsTheOtherPathsToItsBytes(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	same, other := f.Write("a", []byte("same")), f.Write("d", []byte("other"))
	f.Write("b", []byte("same"))
	f.Write("c", []byte("same"))
	f.Write("e", []byte("other"))
	f.Reimport()
	must(place.Place(t.Context(), f.Archive, 1, f.How))
	if got := must(names.Drop(t.Context(), f.Archive, f.DataPath("a"))); got.Items != 0 || got.Kept.Count != 2 {
		t.Errorf("%+v", got)
	}
	f.WantCopies(1, same)
	f.WantNames("b c d e")
	_, err := names.Drop(t.Context(), f.Archive, f.DataPath("b"), f.DataPath("a"))
	wantError(t, err, "nor the path of an imported file")
	if got := must(names.Drop(t.Context(), f.Archive, f.DataPath("b"), f.DataPath("c"), other.String())); got.Items != 2 || got.Names.Count != 4 || f.FileItems() != 0 {
		t.Errorf("%+v", got)
	}
	f.WantNames("")
	_, err = names.Drop(t.Context(), f.Archive, other.String())
	wantError(t, err, "not in the catalog")
}

func TestAFileThatIsOverwrittenKeepsItsEarlierVersions(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	good := f.Write("a", []byte("good"))
	f.Reimport()
	must(place.Place(t.Context(), f.Archive, 1, f.How))

	// As rsync -t would leave it: the size and the time are the same.
	was := must(os.Stat(f.DataPath("a"))).ModTime()
	damaged := f.Write("new", []byte("bad!"))
	check(t, errors.Join(os.Chtimes(f.DataPath("new"), was, was), os.Rename(f.DataPath("new"), f.DataPath("a"))))
	if got := f.Reimport(); got.Replaced.Count != 1 || must(names.Resolve(f.Archive, f.DataPath("a")))[0] != damaged {
		t.Errorf("%+v", got)
	}
	f.WantNames("a a*")

	// The damaged version is replaced before it gets a copy, which fails no later place.
	f.Write("a", []byte("good"))
	f.Reimport()
	f.WantNames("a a*")
	if got := must(place.Place(t.Context(), f.Archive, 1, f.How)); got.Failed.Count != 0 || got.Outdated != 1 {
		t.Errorf("%+v", got)
	}

	f.Write("a", []byte("third"))
	f.Reimport()
	must(names.Drop(t.Context(), f.Archive, f.DataPath("a")))
	f.WantNames("a* a*")
	f.WantCopies(1, good)
}

func TestAFolderAndAFileOfOneNameAreNeverBothCurrent(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.Write("a", []byte("1"))
	f.Write("b/c/d", []byte("2"))
	f.Write("deleted", []byte("3"))
	f.Reimport()
	check(t, os.RemoveAll(f.Data))
	f.Write("a/x", []byte("4"))
	f.Write("b", []byte("5"))
	f.Reimport()
	f.WantNames("a* a/x b b/c/d* deleted")
}

func TestAManifestOfVersion1OpensWhole(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	kept, replaced := mesh.ItemID{1}, mesh.ItemID{2}
	now := f.Write("b", []byte("now"))
	check(t, os.WriteFile(f.Path(archive.ManifestFile), []byte(`{"manifest_version":1}
{"path":"`+f.DataPath("a")+`","id":"`+kept.String()+`","size":3,"modified":5}
{"path":"`+f.DataPath("b")+`","id":"`+replaced.String()+`","size":3,"modified":5}
`), 0o600))
	if got := must(names.Resolve(f.Archive, f.DataPath("a"), f.DataPath("b"))); !slices.Equal(got, []mesh.ItemID{kept, replaced}) {
		t.Errorf("%v", got)
	}
	must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{AssumeDeleted: true})) // the manifest names no disk
	f.WantNames("a b b*")
	if got := must(names.Resolve(f.Archive, f.DataPath("a"), f.DataPath("b"))); !slices.Equal(got, []mesh.ItemID{kept, now}) {
		t.Errorf("%v", got)
	}
}
