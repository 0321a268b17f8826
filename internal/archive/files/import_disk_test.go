package files_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// mountAt makes a folder count as a mount point. The returned function puts an empty one in its place, as another disk.
func mountAt(f *archivetest.Fixture, name string) (swap func()) {
	system := *files.MountPoints
	f.T.Cleanup(func() { *files.MountPoints = system })
	mounts := map[string]bool{"/": true, filepath.Join(must(filepath.EvalSymlinks(f.Data)), name): true}
	*files.MountPoints = func() map[string]bool { return mounts }
	return func() {
		check(f.T, errors.Join(os.Rename(f.DataPath(name), filepath.Join(f.T.TempDir(), name)), os.Mkdir(f.DataPath(name), 0o755)))
	}
}

func TestAnotherDiskAtTheMountPointIsNotImported(t *testing.T) {
	for _, root := range []string{"", "usb", "usb/films"} {
		f := archivetest.NewFixture(t, 1)
		swap := mountAt(f, "usb")
		f.Write("usb/films/a", []byte("a"))
		f.Write("usb/films/b", []byte("b"))
		f.Reimport()
		want := restored(f, "", false)
		swap()
		f.Write("usb/films/a", []byte("another film of that name"))
		f.Write("usb/films/private", []byte("private"))
		if got := importPaths(f, root); got.Unreadable.Count != 1 || got.NewItems != 0 || got.Deleted.Count != 0 {
			t.Errorf("importing %q: %+v", root, got)
		}
		wantContents(f, "", want)
		must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{AssumeDeleted: true}))
		if wantContents(f, "", onDisk(t, f.Data)); f.Reimport().Unreadable.Count > 0 {
			t.Error("the disk is still refused")
		}
	}
}

func TestADiskThatTheLastReleaseImportedIsKnownByItsFiles(t *testing.T) {
	f := archivetest.NewFixture(t, 1)
	swap := mountAt(f, "usb")
	f.Write("usb/a", []byte("a"))
	f.Write("usb/b", []byte("b"))
	forgetDisks := func() {
		entries := archivetest.Entries(f.Archive)
		entries[0].Stamp, entries[1].Stamp = "", ""
		f.PutNames(entries...)
	}
	f.Reimport()
	wantRestored(f, "usb", false, "a b")
	forgetDisks()
	check(t, os.Remove(f.DataPath("usb/a")))
	if got := f.Reimport(); got.Unreadable.Count != 0 || got.Deleted.Count != 1 {
		t.Errorf("on the same disk: %+v", got)
	}
	forgetDisks()
	swap()
	f.Write("usb/stray", nil)
	if got := f.Reimport(); got.Unreadable.Count != 1 {
		t.Errorf("on another disk: %+v", got)
	}
	wantRestored(f, "usb", false, "b")
}

func TestAWholeCopyOfADiskIsTakenForIt(t *testing.T) {
	f := archivetest.NewFixture(t, 1)
	swap := mountAt(f, "usb")
	fill := func() {
		f.Write("usb/a", []byte("a"))
		check(t, os.Chtimes(f.DataPath("usb/a"), time.Time{}, time.Unix(1e9, 0)))
	}
	fill()
	f.Reimport()
	swap()
	fill()
	f.Write("usb/new", []byte("new"))
	if got := f.Reimport(); got.Unreadable.Count != 0 || got.NewItems != 1 {
		t.Errorf("%+v", got)
	}
}

