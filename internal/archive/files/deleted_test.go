package files_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// onDisk describes everything under a folder, by relative path.
func onDisk(t *testing.T, root string) map[string]string {
	found := map[string]string{}
	check(t, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch path := filepath.Join(root, name); {
		case err != nil || name == ".":
		case entry.IsDir():
			found[name] = "folder"
		case entry.Type().IsRegular():
			found[name] = string(must(os.ReadFile(path)))
		default:
			found[name] = "link to " + must(os.Readlink(path))
		}
		return err
	}))
	return found
}

// restored places what was imported, and describes what a restore of one folder gives.
func restored(f *archivetest.Fixture, folder string, deleted bool) map[string]string {
	must(place.Place(f.T.Context(), f.Archive, 1, f.How))
	target := f.T.TempDir()
	got := must(files.Restore(f.T.Context(), f.Archive, f.DataPath(folder), target, files.Restoring{Fetcher: f.How.Fetcher, Deleted: deleted}))
	if got.Failed.Count > 0 {
		f.T.Fatalf("%+v", got)
	}
	return onDisk(f.T, target)
}

func wantRestored(f *archivetest.Fixture, folder string, deleted bool, want string) {
	f.T.Helper()
	if got := strings.Join(slices.Sorted(maps.Keys(restored(f, folder, deleted))), " "); got != want {
		f.T.Errorf("restoring %q gives %q, want %q", folder, got, want)
	}
}

func TestRestoreGivesTheFolderAsItWasLastImportedAndNoItemIsLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f, r := archivetest.NewFixture(t, 1), rand.New(rand.NewPCG(seed, 0))
		anyName := func() string {
			return filepath.Join([]string{"a", "b", "a.b"}[r.IntN(3)], []string{"", "a", "b"}[r.IntN(3)], []string{"", "", "c"}[r.IntN(3)])
		}
		var backup func()                         // puts back an older cache
		past := map[mesh.Hash]map[string]string{} // by snapshot
		for round := range 8 {
			for range 5 { // an edit that the folder does not allow is left out
				path := f.DataPath(anyName())
				_ = os.MkdirAll(filepath.Dir(path), 0o755)
				switch r.IntN(6) {
				case 0:
					_ = os.RemoveAll(path)
				case 1:
					_ = os.Rename(f.DataPath(anyName()), path)
				case 2:
					_ = errors.Join(os.RemoveAll(path), os.Symlink("/absent/target", path))
				default:
					_ = errors.Join(os.RemoveAll(path), os.WriteFile(path, fmt.Append(nil, r.IntN(6)), 0o644))
				}
			}
			before := archivetest.Entries(f.Archive)
			f.Reimport()
			if backup != nil {
				must(place.StoreNames(t.Context(), f.Archive, 1, f.How))
				backup()
				check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
			}
			if r.IntN(2) == 0 {
				backup = f.KeepNames()
			}
			for _, file := range before {
				if file.IsRegular() {
					must(f.Listed(file.ID))
				}
			}
			past[must(names.SnapshotAt(f.Archive, f.Now())).ID] = onDisk(t, f.Data)
			if got, want := restored(f, "", false), onDisk(t, f.Data); !maps.Equal(got, want) {
				t.Fatalf("seed %d, round %d: got %v, want %v", seed, round, got, want)
			}
		}
		for snapshot, want := range past {
			target := t.TempDir()
			must(files.Restore(t.Context(), f.Archive, f.Data, target, files.Restoring{Fetcher: f.How.Fetcher, Snapshot: snapshot}))
			if got := onDisk(t, target); !maps.Equal(got, want) {
				t.Errorf("seed %d, snapshot %d: got %v, want %v", seed, snapshot, got, want)
			}
		}
	}
}

