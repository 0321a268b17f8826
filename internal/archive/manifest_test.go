package archive

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// keep copies some of the folder's files, and returns what puts them back as new files.
func (f *fixture) keep(names ...string) (putBack func()) {
	kept := map[string][]byte{}
	for _, name := range names {
		kept[name] = must(os.ReadFile(f.Path(name)))
	}
	return func() {
		for name, data := range kept {
			check(f.t, errors.Join(os.Remove(f.Path(name)), os.WriteFile(f.Path(name), data, 0o600)))
		}
	}
}

// current returns the entries of a tree, by their paths under the data folder.
func (f *fixture) current(name string) (paths []string) {
	check(f.t, f.tree(f.path(name), func(file File) error {
		paths = append(paths, strings.TrimPrefix(file.Path, f.data))
		return nil
	}))
	return paths
}

func (f *fixture) wantTree(name, want string) {
	f.t.Helper()
	if got := strings.Join(f.current(name), " "); got != want {
		f.t.Errorf("the tree at %q is %q, want %q", name, got, want)
	}
}

func TestEveryEditSurvivesAMergeWithAnOlderCopyWhateverTheClockSays(t *testing.T) {
	for name, edit := range map[string]func(f *fixture){
		"new bytes":      func(f *fixture) { f.write("a", []byte("new")) },
		"a new mode":     func(f *fixture) { check(t, errors.Join(os.Chmod(f.path("a"), 0o600), os.Chmod(f.path("d"), 0o700))) },
		"file to folder": func(f *fixture) { check(t, os.Remove(f.path("a"))); f.write("a/x", nil) },
		"folder to file": func(f *fixture) { check(t, os.RemoveAll(f.path("d"))); f.write("d", nil) },
		"folder to link": func(f *fixture) {
			check(t, errors.Join(os.Rename(f.path("d"), f.path("e")), os.Symlink("e", f.path("d"))))
		},
		"a dropped name": func(f *fixture) { must(f.Drop(f.path("twin"))); check(t, os.Remove(f.path("twin"))) },
		"a dropped item": func(f *fixture) { must(f.Drop(f.path("d/b"))); check(t, os.Remove(f.path("d/b"))) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			f.write("a", []byte("a"))
			f.write("twin", []byte("a"))
			f.write("d/b", []byte("b"))
			f.Now = func() time.Time { return time.Now().Add(24 * time.Hour) }
			f.place()
			backup := f.keep(ManifestFile, storedFile)
			f.Now = time.Now
			edit(f)
			f.reimport()
			want := entries(f.Archive)

			check(t, os.Remove(f.Path(storedFile))) // so the older copy in the mesh is merged again
			must(f.PlaceWithNames(t.Context(), 2, f.how))
			if got := entries(f.Archive); !slices.Equal(got, want) {
				t.Errorf("after merging the older copy:\n%+v\nwant\n%+v", got, want)
			}
			backup()
			check(t, f.CatchUp(t.Context(), f.how.Fetcher))
			if got := entries(f.Archive); !slices.Equal(got, want) {
				t.Errorf("after merging into the older copy:\n%+v\nwant\n%+v", got, want)
			}
		})
	}
}

func TestAnImportIntoAnOldManifestComesAfterWhatTheMeshHas(t *testing.T) {
	f := newFixture(t, 2)
	f.write("a", []byte("first"))
	f.write("kept", []byte("kept"))
	f.write("twin", []byte("kept"))
	f.place()
	backup := f.keep(ManifestFile, storedFile)
	for i := range 3 {
		f.write("a", fmt.Append(nil, i))
		f.write("d/x", fmt.Append(nil, i))
		f.reimport()
	}
	must(f.Drop(f.path("twin")))
	must(f.StoreNames(t.Context(), 2, f.how))
	backup()
	last := f.write("a", []byte("last"))
	check(t, os.RemoveAll(f.path("d")))
	f.write("d", nil)
	f.place()
	f.wantTree("", "/ /a /d /kept /twin")
	if must(f.Resolve(f.path("a")))[0] != last {
		t.Error("the last import was undone")
	}
}

func TestAManifestThatWasCutShortDoesNotReplaceTheMeshsNames(t *testing.T) {
	f := newFixture(t, 2)
	f.importFiles(3)
	f.place()
	lines := strings.SplitAfter(string(must(os.ReadFile(f.Path(ManifestFile)))), "\n")
	check(t, os.WriteFile(f.Path(ManifestFile), []byte(strings.Join(lines[:3], "")), 0o600))
	must(f.StoreNames(t.Context(), 2, f.how))
	f.wantNames("0 1 2")
}

