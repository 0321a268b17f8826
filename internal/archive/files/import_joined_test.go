package files_test

import (
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func copyOfFolder(t *testing.T, dir string) *archive.Archive {
	copied := t.TempDir()
	check(t, os.CopyFS(copied, os.DirFS(dir)))
	return must(archive.Open(copied, ""))
}

// send places and submits what a folder has.
func send(f *archivetest.Fixture, a *archive.Archive) {
	must(place.PlaceWithNames(f.T.Context(), a, 2, f.How))
	must(deliver.Submit(f.T.Context(), a))
}

// recoverFolder reports whether it could read all the names.
func recoverFolder(f *archivetest.Fixture, a *archive.Archive) bool {
	_, err := recovery.Recover(f.T.Context(), a, recovery.Recovery{Fetcher: f.How.Fetcher})
	if !errors.Is(err, names.ErrUnreadNames) {
		check(f.T, err)
	}
	return err == nil
}

// twoFolders returns an archive that has stored some files, and a copy of its folder.
func twoFolders(t *testing.T, stored ...string) (*archivetest.Fixture, *archive.Archive) {
	f := archivetest.NewFounded(t)
	for _, name := range stored {
		f.Write(name, []byte(name))
	}
	f.Reimport()
	send(f, f.Archive)
	return f, copyOfFolder(t, f.Dir)
}

// importUnsent signs so many imports in a folder that its changes outnumber those of the mesh.
func importUnsent(f *archivetest.Fixture, a *archive.Archive, name string) {
	for _, text := range []string{"1", "2", "3", "4", "5", "6", "7", "8", name} {
		f.Write(name, []byte(text))
		must(files.ImportFolder(f.T.Context(), a, f.Data))
	}
}

func TestAnOlderImportThatWasNeverSentDisplacesNoConfirmedOne(t *testing.T) {
	t.Parallel()
	f, other := twoFolders(t, "report", "kind")
	f.Write("passing", []byte("passing"))
	check(t, os.Remove(f.DataPath("kind")))
	f.Write("kind/inner", []byte("inner"))
	importUnsent(f, f.Archive, "report")
	check(t, errors.Join(os.Remove(f.DataPath("passing")), os.RemoveAll(f.DataPath("kind"))))
	f.Write("report", []byte("final"))
	f.Write("kind", []byte("a file again"))
	must(files.ImportFolder(t.Context(), other, f.Data))
	send(f, other)
	recoverFolder(f, f.Archive)
	send(f, f.Archive)
	wantContents(f, "", onDisk(t, f.Data))
}

func TestAnOlderImportThatWasNeverSentUndoesNoDrop(t *testing.T) {
	t.Parallel()
	for _, byID := range []bool{true, false} {
		f, other := twoFolders(t, "private", "stays")
		importUnsent(f, f.Archive, "private")
		name := must(names.Resolve(other, f.DataPath("private")))[0].String()
		if !byID {
			name = f.DataPath("private")
			f.Write("private", []byte("bytes that the other folder never saw"))
			f.Reimport()
		}
		must(names.Drop(t.Context(), other, name))
		send(f, other)
		recoverFolder(f, f.Archive)
		if send(f, f.Archive); f.FileItems() != 1 {
			t.Errorf("after a drop of %s, %d files are listed", name, f.FileItems())
		}
		wantRestored(f, "", false, "stays")
	}
}

func TestAnImportThatCouldNotReadTheNewestSnapshotStillDeletes(t *testing.T) {
	t.Parallel()
	for _, unread := range []int{1, 3} { // either history may be the longer
		f, other := twoFolders(t, "changed", "stays")
		for i := range unread {
			f.Write("changed", []byte{byte(i)})
			f.Write("added/file", []byte("added"))
			must(files.ImportFolder(t.Context(), other, f.Data))
		}
		send(f, other)
		f.SetDown(true, 0, 1)
		recoverFolder(f, f.Archive)
		check(t, errors.Join(os.Remove(f.DataPath("changed")), os.RemoveAll(f.DataPath("added"))))
		f.Reimport()
		f.Reimport()
		f.SetDown(false, 0, 1)
		send(f, f.Archive)
		wantRestored(f, "", false, "stays")
		wantRestored(f, "", true, "added added/file changed stays")
	}
}

func TestRestoreNamesAPathIfOnlyAClockPutsAnUnsentImportAfterAConfirmedOne(t *testing.T) {
	t.Parallel()
	f, other := twoFolders(t, "both", "one")
	f.Write("both", []byte("confirmed"))
	must(files.ImportFolder(t.Context(), other, f.Data))
	send(f, other)
	for _, name := range []string{"both", "one", "new"} {
		f.Write(name, []byte("unsent "+name))
	}
	f.Now = func() time.Time { return time.Now().Add(time.Minute) }
	f.Reimport()
	recoverFolder(f, f.Archive)
	send(f, f.Archive)
	got, report := tryRestore(f, "")
	if want := (map[string]string{"both": "confirmed", "one": "unsent one", "new": "unsent new"}); !maps.Equal(got, want) {
		t.Errorf("restore gives %q, want %q", got, want)
	}
	if report.Failed.Count != 1 || report.Failed.First[0].What != f.DataPath("both") {
		t.Errorf("%+v", report.Failed)
	}
	f.Reimport()
	wantContents(f, "", onDisk(t, f.Data))
}

func TestADropEndsAnotherFoldersUnsentImportWhicheverHistoryIsLonger(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ stopAt, importsBehind uint64 }{{2, 0}, {2, 3}, {0, 3}} {
		f, other := twoFolders(t, "set/old", "stays")
		private := f.Write("set/private", []byte("private"))
		importUntil(t, f.Archive, f.DataPath("set"), c.stopAt)
		must(names.DropFolders(t.Context(), other, f.DataPath("set")))
		send(f, other)
		f.SetDown(true, 0, 1)
		recoverFolder(f, f.Archive)
		for range c.importsBehind {
			importPaths(f, "stays")
		}
		f.SetDown(false, 0, 1)
		if send(f, f.Archive); names.Holders(f.Archive, private) > 0 {
			t.Errorf("%+v: the file is uploaded", c)
		}
		wantRestored(f, "", false, "stays")
	}
}