func TestAnImportThatLackedADiskDeletesNothingOfItWhenHistoriesJoin(t *testing.T) {
	for _, knewDisk := range []bool{true, false} {
		f := archivetest.NewFounded(t)
		swap := mountAt(f, "usb")
		if f.Write("local", []byte("local")); knewDisk {
			f.Write("usb/a", []byte("a"))
		}
		f.Reimport()
		send(f, f.Archive)
		other := copyOfFolder(t, f.Dir)
		f.Write("usb/b", []byte("b"))
		must(files.ImportFolder(t.Context(), other, f.Data))
		send(f, other)
		want := onDisk(t, f.Data)
		f.SetDown(true, 0, 1)
		recoverFolder(f, f.Archive)
		swap()
		f.Reimport()
		f.SetDown(false, 0, 1)
		send(f, f.Archive)
		if got, report := tryRestore(f, ""); !maps.Equal(got, want) || knewDisk && report.Failed.Count > 0 {
			t.Errorf("restore gives %q, want %q: %+v", got, want, report.Failed)
		}
	}
}

// importTwoAlike imports a folder of one disk, and then that of another with the same stamp and one file of the same name.
func importTwoAlike(t *testing.T, swappable bool, alsoOnSecond ...string) *files.Imported {
	t.Cleanup(files.MakeDisksAlike(swappable))
	f := archivetest.NewFixture(t, 0)
	swap := mountAt(f, "disk")
	f.Write("disk/photos/1", []byte("1"))
	f.Write("disk/photos/2", []byte("2"))
	importPaths(f, "disk/photos")
	f.Write("disk/photos/2", []byte("edited"))
	if got := importPaths(f, "disk/photos"); got.Replaced.Count != 1 {
		t.Fatalf("on the same disk: %+v", got)
	}
	swap()
	for _, name := range append(alsoOnSecond, "1") {
		f.Write("disk/photos/"+name, []byte("another"))
	}
	return importPaths(f, "disk/photos")
}

func TestTwoCardsWithOneStampAreToldApartByTheirFiles(t *testing.T) {
	if got := importTwoAlike(t, true); got.Unreadable.Count != 1 || got.NewItems != 0 || got.Deleted.Count != 0 {
		t.Errorf("%+v", got)
	}
}

func TestTwoNetworkMountsWithAPathInCommonAreToldApart(t *testing.T) {
	if got := importTwoAlike(t, false); got.Unreadable.Count != 1 || got.NewItems != 0 || got.Deleted.Count > 0 {
		t.Errorf("%+v", got)
	}
}

func TestAFolderOfAShareMayGetAllNewFiles(t *testing.T) {
	t.Cleanup(files.MakeDisksAlike(false))
	f := archivetest.NewFixture(t, 0)
	mountAt(f, "share")
	f.Write("share/dumps/last/monday", []byte("monday"))
	importPaths(f, "share/dumps")
	check(t, os.Rename(f.DataPath("share/dumps/last"), f.DataPath("share/old")))
	f.Write("share/dumps/last/tuesday", []byte("tuesday"))
	if got := importPaths(f, "share/dumps"); got.Unreadable.Count != 0 || got.NewItems != 1 || got.Deleted.Count != 1 {
		t.Errorf("%+v", got)
	}
}

// sshfs numbers inodes in the order of their first use. So a folder may get a new one from a remount, and its old one on another disk.
func TestAFolderOnSSHFSIsKnownByTheTimeOfTheOneAbove(t *testing.T) {
	t.Cleanup(files.MakeDisksSSHFS())
	for _, sameDisk := range []bool{true, false} {
		f := archivetest.NewFixture(t, 0)
		swap := mountAt(f, "share")
		f.Write("share/dumps/monday", []byte("monday"))
		modified := time.Unix(1e9, 0)
		check(t, os.Chtimes(f.DataPath("share"), time.Time{}, modified))
		importPaths(f, "share/dumps")
		if sameDisk {
			swap()
		} else {
			check(t, os.Remove(f.DataPath("share/dumps/monday")))
			modified = modified.Add(-time.Second)
		}
		f.Write("share/dumps/tuesday", []byte("tuesday"))
		check(t, os.Chtimes(f.DataPath("share"), time.Time{}, modified))
		if got := importPaths(f, "share/dumps"); (got.Unreadable.Count == 0) != sameDisk || (got.Deleted.Count == 1) != sameDisk {
			t.Errorf("on the same disk: %v: %+v", sameDisk, got)
		}
	}
}