func TestNothingIsDroppedWhileTheMeshHasNamesThatTheFolderLacks(t *testing.T) {
	f := newFixture(t, 2)
	id := f.write("a", []byte("same"))
	f.place()
	backup := f.keep(ManifestFile, storedFile)
	f.write("b", []byte("same"))
	f.place()
	backup()
	f.setDown(true, 0, 1)
	if err := f.CatchUp(t.Context(), f.how.Fetcher); !errors.Is(err, ErrStale) {
		t.Errorf("catching up with no provider: %v", err)
	}
	if _, err := f.Drop(f.path("a")); !errors.Is(err, ErrUnreadNames) {
		t.Errorf("dropping: %v", err)
	}
	f.setDown(false, 0, 1)
	check(t, f.CatchUp(t.Context(), f.how.Fetcher))
	must(f.Drop(f.path("a")))
	f.wantNames("b")
	f.wantCopies(2, id)

	// Names whose holders are gone for good can be given up.
	backup()
	must(f.Drop(must(f.unmergedHeads())[0].String()))
	must(f.Drop(f.path("a")))
}

func TestAFolderAndALinkOfOneNameGiveTheNewestTree(t *testing.T) {
	f := newFixture(t, 0)
	f.write("d/old", nil)
	f.write("d.txt", nil)
	f.reimport()
	check(t, errors.Join(os.Rename(f.path("d"), f.path("e")), os.Symlink("e", f.path("d"))))
	f.reimport()
	f.wantNames("d.txt d/old* e/old")
	f.wantTree("d", "/d")

	// What is imported through the link stays current, in whichever order the two come.
	must(f.ImportFolder(t.Context(), f.path("d")))
	for range 2 {
		f.wantNames("d.txt d/old e/old")
		f.wantTree("", "/ /d /d.txt /e/ /e/old")
		f.wantTree("d", "/d/ /d/old")
		check(t, errors.Join(os.Remove(f.path("d")), os.Symlink("./e", f.path("d"))))
		f.reimport()
	}

	check(t, os.Remove(f.path("d")))
	f.write("d/new", nil)
	f.reimport()
	f.wantTree("", "/ /d.txt /d/ /d/new /d/old /e/ /e/old")
}

func TestDotDotMeansWhatItDoesToTheSystem(t *testing.T) {
	f := newFixture(t, 0)
	top, inner := f.write("draft", []byte("keep")), f.write("year/draft", []byte("scrap"))
	f.write("year/may/x", nil)
	home := filepath.Join(t.TempDir(), "home") // the files are known by a path through this link
	check(t, errors.Join(os.Symlink("year/may", f.path("current")), os.Symlink(f.data, home)))
	must(f.ImportFolder(t.Context(), home))
	t.Chdir(filepath.Join(home, "current"))
	for name, want := range map[string]mesh.ItemID{"../draft": inner, "../../draft": top, "../gone/../draft": inner, home + "/current/../draft": inner} {
		if got, err := f.Resolve(name); err != nil || got[0] != want {
			t.Errorf("%s is %v, %v", name, got, err)
		}
	}
	if got := must(f.ImportFolder(t.Context(), "..")); got.Files != 2 {
		t.Errorf("importing the parent: %+v", got)
	}
}

func TestAFileIsHashedAgainUntilItHasSettled(t *testing.T) {
	f := newFixture(t, 0)
	id := f.write("a", []byte("final"))
	modified := must(os.Stat(f.path("a"))).ModTime()
	// A write through a mapping leaves other bytes under the same stamp.
	hashedAgain := func(after time.Duration) bool {
		f.Now = func() time.Time { return modified.Add(after) }
		f.reimport()
		text := strings.ReplaceAll(string(must(os.ReadFile(f.Path(ManifestFile)))), id.String(), mesh.ItemID{byte(after / time.Second), 1}.String())
		check(t, os.WriteFile(f.Path(ManifestFile), []byte(text), 0o600))
		f.Now = func() time.Time { return modified.Add(time.Hour) }
		f.reimport()
		return must(f.Resolve(f.path("a")))[0] == id
	}
	if !hashedAgain(30 * time.Second) {
		t.Error("a stamp was trusted that was taken while pages could be dirty")
	}
	if hashedAgain(time.Hour) != inMemory(f.data) {
		t.Error("a settled file was read again, or one in memory was not")
	}
}

func TestAnyTimeOfModificationIsKept(t *testing.T) {
	for _, year := range []int{1, 1601, 1950, 1970, 2026, 2300, 9999} {
		want, f := time.Date(year, 1, 1, 0, 0, 0, 123, time.UTC), File{}
		if f.setModTime(want); !f.ModTime().Equal(want) {
			t.Errorf("%v became %v", want, f.ModTime())
		}
	}
}

