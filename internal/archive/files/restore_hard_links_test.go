package files_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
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

// linkedAfter imports two names of a file, with a change to the record of the first, and reports whether they are restored as one file.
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
	if !linkedAfter(t, func(beforeReboot *names.File) { beforeReboot.Device++ }) {
		t.Error("they are two files")
	}
}

func TestHardLinksStayOneFileIfAnEarlierReleaseImportedOneOfThem(t *testing.T) {
	t.Parallel()
	if !linkedAfter(t, func(first *names.File) { first.Device = first.Line().Device }) {
		t.Error("they are two files")
	}
}

func TestHardLinksInASubvolumeStayOneFileIfItWasRenumberedBetweenTheirImports(t *testing.T) {
	f := archivetest.NewFixture(t, 2)
	m, _ := mountAt(f, "sub", "subvolume")
	f.Write("sub/a", []byte("a"))
	check(t, os.Link(f.DataPath("sub/a"), f.DataPath("sub/b")))
	importPaths(f, "sub/a")
	m.Device++
	importPaths(f, "sub/b")
	restored(f, "", false)
	target := t.TempDir()
	restore(f, target, false)
	if !os.SameFile(must(os.Stat(target+"/sub/a")), must(os.Stat(target+"/sub/b"))) {
		t.Error("they are two files")
	}
}
