package files_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// mountAt makes a folder seem to be a volume with an ID, or a share. swap puts an empty one in its place, which has another ID or none.
func mountAt(f *archivetest.Fixture, name, id string) (m *files.Mounted, swap func()) {
	m = &files.Mounted{ID: id, Device: 1 << 40}
	files.Mount(f.T, filepath.Join(must(filepath.EvalSymlinks(f.Data)), name), m)
	return m, func() {
		check(f.T, errors.Join(os.Rename(f.DataPath(name), filepath.Join(f.T.TempDir(), name)), os.Mkdir(f.DataPath(name), 0o755)))
		if m.ID != "" {
			m.ID += "2"
		}
	}
}

func wantLeftOut(t *testing.T, got *files.Imported, why string) {
	t.Helper()
	if got.Unreadable.Count != 1 || got.NewItems != 0 || got.Deleted.Count+got.Replaced.Count != 0 || !strings.Contains(got.Unreadable.First[0].Why, why) {
		t.Errorf("%+v", got)
	}
}

func wantOneDeleted(t *testing.T, got *files.Imported) {
	t.Helper()
	if got.Unreadable.Count != 0 || got.Deleted.Count != 1 {
		t.Errorf("%+v", got)
	}
}

func TestAnotherSourceAtTheMountPointIsNotImported(t *testing.T) {
	for _, kind := range []struct{ id, marker, why string }{{"disk", "", "another disk"}, {"", "first", "another disk"}, {"", "", "nothing shows"}} {
		for _, root := range []string{"", "usb", "usb/films"} {
			f := archivetest.NewFixture(t, 1)
			_, swap := mountAt(f, "usb", kind.id)
			f.Write("usb/"+files.MarkerFile, []byte(kind.marker))
			f.Write("usb/films/a", []byte("a"))
			f.Write("usb/films/b", []byte("b"))
			f.Reimport()
			want := restored(f, "", false)
			swap()
			f.Write("usb/films/a", []byte("another film of that name"))
			f.Write("usb/films/private", []byte("private"))
			wantLeftOut(t, importPaths(f, root), kind.why)
			wantContents(f, "", want)
			must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{AssumeDeleted: true}))
			if wantContents(f, "", onDisk(t, f.Data)); f.Reimport().Unreadable.Count > 0 {
				t.Error("the source is still refused")
			}
		}
	}
}

func TestAnUnmountedDiskIsNotTakenForDeletions(t *testing.T) {
	for _, id := range []string{"disk", ""} {
		for _, left := range []string{"", "disk", "disk/films"} {
			f := archivetest.NewFixture(t, 1)
			m, _ := mountAt(f, "disk", id)
			f.Write("disk/films/a", []byte("a"))
			f.Write("local", []byte("local"))
			f.Reimport()
			wantRestored(f, "", false, "disk disk/films disk/films/a local")
			m.Device = 0
			check(t, errors.Join(os.RemoveAll(f.DataPath("disk")), os.Remove(f.DataPath("local")), os.MkdirAll(f.DataPath(left), 0o755)))
			for range 2 {
				if got := f.Reimport(); got.Unreadable.Count != 1 {
					t.Errorf("%q, %q: %+v", id, left, got)
				}
				wantRestored(f, "", false, "disk disk/films disk/films/a")
			}
			must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{AssumeDeleted: true}))
			wantContents(f, "", onDisk(t, f.Data))
		}
	}
}

// The folder is a bind mount of another folder of the same disk. It is then unmounted, or a third folder takes its place.
func TestAnotherPartOfTheSameDiskIsNotTakenForDeletions(t *testing.T) {
	for _, c := range []struct {
		marked, then string
		sixthRelease bool
	}{
		{"disk/data", "", false}, {"", "", false}, {"", "/payroll", false}, {"", "", true}, {"", "/payroll", true},
		{"disk", "", false}, {"disk", "/payroll", false}, {"disk", "", true}, {"disk", "/payroll", true},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			f, part := archivetest.NewFixture(t, 0), "/films"
			mountAt(f, "disk", "disk")
			files.Bind(t, filepath.Join(must(filepath.EvalSymlinks(f.Data)), "disk", "data"), &part)
			if c.marked != "" {
				f.Write(c.marked+"/"+files.MarkerFile, []byte("films"))
			}
			f.Write("disk/data/a", []byte("a"))
			f.Write("disk/data/b", []byte("b"))
			importPaths(f, "disk/data")
			check(t, os.Remove(f.DataPath("disk/data/b")))
			wantOneDeleted(t, importPaths(f, "disk/data"))
			if folder := archivetest.Entries(f.Archive)[0]; c.sixthRelease {
				folder.Stamp, _, _ = strings.Cut(folder.Stamp, " part=")
				f.PutNames(folder)
			}
			check(t, errors.Join(os.RemoveAll(f.DataPath("disk/data")), os.Mkdir(f.DataPath("disk/data"), 0o755)))
			if part = c.then; part != "" {
				f.Write("disk/data/salaries", []byte("salaries"))
			}
			wantLeftOut(t, importPaths(f, "disk/data"), "--assume-deleted")
		})
	}
}

