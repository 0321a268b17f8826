package files_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func TestHardLinksThatSeveralImportsFoundAreRestoredAsOneFile(t *testing.T) {
	t.Parallel()
	for _, lastRelease := range []bool{false, true} {
		f := archivetest.NewFixture(t, 2)
		f.Write("day0/copy", []byte("same"))
		f.Write("day0/f", []byte("same"))
		importPaths(f, "day0")
		for _, day := range []string{"day1", "day2"} {
			check(t, errors.Join(os.Mkdir(f.DataPath(day), 0o755), os.Link(f.DataPath("day0/f"), f.DataPath(day+"/f"))))
			importPaths(f, day)
		}
		// A name that was found with other permissions gets those, and so is a file of its own.
		check(t, errors.Join(os.Link(f.DataPath("day0/f"), f.DataPath("private")), os.Chmod(f.DataPath("private"), 0o600)))
		importPaths(f, "private")
		if entries := archivetest.Entries(f.Archive); lastRelease { // which recorded no device for a file with one name
			entries[1].Device, entries[2].Device = 0, 0
			f.PutNames(entries...)
		}
		restored(f, "", false)
		target := t.TempDir()
		restore(f, target, false)
		first := must(os.Stat(filepath.Join(target, "day0/f")))
		for name, want := range map[string]bool{"day1/f": true, "day2/f": true, "day0/copy": false, "private": false} {
			if got := os.SameFile(first, must(os.Stat(filepath.Join(target, name)))); got != want {
				t.Errorf("%s is a name of the first file: %v", name, got)
			}
		}
	}
}

// linkedAfterRenumbering imports two names of a file under different numbers of its device, and reports whether they are restored as one file.
func linkedAfterRenumbering(t *testing.T, inSubvolume bool) bool {
	return linkedAfter(t, func(beforeReboot *names.File) {
		beforeReboot.Device++
		if inSubvolume {
			beforeReboot.SetDevice(beforeReboot.Line().Device, 0)
		}
	})
}

// linkedAfter is linkedAfterRenumbering for any change to the record of the first import.
func linkedAfter(t *testing.T, change func(*names.File)) bool {
	f := archivetest.NewFixture(t, 2)
	f.Write("a", []byte("a"))
	check(t, os.Link(f.DataPath("a"), f.DataPath("b")))
	importPaths(f, "a")
	first := archivetest.Entries(f.Archive)[0]
	change(&first)
	f.PutNames(first)
	importPaths(f, "b")
	restored(f, "", false)
	target := t.TempDir()
	restore(f, target, false)
	return os.SameFile(must(os.Stat(target+"/a")), must(os.Stat(target+"/b")))
}

func TestHardLinksStayOneFileIfTheDeviceWasRenumberedBetweenTheirImports(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("import knows no mount points on Windows")
	}
	t.Parallel()
	if !linkedAfterRenumbering(t, false) {
		t.Error("they are two files")
	}
}

// Two snapshots of a subvolume have the same records, and must stay apart.
//
// Known issue (harm): Hard links that separate imports found come back as separate files if their device's number changed in between, as it can at a reboot,
// and they are in a btrfs subvolume that is not mounted by itself, or an earlier release made the first import.
// To avoid it: Import a folder that has all the names.
func TestKnownBugHardLinksInASubvolumeStayApartIfItWasRenumberedBetweenTheirImports(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, !linkedAfterRenumbering(t, true), "they are two files")
}

func TestHardLinksStayOneFileIfAnEarlierReleaseImportedOneOfThem(t *testing.T) {
	t.Parallel()
	if !linkedAfter(t, func(first *names.File) { first.Device = first.Line().Device }) {
		t.Error("they are two files")
	}
}
