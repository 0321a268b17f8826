package files_test

import (
	"context"
	"errors"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
)

// importUntil imports a folder, and interrupts that once it has read so many files. It reports whether the import finished.
func importUntil(t *testing.T, a *archive.Archive, root string, count uint64) (finished bool) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	defer func(usual func(_, _ uint64)) { a.Progress = usual }(a.Progress)
	a.Progress = func(read, _ uint64) {
		if read == count {
			interrupt()
		}
	}
	_, err := files.Import(ctx, a, root, files.Importing{AssumeDeleted: true})
	if !errors.Is(err, context.Canceled) {
		check(t, err)
	}
	return err == nil
}

// settled sets the clock ahead, so that an unchanged file is not read twice.
func settled(f *archivetest.Fixture) *archivetest.Fixture {
	f.Now = func() time.Time { return time.Now().Add(time.Hour) }
	return f
}

// tryRestore describes what a restore gives, which may fail for some paths.
func tryRestore(f *archivetest.Fixture, folder string) (map[string]string, *files.Restored) {
	target := f.T.TempDir()
	got := must(files.Restore(f.T.Context(), f.Archive, f.DataPath(folder), target, files.Restoring{Fetcher: f.How.Fetcher}))
	return onDisk(f.T, target), got
}

func TestAnInterruptedImportLeavesTheLastFinishedOneToRestore(t *testing.T) {
	t.Parallel()
	f := settled(archivetest.NewFixture(t, 1))
	for _, name := range []string{"changed", "file", "folder/x", "incoming/x", "linked/x", "stays"} {
		f.Write(name, []byte(name))
	}
	f.Reimport()
	want := restored(f, "", false)
	for _, name := range []string{"file", "folder", "linked"} {
		check(t, os.RemoveAll(f.DataPath(name)))
	}
	for _, name := range []string{"changed", "file/x", "folder"} {
		f.Write(name, []byte("new "+name))
	}
	check(t, errors.Join(os.Rename(f.DataPath("incoming"), f.DataPath("tidied")), os.Symlink("/absent", f.DataPath("linked"))))
	for count := range uint64(5) {
		if importUntil(t, f.Archive, f.Data, count+1) {
			t.Fatal("the import finished")
		}
		if got, report := tryRestore(f, ""); !maps.Equal(got, want) || report.Failed.Count > 0 {
			t.Fatalf("stopped at file %d, restore gives %q: %+v", count+1, got, report.Failed)
		}
	}
	wantContents(f, "", want) // which places first
	if got := must(names.Publish(t.Context(), f.Archive, publication.Request{Folder: f.Data, Name: "data"})); got.Files != 6 {
		t.Errorf("%d files are published", got.Files)
	}
	f.Reimport()
	wantContents(f, "", onDisk(t, f.Data))
}

func TestAFolderWhoseOnlyImportWasInterruptedIsRestoredWithAFailure(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.Write("a", []byte("a"))
	importUntil(t, f.Archive, f.Data, 1)
	must(place.PlaceWithNames(t.Context(), f.Archive, 1, f.How))
	if got, report := tryRestore(f, ""); got["a"] != "a" || report.Failed.Count != 1 || !strings.Contains(report.Failed.First[0].Why, "interrupted") {
		t.Errorf("restore gives %q: %+v", got, report.Failed)
	}
	_, err := names.Publish(t.Context(), f.Archive, publication.Request{Folder: f.Data, Name: "data"})
	wantError(t, err, "interrupted")
	f.Reimport()
	wantRestored(f, "", false, "a")
	f.WantNames("a")
}

func TestWhatAnInterruptedImportReadCanBePlacedRestoredAndDropped(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	first := f.Write("changed", []byte("first"))
	f.Reimport()
	wantRestored(f, "", false, "changed")
	second, added := f.Write("changed", []byte("second")), f.Write("added", []byte("added"))
	importUntil(t, f.Archive, f.Data, 2)
	must(place.PlaceWithNames(t.Context(), f.Archive, 1, f.How))
	f.WantCopies(1, first, second, added)
	wantContents(f, "", map[string]string{"changed": "first"})
	wantRestored(f, "", true, "added changed")
	if got := must(names.Resolve(f.Archive, f.DataPath("changed"))); len(got) != 1 || got[0] != first {
		t.Errorf("the path stands for %v", got)
	}
	if got := must(names.Drop(t.Context(), f.Archive, f.DataPath("changed"))); got.Items != 2 {
		t.Errorf("%+v", got)
	}
}

// The last release kept the marks of an interrupted import, and the next import gave the rest a later time.
func TestADeletedFolderThatTwoImportsMarkedComesBackWhole(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	for _, name := range []string{"a", "b", "long gone"} {
		f.Write(name, []byte(name))
	}
	f.Reimport()
	entries := archivetest.Entries(f.Archive)
	for i, at := range []int64{20, 20, 30, 10} {
		entries[i].Deleted = at
	}
	wantRestored(f, "", false, "a b long gone")
	f.PutNames(entries...)
	wantRestored(f, "", false, "a b")
}

func TestAFolderThatIsDeletedAfterTheClockWentBackGetsNoOlderFiles(t *testing.T) {
	t.Parallel()
	f := settled(archivetest.NewFixture(t, 1))
	f.Write("set/early", []byte("early"))
	f.Write("set/inner/late", []byte("late"))
	f.Reimport()
	wantRestored(f, "set", false, "early inner inner/late")
	check(t, os.Remove(f.DataPath("set/early")))
	f.Reimport()
	f.Now = time.Now
	check(t, os.RemoveAll(f.DataPath("set")))
	f.Reimport()
	wantRestored(f, "set", false, "inner inner/late")
}

func TestAnImportThatWasNeverSignedHidesNoStoredVersion(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.Write("a", []byte("placed"))
	f.Reimport()
	wantRestored(f, "", false, "a")
	f.Write("a", []byte("changed"))
	unblock := f.Obstruct(f.Store.Head().Seq + 1)
	if _, err := files.ImportFolder(t.Context(), f.Archive, f.Data); err == nil {
		t.Fatal("the import signed")
	}
	unblock()
	check(t, names.Recover(t.Context(), f.Archive, f.How.Fetcher))
	if got, report := tryRestore(f, ""); got["a"] != "placed" || report.Failed.Count != 1 {
		t.Errorf("restore gives %q: %+v", got, report.Failed)
	}
}

func TestWhatOnlyAnInterruptedImportReadIsNotListedOnceItIsFoundGone(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.Write("placed", []byte("placed"))
	importUntil(t, f.Archive, f.Data, 1)
	must(place.PlaceWithNames(t.Context(), f.Archive, 1, f.How))
	private := f.Write("private", []byte("private"))
	importUntil(t, f.Archive, f.Data, 2)
	check(t, errors.Join(os.Remove(f.DataPath("placed")), os.Remove(f.DataPath("private"))))
	f.Write("stays", []byte("stays"))
	f.Reimport()
	if _, listed, err := f.Version.Item(private); listed || err != nil {
		t.Errorf("listed: %v, %v", listed, err)
	}
	f.Write("private", []byte("private"))
	must(place.PlaceWithNames(t.Context(), f.Archive, 1, f.How))
	if names.Holders(f.Archive, private) > 0 {
		t.Error("the file is uploaded")
	}
	wantRestored(f, "", true, "placed stays")
}