func TestAFolderAndItsParentAreNotTheSameSourceUnderTheFoldersName(t *testing.T) {
	for _, parts := range [][2]string{{"/srv/data", "/srv"}, {"/srv", "/srv/data"}, {"/data", "/"}, {"/", "/data"}} {
		t.Run(fmt.Sprint(parts), func(t *testing.T) {
			f, part := archivetest.NewFixture(t, 0), parts[0]
			mountAt(f, "disk", "disk")
			files.Bind(t, filepath.Join(must(filepath.EvalSymlinks(f.Data)), "disk", "data"), &part)
			f.Write("disk/data/a", []byte("a"))
			importPaths(f, "disk/data")
			part = parts[1]
			check(t, os.Remove(f.DataPath("disk/data/a")))
			f.Write("disk/data/payroll/salaries", []byte("salaries"))
			wantLeftOut(t, importPaths(f, "disk/data"), "--assume-deleted")
		})
	}
}

// A sandbox binds the folder onto itself, and a shell does not.
func TestAFolderThatIsBoundOntoItselfIsTheSameSource(t *testing.T) {
	for _, top := range []string{"/", "/subvolume"} {
		for _, marker := range []string{"", "films"} {
			t.Run(top+" "+marker, func(t *testing.T) {
				f, part := archivetest.NewFixture(t, 0), ""
				disk := filepath.Join(must(filepath.EvalSymlinks(f.Data)), "disk")
				mountAt(f, "disk", "disk")
				files.Bind(t, disk, &top)
				files.Bind(t, filepath.Join(disk, "data"), &part)
				f.Write("disk/"+files.MarkerFile, []byte(marker))
				for night, bound := range []string{"", filepath.Join(top, "data"), ""} {
					part = bound
					f.Write(fmt.Sprint("disk/data/", night), []byte{byte(night)})
					if got := importPaths(f, "disk/data"); got.Files != uint64(night+1) {
						t.Errorf("night %d: %+v", night, got)
					}
				}
			})
		}
	}
}

func TestALockedFolderStaysAsItWasLastImported(t *testing.T) {
	f := archivetest.NewFixture(t, 0)
	f.Write("home/a", []byte("a"))
	importPaths(f, "")
	check(t, os.Rename(f.DataPath("home/a"), f.DataPath("home/scrambled")))
	files.Lock(t, filepath.Join(must(filepath.EvalSymlinks(f.Data)), "home"))
	wantLeftOut(t, importPaths(f, ""), "locked")
	wantLeftOut(t, importPaths(f, "home"), "locked")
}

// importTwoShares imports a folder of one share, and then that of another with the same paths.
func importTwoShares(t *testing.T, first, second string) *files.Imported {
	f := archivetest.NewFixture(t, 0)
	_, swap := mountAt(f, "share", "")
	f.Write("share/"+files.MarkerFile, []byte(first))
	f.Write("share/photos/1", []byte("1"))
	importPaths(f, "share/photos")
	swap()
	f.Write("share/"+files.MarkerFile, []byte(second))
	f.Write("share/photos/1", []byte("another"))
	return importPaths(f, "share/photos")
}

func TestTwoSharesWithAllPathsInCommonAreToldApartByTheirMarkers(t *testing.T) {
	wantLeftOut(t, importTwoShares(t, "first", "second"), "another disk or share")
}

// See journal/decisions/sources-of-imports.md.
//
// Known issue (harm): A share or FUSE mount with no `.auditmesh-source` cannot be identified, so its snapshot says only what was at that path.
// Another one that has a file at every path of the first replaces those, which stay as earlier versions. None is marked as deleted.
// To avoid it: Put a marker on each share, or give each a mount point of its own.
func TestKnownBugTwoSharesWithNoMarkerAndAllPathsInCommonAreTakenForOne(t *testing.T) {
	got := importTwoShares(t, "", "")
	knownbug.Expect(t, got.Replaced.Count > 0, "%d files are replaced", got.Replaced.Count)
}

func TestASourceWithItsMarkerMayGetAllNewFiles(t *testing.T) {
	for _, id := range []string{"", "snapshot"} {
		f := archivetest.NewFixture(t, 0)
		_, swap := mountAt(f, "share", id)
		f.Write("share/"+files.MarkerFile, []byte("dumps\n"))
		f.Write("share/dumps/monday", []byte("monday"))
		importPaths(f, "share/dumps")
		swap()
		f.Write("share/"+files.MarkerFile, []byte("dumps\r\n"))
		f.Write("share/dumps/tuesday", []byte("tuesday"))
		wantOneDeleted(t, importPaths(f, "share/dumps"))
	}
}

