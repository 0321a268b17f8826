package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (f *fixture) path(name string) string { return filepath.Join(f.data, name) }

// names lists the files under the data folder, with a star after earlier versions.
func (f *fixture) names() string {
	var names []string
	check(f.t, f.Entries(func(file File) error {
		if name := strings.TrimPrefix(file.Path, f.data+"/"); file.IsRegular() && file.Earlier {
			names = append(names, name+"*")
		} else if file.IsRegular() {
			names = append(names, name)
		}
		return nil
	}))
	return strings.Join(names, " ")
}

func (f *fixture) wantNames(want string) {
	f.t.Helper()
	if got := f.names(); got != want {
		f.t.Errorf("the manifest has %q, want %q", got, want)
	}
}

func (f *fixture) reimport() *Imported { return must(f.ImportFolder(f.t.Context(), f.data)) }

func TestDroppingAPathKeepsTheOtherPathsToItsBytes(t *testing.T) {
	f := newFixture(t, 1)
	same, other := f.write("a", []byte("same")), f.write("d", []byte("other"))
	f.write("b", []byte("same"))
	f.write("c", []byte("same"))
	f.write("e", []byte("other"))
	f.reimport()
	must(f.Place(t.Context(), 1, f.how))
	if got := must(f.Drop(f.path("a"))); got.Items != 0 || got.Kept.Count != 2 {
		t.Errorf("%+v", got)
	}
	f.wantCopies(1, same)
	f.wantNames("b c d e")
	_, err := f.Drop(f.path("b"), f.path("a"))
	wantError(t, err, "nor the path of an imported file")
	if got := must(f.Drop(f.path("b"), f.path("c"), other.String())); got.Items != 2 || got.Names.Count != 4 || f.Version.Totals().Items != 0 {
		t.Errorf("%+v", got)
	}
	f.wantNames("")
	_, err = f.Drop(other.String())
	wantError(t, err, "not in the catalog")
}

func TestAFileThatIsOverwrittenKeepsItsEarlierVersions(t *testing.T) {
	f := newFixture(t, 1)
	good := f.write("a", []byte("good"))
	f.reimport()
	must(f.Place(t.Context(), 1, f.how))

	// As rsync -t would leave it: the size and the time are the same.
	was := must(os.Stat(f.path("a"))).ModTime()
	damaged := f.write("new", []byte("bad!"))
	check(t, errors.Join(os.Chtimes(f.path("new"), was, was), os.Rename(f.path("new"), f.path("a"))))
	if got := f.reimport(); got.Replaced.Count != 1 || must(f.Resolve(f.path("a")))[0] != damaged {
		t.Errorf("%+v", got)
	}
	f.wantNames("a a*")

	// The damaged version is replaced before it gets a copy, which fails no later place.
	f.write("a", []byte("good"))
	f.reimport()
	f.wantNames("a a*")
	if got := must(f.Place(t.Context(), 1, f.how)); got.Failed.Count != 0 || got.Outdated != 1 {
		t.Errorf("%+v", got)
	}

	f.write("a", []byte("third"))
	f.reimport()
	must(f.Drop(f.path("a")))
	f.wantNames("a* a*")
	f.wantCopies(1, good)
}

func TestAFolderAndAFileOfOneNameAreNeverBothCurrent(t *testing.T) {
	f := newFixture(t, 0)
	f.write("a", []byte("1"))
	f.write("b/c/d", []byte("2"))
	f.write("deleted", []byte("3"))
	f.reimport()
	check(t, os.RemoveAll(f.data))
	f.write("a/x", []byte("4"))
	f.write("b", []byte("5"))
	f.reimport()
	f.wantNames("a* a/x b b/c/d* deleted")
}

func TestAManifestOfVersion1OpensWhole(t *testing.T) {
	f := newFixture(t, 0)
	kept, replaced := mesh.ItemID{1}, mesh.ItemID{2}
	now := f.write("b", []byte("now"))
	check(t, os.WriteFile(f.Path(ManifestFile), []byte(`{"manifest_version":1}
{"path":"`+f.path("a")+`","id":"`+kept.String()+`","size":3,"modified":5}
{"path":"`+f.path("b")+`","id":"`+replaced.String()+`","size":3,"modified":5}
`), 0o600))
	if got := must(f.Resolve(f.path("a"), f.path("b"))); !slices.Equal(got, []mesh.ItemID{kept, replaced}) {
		t.Errorf("%v", got)
	}
	f.reimport()
	f.wantNames("a b b*")
	if got := must(f.Resolve(f.path("a"), f.path("b"))); !slices.Equal(got, []mesh.ItemID{kept, now}) {
		t.Errorf("%v", got)
	}
}