func TestAnImportThatIsSetAsideKeepsBytesThatWereDroppedBeforeIt(t *testing.T) {
	t.Parallel()
	f, _ := twoFolders(t, "again", "stays")
	must(names.Drop(t.Context(), f.Archive, f.DataPath("again")))
	send(f, f.Archive)
	other := copyOfFolder(t, f.Dir)
	check(t, errors.Join(archivetest.Touch(f.Archive, 1), archivetest.Touch(f.Archive, 2), archivetest.Touch(other, 3)))
	f.Reimport()
	send(f, other)
	recoverFolder(f, f.Archive)
	send(f, f.Archive)
	wantRestored(f, "", false, "again stays")
}

func TestAnImportFailsIfAnItemThatItFoundListedIsDroppedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, itsOwn := range []bool{true, false} {
		f := archivetest.NewFixture(t, 1)
		ids := map[bool]mesh.ItemID{true: f.Write("film", []byte("film")), false: {1}}
		for _, id := range ids {
			check(t, f.Commit(catalog.Draft{Items: slices.Values([]catalog.Item{{ID: id, Size: 4}})}))
		}
		other := must(archive.Open(f.Dir, ""))
		drop := sync.OnceValue(func() error {
			return errors.Join(other.Begin(), other.Commit(catalog.Draft{Drop: []mesh.ItemID{ids[itsOwn]}}), other.Close())
		})
		f.Progress = func(_, _ uint64) { _ = drop() }
		_, err := files.ImportFolder(t.Context(), f.Archive, f.Data)
		if check(t, drop()); (err != nil) != itsOwn {
			t.Errorf("its own item was dropped: %v, and the import gives: %v", itsOwn, err)
		}
		f.Reimport()
		wantRestored(f, "", false, "film")
	}
}
