package names_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// current returns the entries of a tree, by their paths under the data folder.
func current(f *archivetest.Fixture, name string) (paths []string) {
	check(f.T, names.Tree(f.Archive, f.DataPath(name), func(file names.File) error {
		paths = append(paths, strings.TrimPrefix(file.Path, f.Data))
		return nil
	}))
	return paths
}

func wantTree(f *archivetest.Fixture, name, want string) {
	f.T.Helper()
	if got := strings.Join(current(f, name), " "); got != want {
		f.T.Errorf("the tree at %q is %q, want %q", name, got, want)
	}
}

func TestEveryEditSurvivesAnOlderCacheWhateverTheClockSays(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(f *archivetest.Fixture){
		"new bytes": func(f *archivetest.Fixture) { f.Write("a", []byte("new")) },
		"a new mode": func(f *archivetest.Fixture) {
			check(t, errors.Join(os.Chmod(f.DataPath("a"), 0o600), os.Chmod(f.DataPath("d"), 0o700)))
		},
		"file to folder": func(f *archivetest.Fixture) { check(t, os.Remove(f.DataPath("a"))); f.Write("a/x", nil) },
		"folder to file": func(f *archivetest.Fixture) { check(t, os.RemoveAll(f.DataPath("d"))); f.Write("d", nil) },
		"folder to link": func(f *archivetest.Fixture) {
			check(t, errors.Join(os.Rename(f.DataPath("d"), f.DataPath("e")), os.Symlink("e", f.DataPath("d"))))
		},
		"a dropped name": func(f *archivetest.Fixture) {
			must(names.Drop(t.Context(), f.Archive, f.DataPath("twin")))
			check(t, os.Remove(f.DataPath("twin")))
		},
		"a dropped item": func(f *archivetest.Fixture) {
			must(names.Drop(t.Context(), f.Archive, f.DataPath("d/b")))
			check(t, os.Remove(f.DataPath("d/b")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := archivetest.NewFixture(t, 2)
			f.Write("a", []byte("a"))
			f.Write("twin", []byte("a"))
			f.Write("d/b", []byte("b"))
			f.Now = func() time.Time { return time.Now().Add(24 * time.Hour) }
			placeTwoCopies(f)
			backup := f.KeepNames()
			older := t.TempDir()
			check(t, os.CopyFS(older, os.DirFS(f.Path(names.CacheDir))))
			f.Now = time.Now
			edit(f)
			f.Reimport()
			want := archivetest.Entries(f.Archive)

			overlay(t, f.Path(names.CacheDir), older)
			must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
			if got := archivetest.Entries(f.Archive); !slices.Equal(got, want) {
				t.Errorf("with the older cache unpacked over it:\n%+v\nwant\n%+v", got, want)
			}
			backup()
			check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
			if got := archivetest.Entries(f.Archive); !slices.Equal(got, want) {
				t.Errorf("from the older cache:\n%+v\nwant\n%+v", got, want)
			}
		})
	}
}

func TestAnImportIntoAnOldCacheComesAfterWhatTheMeshHas(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("a", []byte("first"))
	f.Write("kept", []byte("kept"))
	f.Write("twin", []byte("kept"))
	placeTwoCopies(f)
	backup := f.KeepNames()
	for i := range 3 {
		f.Write("a", fmt.Append(nil, i))
		f.Write("d/x", fmt.Append(nil, i))
		f.Reimport()
	}
	must(names.Drop(t.Context(), f.Archive, f.DataPath("twin")))
	must(place.StoreNames(t.Context(), f.Archive, 2, f.How))
	backup()
	last := f.Write("a", []byte("last"))
	check(t, os.RemoveAll(f.DataPath("d")))
	f.Write("d", nil)
	placeTwoCopies(f)
	wantTree(f, "", "/ /a /d /kept")
	if must(names.Resolve(f.Archive, f.DataPath("a")))[0] != last {
		t.Error("the last import was undone")
	}
}

func TestACacheThatWasCutShortDoesNotReplaceTheMeshsNames(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.ImportFiles(3)
	placeTwoCopies(f)
	for _, path := range must(filepath.Glob(f.Path(names.CacheDir) + "/*")) {
		check(t, os.Truncate(path, 100))
		must(place.StoreNames(t.Context(), f.Archive, 2, f.How))
		f.WantNames("0 1 2")
	}
}

func TestADropKnowsOfTheNamesThatTheFolderLacksEvenWithNoProvider(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	id := f.Write("a", []byte("same"))
	placeTwoCopies(f)
	backup := f.KeepNames()
	f.Write("b", []byte("same"))
	placeTwoCopies(f)
	backup()
	f.SetDown(true, 0, 1)
	must(names.Drop(t.Context(), f.Archive, f.DataPath("a")))
	f.WantNames("b")
	f.WantCopies(2, id)
}

func TestAFolderAndALinkOfOneNameGiveTheNewestTree(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.Write("d/old", nil)
	f.Write("d.txt", nil)
	f.Reimport()
	check(t, errors.Join(os.Rename(f.DataPath("d"), f.DataPath("e")), os.Symlink("e", f.DataPath("d"))))
	f.Reimport()
	f.WantNames("d.txt d/old* e/old")
	wantTree(f, "d", "/d")

	// What is imported through the link stays current, in whichever order the two come.
	must(files.ImportFolder(t.Context(), f.Archive, f.DataPath("d")))
	for range 2 {
		f.WantNames("d.txt d/old e/old")
		wantTree(f, "", "/ /d /d.txt /e/ /e/old")
		wantTree(f, "d", "/d/ /d/old")
		check(t, errors.Join(os.Remove(f.DataPath("d")), os.Symlink("./e", f.DataPath("d"))))
		f.Reimport()
	}

	check(t, os.Remove(f.DataPath("d")))
	f.Write("d/new", nil)
	f.Reimport()
	wantTree(f, "", "/ /d.txt /d/ /d/new /d/old /e/ /e/old")
}

func TestDotDotMeansWhatItDoesToTheSystem(t *testing.T) {
	f := archivetest.NewFixture(t, 0)
	top, inner := f.Write("draft", []byte("keep")), f.Write("year/draft", []byte("scrap"))
	f.Write("year/may/x", nil)
	home := filepath.Join(t.TempDir(), "home") // the files are known by a path through this link
	check(t, errors.Join(os.Symlink("year/may", f.DataPath("current")), os.Symlink(f.Data, home)))
	must(files.ImportFolder(t.Context(), f.Archive, home))
	t.Chdir(filepath.Join(home, "current"))
	for name, want := range map[string]mesh.ItemID{"../draft": inner, "../../draft": top, "../gone/../draft": inner, home + "/current/../draft": inner} {
		if got, err := names.Resolve(f.Archive, name); err != nil || got[0] != want {
			t.Errorf("%s is %v, %v", name, got, err)
		}
	}
	if got := must(files.ImportFolder(t.Context(), f.Archive, "..")); got.Files != 2 {
		t.Errorf("importing the parent: %+v", got)
	}
}

func TestAFileIsHashedAgainUntilItHasSettled(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	id := f.Write("a", []byte("final"))
	modified := must(os.Stat(f.DataPath("a"))).ModTime()
	// A write through a mapping leaves other bytes under the same stamp.
	hashedAgain := func(after time.Duration) bool {
		f.Now = func() time.Time { return modified.Add(after) }
		f.Reimport()
		file := archivetest.Entries(f.Archive)[1]
		file.ID = mesh.ItemID{byte(after / time.Second), 1}
		f.PutNames(file)
		f.Now = func() time.Time { return modified.Add(time.Hour) }
		f.Reimport()
		return must(names.Resolve(f.Archive, f.DataPath("a")))[0] == id
	}
	if !hashedAgain(30 * time.Second) {
		t.Error("a stamp was trusted that was taken while pages could be dirty")
	}
	if hashedAgain(time.Hour) != inMemory(t, f.Data) {
		t.Error("a settled file was read again, or one in memory was not")
	}
}

func TestAnyTimeOfModificationIsKept(t *testing.T) {
	t.Parallel()
	for _, year := range []int{1, 1601, 1950, 1970, 2026, 2300, 9999} {
		want, f := time.Date(year, 1, 1, 0, 0, 0, 123, time.UTC), names.File{}
		if f.SetModTime(want); !f.ModTime().Equal(want) {
			t.Errorf("%v became %v", want, f.ModTime())
		}
	}
}

func TestImportRecordsTheStickyBitAndAccessControlLists(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.Write("box/shared", nil)
	// The owner and user 1234 may read and write, and the group nothing.
	const acl = "02000000" + "01000600ffffffff" + "02000600d2040000" + "04000000ffffffff" + "10000600ffffffff" + "20000000ffffffff"
	value := must(hex.DecodeString(acl))
	if err := errors.Join(unix.Setxattr(f.DataPath("box/shared"), files.AccessACL, value, 0), unix.Setxattr(f.DataPath("box"), files.DefaultACL, value, 0)); err != nil {
		t.Skip("the file system has no access control lists:", err)
	}
	check(t, os.Chmod(f.DataPath("box"), fs.ModeSticky|0o777))
	f.Reimport()
	if got := archivetest.Entries(f.Archive); got[0].ACL != "" || got[1].Mode&0o1777 != 0o1777 || got[1].DefaultACL != acl || got[2].ACL != acl {
		t.Errorf("%+v", got)
	}
}

func TestManifestsOfVersion2MergeAndOpenWhole(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	folder := `{"path":"/latest/","size":0,"mode":16877,"modified":5,"imported":10}`
	backup := f.Version2(
		archivetest.FileLine("/clock", 1, `"imported":99`), archivetest.FileLine("/kind", 3, `"imported":10`),
		folder, archivetest.FileLine("/latest/page", 4, `"imported":10`), archivetest.FileLine("/mode", 5, `"mode":33188,"imported":10`))
	newer := f.Version2(
		archivetest.FileLine("/clock", 2, `"imported":20`), archivetest.FileLine("/clock", 1, `"imported":99,"earlier":true`),
		archivetest.FileLine("/kind", 3, `"imported":10,"earlier":true`), archivetest.FileLine("/kind/x", 6, `"imported":20`),
		`{"path":"/latest","size":0,"link":"year","modified":5,"imported":20}`,
		folder, archivetest.FileLine("/latest/page", 4, `"imported":10`), archivetest.FileLine("/mode", 5, `"mode":33152,"imported":10`))
	check(t, os.WriteFile(f.Path(archive.ManifestFile), newer, 0o600))
	want := archivetest.Entries(f.Archive)
	f.StoreManifest(newer)
	check(t, os.WriteFile(f.Path(archive.ManifestFile), backup, 0o600))
	check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
	if got := archivetest.Entries(f.Archive); len(got) != 8 || !slices.Equal(got, want) {
		t.Errorf("merged\n%+v\nwant\n%+v", got, want)
	}
	wantTree(f, "", "/clock /kind/x /latest /mode")

	// A drop that the last release made has no record, so it rests on that release's notes.
	f = archivetest.NewFixture(t, 2)
	stored := f.Version2(archivetest.FileLine("/clock", 2, `"imported":20`), archivetest.FileLine("/dropped", 3, `"imported":20`))
	head := f.StoreManifest(stored)
	part, _ := sealed.KeyOf(f.Secret).SealPart(stored)
	check(t, os.WriteFile(f.Path(archive.ManifestFile), f.Version2(archivetest.FileLine("/clock", 2, `"imported":20`)), 0o600))
	info := must(os.Stat(f.Path(archive.ManifestFile)))
	notes := fmt.Sprintf(`{"merged":{"%s":["%s"]},"local":%q}`, head, part.ID, stamp.Of(f.Path(archive.ManifestFile), info))
	check(t, os.WriteFile(f.Path(names.StoredFile), []byte(notes), 0o600))
	f.Keep(archive.ManifestFile)()
	check(t, os.Chtimes(f.Path(archive.ManifestFile), time.Time{}, info.ModTime()))
	must(place.StoreNames(t.Context(), f.Archive, 2, f.How))
	f.WantNames("clock")
	if heads := must(archive.FindHeads(f.Version)); len(heads) != 0 || f.FileItems() != 1 {
		t.Errorf("the catalog has the heads %v, and %d other items", heads, f.FileItems())
	}
}

func TestWithoutTheKeyACopiedFolderIsKnownToBeCurrentOrNot(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.ImportFiles(1)
	placeTwoCopies(f)
	backup := f.KeepNames()
	f.ImportFiles(2)
	placeTwoCopies(f)
	keyless := must(archive.Open(f.Dir, f.Path("absent.key")))
	f.KeepNames()()
	check(t, names.CatchUp(t.Context(), keyless, f.How.Fetcher))
	backup()
	if err := names.CatchUp(t.Context(), keyless, f.How.Fetcher); !errors.Is(err, deliver.ErrStale) {
		t.Errorf("with an old cache: %v", err)
	}
}

func TestAStoredManifestOfVersion1OpensWhole(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.StoreManifest(fmt.Appendf(nil, "{\"manifest_version\":1}\n{\"path\":%q,\"id\":\"%s\",\"size\":3,\"modified\":5}\n", f.DataPath("a"), mesh.ItemID{1}))
	check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
	f.WantNames("a")
}