func TestAPartImportedFromAnotherDiskDoesNotVouchForIt(t *testing.T) {
	for _, id := range []string{"disk", ""} {
		for _, part := range []string{"usb/holiday", "usb/holiday/photo"} {
			f := archivetest.NewFixture(t, 0)
			_, swap := mountAt(f, "usb", id)
			f.Write("usb/old", []byte("old"))
			importPaths(f, "usb")
			swap()
			f.Write("usb/holiday/photo", []byte("photo"))
			f.Write("usb/private", []byte("private"))
			importPaths(f, part)
			wantLeftOut(t, importPaths(f, "usb"), "--assume-deleted")
		}
	}
}

func TestAFileThatWasImportedByItselfIsKnownToBeDeletedOnlyOnItsDisk(t *testing.T) {
	f := archivetest.NewFixture(t, 0)
	m, _ := mountAt(f, "usb", "disk")
	f.Write("usb/a", []byte("a"))
	importPaths(f, "usb/a")
	check(t, os.Remove(f.DataPath("usb/a")))
	m.ID = "another"
	wantLeftOut(t, importPaths(f, "usb"), "nothing shows")
	m.ID = "disk"
	wantOneDeleted(t, importPaths(f, "usb"))
}

func TestADiskThatTheLastReleaseImportedIsKnownByItsStamp(t *testing.T) {
	for stamp, why := range map[string]string{"a.b-2-17.0": "", "c.d-2-17.0": "another disk", "": "nothing shows", "6969-2": "nothing shows"} {
		f := archivetest.NewFixture(t, 0)
		mountAt(f, "usb", "a.b")
		f.Write("usb/a", []byte("a"))
		importPaths(f, "usb")
		folder := archivetest.Entries(f.Archive)[0]
		folder.Stamp = stamp
		f.PutNames(folder)
		check(t, os.Remove(f.DataPath("usb/a")))
		if got := importPaths(f, "usb"); why == "" {
			wantOneDeleted(t, got)
		} else {
			wantLeftOut(t, got, why)
		}
	}
}

// The record of the file is given other bytes, as if it had changed behind a mount that shows its old size, times and inode.
func TestOnlyALocalDiskIsTrustedToShowAChange(t *testing.T) {
	for _, c := range []struct {
		id          string
		trust, read bool
	}{{"disk", false, false}, {"", false, true}, {"", true, false}} {
		f := archivetest.NewFixture(t, 0)
		mountAt(f, "mount", c.id)
		f.Write("mount/a", []byte("a"))
		check(t, os.Chtimes(f.DataPath("mount/a"), time.Time{}, time.Unix(1e9, 0)))
		must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{TrustTimes: true}))
		file := archivetest.Entries(f.Archive)[2]
		file.ID[0]++
		f.PutNames(file)
		got := must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{TrustTimes: c.trust}))
		if read := got.Replaced.Count == 1; read != c.read {
			t.Errorf("%+v: %+v", c, got)
		}
	}
}

// Both machines have the same volume, and the same file from their image. The second's folder of the archive is a copy of the first's.
func TestOneMachineNeverDeletesAnothersNames(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	f.Write("incoming/readme", []byte("from the image"))
	f.Reimport()
	rewind := f.Keep("imports-seen.json")
	f.Write("incoming/first", []byte("first"))
	f.Reimport()
	wantRestored(f, "incoming", false, "first readme")

	rewind()
	check(t, os.Remove(f.DataPath("incoming/first")))
	f.Write("incoming/second", []byte("second"))
	wantLeftOut(t, f.Reimport(), "another machine")
	wantRestored(f, "incoming", false, "first readme")

	f.Write("incoming/first", []byte("first"))
	f.Reimport()
	check(t, os.Remove(f.DataPath("incoming/first")))
	wantOneDeleted(t, f.Reimport())
}

func TestAMarkerIsTheSameHoweverItWasSaved(t *testing.T) {
	read := func(text string) string {
		folder := t.TempDir()
		check(t, os.WriteFile(filepath.Join(folder, files.MarkerFile), []byte(text), 0o644))
		return files.ReadMarker(folder)
	}
	want := read("films\nshare 2\n")
	for text, same := range map[string]bool{"films\r\nshare 2": true, "\xef\xbb\xbffilms \rshare\u00a02\r": true, "films\nshare 3\n": false, " \n": false} {
		if got := read(text); (got == want) != same {
			t.Errorf("%q gives the marker %q, beside %q", text, got, want)
		}
	}
}