func TestAnOldSnapshotRestoresAllButTheItemsThatWereDroppedSince(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	for name, text := range map[string]string{"set/gone": "gone", "set/twin": "kept", "set.txt": "kept"} {
		f.Write(name, []byte(text))
	}
	monday := time.Now().Add(-48 * time.Hour)
	f.Now = func() time.Time { return monday }
	placeTwoCopies(f)
	f.Now = time.Now
	f.Write("set/gone", []byte("a second version"))
	placeTwoCopies(f)
	if got := must(names.DropFolders(t.Context(), f.Archive, f.DataPath("set"))); got.Items != 2 || got.Names.Count != 4 {
		t.Errorf("%+v", got)
	}
	f.WantNames("set.txt")
	_, err := names.SnapshotAt(f.Archive, monday.Add(-time.Minute))
	wantError(t, err, "no snapshot was made by")
	target, old := t.TempDir(), must(names.SnapshotAt(f.Archive, monday.Add(time.Hour))).ID
	got := must(files.Restore(t.Context(), f.Archive, f.DataPath("set"), target, files.Restoring{Fetcher: f.How.Fetcher, Snapshot: old}))
	if got.Files != 1 || got.Failed.Count != 1 || !strings.Contains(got.Failed.First[0].Why, "dropped since") {
		t.Errorf("%+v", got)
	}
}

func TestDeletedFilesKeepTheirNamesAndCanBeRestored(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	for _, name := range []string{"kept", "set/early", "set/late"} {
		f.Write(name, []byte(name))
	}
	f.Reimport()
	wantRestored(f, "", false, "kept set set/early set/late")
	for _, name := range []string{"set/early", "set"} {
		check(t, os.RemoveAll(f.DataPath(name)))
		if got := f.Reimport(); got.Deleted.Count == 0 || got.Unreadable.Count > 0 {
			t.Errorf("%+v", got)
		}
	}
	f.WantNames("kept set/early set/late")
	wantRestored(f, "", false, "kept")
	wantRestored(f, "", true, "kept set set/early set/late")
	wantRestored(f, "set", false, "late")
	wantRestored(f, "set/early", false, "early")
}

func TestAnEmptyFolderIsNotTakenForDeletionsIfItsMountIsUnknown(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.Write("in-use/other", nil)
	check(t, os.Mkdir(f.DataPath("disk"), 0o755))
	manifest := f.Version2(archivetest.FileLine("/disk/films/a", 1, `"mode":33188`), archivetest.FileLine("/in-use/b", 2, `"mode":33188`))
	check(t, os.WriteFile(f.Path(archive.ManifestFile), manifest, 0o600))
	if got := f.Reimport(); got.Unreadable.Count != 2 || got.Deleted.Count != 0 {
		t.Errorf("%+v", got)
	}
}

// No user can read a path that is longer than the system allows, while root can read any folder.
func TestAnUnreadableFolderIsNotTakenForDeletions(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	root := must(os.OpenRoot(f.Data))
	defer root.Close()
	deep := strings.Repeat("/"+strings.Repeat("x", 250), 20)
	check(t, root.MkdirAll(deep[1:], 0o755))
	check(t, os.WriteFile(f.Path(archive.ManifestFile), f.Version2(archivetest.FileLine(deep+"/a", 1, `"mode":33188,"mount":"/"`)), 0o600))
	if got := f.Reimport(); got.Unreadable.Count != 1 || got.Deleted.Count != 0 {
		t.Errorf("%d are unreadable, and %d deleted", got.Unreadable.Count, got.Deleted.Count)
	}
}

func TestAFolderThatIsImportedAnewInsideADeletedOneGetsNoOldFiles(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.Write("out/set/old", []byte("old"))
	f.Write("out/z", []byte("z"))
	f.Reimport()
	wantRestored(f, "out", false, "set set/old z")
	check(t, os.RemoveAll(f.DataPath("out")))
	f.Reimport()
	f.Write("out/set/new/a", []byte("new"))
	must(files.ImportFolder(t.Context(), f.Archive, f.DataPath("out/set")))
	wantRestored(f, "out", false, "set set/new set/new/a z")
}

func TestImportRecordsANewModeOfAnEmptyMountPoint(t *testing.T) {
	f := archivetest.NewFixture(t, 0)
	check(t, os.Mkdir(f.DataPath("volume"), 0o755))
	mountAt(f, "volume", "disk")
	f.Reimport()
	check(t, os.Chmod(f.DataPath("volume"), 0o700))
	f.Reimport()
	if got := archivetest.Entries(f.Archive)[1]; got.Mode&0o777 != 0o700 {
		t.Errorf("%s has the mode %o", got.Path, got.Mode)
	}
}