func TestImportRecordsTheStickyBitAndAccessControlLists(t *testing.T) {
	f := newFixture(t, 0)
	f.write("box/shared", nil)
	// The owner and user 1234 may read and write, and the group nothing.
	const acl = "02000000" + "01000600ffffffff" + "02000600d2040000" + "04000000ffffffff" + "10000600ffffffff" + "20000000ffffffff"
	value := must(hex.DecodeString(acl))
	if err := errors.Join(unix.Setxattr(f.path("box/shared"), accessACL, value, 0), unix.Setxattr(f.path("box"), defaultACL, value, 0)); err != nil {
		t.Skip("the file system has no access control lists:", err)
	}
	check(t, os.Chmod(f.path("box"), fs.ModeSticky|0o777))
	f.reimport()
	if got := entries(f.Archive); got[0].ACL != "" || got[1].Mode&0o1777 != 0o1777 || got[1].DefaultACL != acl || got[2].ACL != acl {
		t.Errorf("%+v", got)
	}
}

// version2 returns a manifest as the last release wrote it, with paths under the data folder.
func (f *fixture) version2(lines ...string) []byte {
	return []byte(strings.ReplaceAll(`{"manifest_version":2}`+"\n"+strings.Join(lines, "\n")+"\n", `"path":"`, `"path":"`+f.data))
}

func fileLine(path string, id byte, rest string) string {
	return fmt.Sprintf(`{"path":%q,"id":"%s","size":1,"modified":5,%s}`, path, mesh.ItemID{id}, rest)
}

func TestManifestsOfVersion2MergeAndOpenWhole(t *testing.T) {
	f := newFixture(t, 2)
	folder := `{"path":"/latest/","size":0,"mode":16877,"modified":5,"imported":10}`
	backup := f.version2(
		fileLine("/clock", 1, `"imported":99`), fileLine("/kind", 3, `"imported":10`),
		folder, fileLine("/latest/page", 4, `"imported":10`), fileLine("/mode", 5, `"mode":33188,"imported":10`))
	newer := f.version2(
		fileLine("/clock", 2, `"imported":20`), fileLine("/clock", 1, `"imported":99,"earlier":true`),
		fileLine("/kind", 3, `"imported":10,"earlier":true`), fileLine("/kind/x", 6, `"imported":20`),
		`{"path":"/latest","size":0,"link":"year","modified":5,"imported":20}`,
		folder, fileLine("/latest/page", 4, `"imported":10`), fileLine("/mode", 5, `"mode":33152,"imported":10`))
	check(t, os.WriteFile(f.Path(ManifestFile), newer, 0o600))
	want := entries(f.Archive)
	head := f.storeAsItIs(newer)
	check(t, os.WriteFile(f.Path(ManifestFile), backup, 0o600))
	check(t, f.CatchUp(t.Context(), f.how.Fetcher))
	if got := entries(f.Archive); len(got) != 8 || !slices.Equal(got, want) {
		t.Errorf("merged\n%+v\nwant\n%+v", got, want)
	}
	f.wantTree("", "/clock /kind/x /latest /mode")

	// A drop that the last release made has no record, so it rests on that release's notes.
	check(t, os.WriteFile(f.Path(ManifestFile), f.version2(fileLine("/clock", 2, `"imported":20`)), 0o600))
	info := must(os.Stat(f.Path(ManifestFile)))
	notes := fmt.Sprintf(`{"merged":{"%s":[]},"local":%q}`, head, stamp.Of(info))
	check(t, os.WriteFile(f.Path(storedFile), []byte(notes), 0o600))
	f.keep(ManifestFile)()
	check(t, os.Chtimes(f.Path(ManifestFile), time.Time{}, info.ModTime()))
	must(f.StoreNames(t.Context(), 2, f.how))
	f.wantNames("clock")
	if heads := slices.Collect(maps.Keys(must(f.loadStored()).Merged)); len(heads) != 1 || heads[0] == head {
		t.Errorf("the stored manifests are %v", heads)
	}
}

func TestWithoutTheKeyACopiedFolderIsKnownToBeCurrentOrNot(t *testing.T) {
	f := newFixture(t, 2)
	f.importFiles(1)
	f.place()
	backup := f.keep(ManifestFile)
	f.importFiles(2)
	f.place()
	head, _ := f.storedNames()
	keyless := must(Open(f.dir, f.Path("absent.key")))
	f.keep(ManifestFile, storedFile)()
	check(t, keyless.CatchUp(t.Context(), f.how.Fetcher))
	backup()
	if err := keyless.CatchUp(t.Context(), f.how.Fetcher); !errors.Is(err, ErrStale) {
		t.Errorf("with an old manifest: %v", err)
	}
	check(t, os.WriteFile(f.Path(storedFile), fmt.Appendf(nil, `{"merged":{"%s":[]},"local":"1-2-3"}`, head), 0o600))
	check(t, keyless.CatchUp(t.Context(), f.how.Fetcher))
}

func TestAStoredManifestOfVersion1OpensWhole(t *testing.T) {
	f := newFixture(t, 2)
	f.storeAsItIs(fmt.Appendf(nil, "{\"manifest_version\":1}\n{\"path\":%q,\"id\":\"%s\",\"size\":3,\"modified\":5}\n", f.path("a"), mesh.ItemID{1}))
	check(t, f.CatchUp(t.Context(), f.how.Fetcher))
	f.wantNames("a")
}