// See journal/limits/shares-that-look-alike.md.
//
// Known issue (harm): `import` takes another network or FUSE mount of the same source for the one that was at its mount point, if it has a file at every path of the first.
// So it does if an inner folder is imported, and that has the same inode on both (on sshfs, a parent with the same time), or was last imported by an earlier release. Off Linux that holds for any two disks.
// To avoid it: Give each mount a mount point of its own. Importing the right one again mends it.
func TestKnownBugTwoNetworkMountsWithAllPathsInCommonAreTakenForOne(t *testing.T) {
	got := importTwoAlike(t, false, "2")
	knownbug.Expect(t, got.Replaced.Count > 0, "%d files are replaced", got.Replaced.Count)
}

// importAfterPart swaps an imported disk for another, imports a path that only the second has, and then the whole.
func importAfterPart(t *testing.T, part string) *files.Imported {
	f := archivetest.NewFixture(t, 0)
	swap := mountAt(f, "usb")
	f.Write("usb/old", []byte("old"))
	importPaths(f, "usb")
	swap()
	f.Write("usb/holiday/photo", []byte("photo"))
	f.Write("usb/private", []byte("private"))
	importPaths(f, part)
	return importPaths(f, "usb")
}

func TestAFolderImportedFromAnotherDiskDoesNotVouchForIt(t *testing.T) {
	if got := importAfterPart(t, "usb/holiday"); got.Unreadable.Count != 1 || got.NewItems != 0 || got.Deleted.Count != 0 {
		t.Errorf("%+v", got)
	}
}

func TestAFileImportedFromAnotherDiskDoesNotVouchForIt(t *testing.T) {
	if got := importAfterPart(t, "usb/holiday/photo"); got.Unreadable.Count != 1 || got.NewItems != 0 || got.Deleted.Count > 0 {
		t.Errorf("%+v", got)
	}
}

func TestAFolderImportedFromAnotherCardDoesNotVouchForIt(t *testing.T) {
	t.Cleanup(files.MakeDisksAlike(true))
	TestAFolderImportedFromAnotherDiskDoesNotVouchForIt(t)
}

func TestACardIsKnownByItsNewerFilesOnceTheFirstAreDeleted(t *testing.T) {
	t.Cleanup(files.MakeDisksAlike(true))
	for _, root := range []string{"card", "card/photos"} {
		f := archivetest.NewFixture(t, 0)
		mountAt(f, "card")
		f.Write("card/photos/1", []byte("1"))
		importPaths(f, "card")
		check(t, os.Rename(f.DataPath("card/photos/1"), f.DataPath("card/photos/2")))
		f.Write("card/photos/3", []byte("3"))
		if _, err := files.Import(t.Context(), f.Archive, f.DataPath(root), files.Importing{AssumeDeleted: true}); err != nil {
			t.Fatal(err)
		}
		check(t, os.Remove(f.DataPath("card/photos/2")))
		if got := importPaths(f, "card"); got.Unreadable.Count != 0 || got.Deleted.Count != 1 {
			t.Errorf("after an import of %s: %+v", root, got)
		}
	}
}

func TestAPathInCommonDoesNotVouchForAShareThatTheLastReleaseImported(t *testing.T) {
	t.Cleanup(files.MakeDisksAlike(false))
	f := archivetest.NewFixture(t, 0)
	swap := mountAt(f, "share")
	f.Write("share/a", []byte("a"))
	f.Write("share/common", []byte("first"))
	importPaths(f, "share")
	folder := archivetest.Entries(f.Archive)[0]
	folder.Stamp, folder.Device = "", 0
	f.PutNames(folder)
	swap()
	f.Write("share/common", []byte("another"))
	if got := importPaths(f, "share"); got.Unreadable.Count != 1 || got.NewItems != 0 || got.Deleted.Count != 0 {
		t.Errorf("%+v", got)
	}
}
