package files_test

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

// oneUser is a list that lets the owner and user 1234 read and write, and the group do nothing.
const oneUser = "02000000" + "01000700ffffffff" + "02000600d2040000" + "04000000ffffffff" + "10000600ffffffff" + "20000000ffffffff"

func TestRestoreOpensNothingToMorePeopleAndKeepsFarDates(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	for _, name := range []string{"far", "shared", "team/plain"} {
		f.Write(name, []byte(name))
	}
	list, year2300 := must(hex.DecodeString(oneUser)), unix.Timespec{Sec: 10413792000}
	if err := unix.Setxattr(f.DataPath("shared"), files.AccessACL, list, 0); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the temporary folder takes no access control lists")
	}
	check(t, errors.Join(os.Mkdir(f.DataPath("drop"), 0o700), os.Chmod(f.DataPath("drop"), 0o777|fs.ModeSticky),
		unix.Setxattr(f.DataPath("shared"), files.AccessACL, list, 0), unix.Setxattr(f.DataPath("team"), files.DefaultACL, list, 0),
		unix.UtimesNano(f.DataPath("far"), []unix.Timespec{year2300, year2300})))
	placeTwoCopies(f)
	target := filepath.Join(t.TempDir(), "back")
	for range 2 { // the second time, the folder has a list that its file must not inherit
		check(t, os.RemoveAll(filepath.Join(target, "team/plain")))
		if got := restore(f, target, false); got.Failed.Count > 0 {
			t.Fatalf("%+v", got)
		}
		if got, want := describe(t, target), describe(t, f.Data); !maps.Equal(got, want) {
			t.Errorf("restored\n%q\nwant\n%q", got, want)
		}
		for _, name := range []string{"far", "shared", "team", "team/plain"} {
			back := filepath.Join(target, name)
			for _, attribute := range []string{files.AccessACL, files.DefaultACL} {
				if got, want := must(files.ReadACL(back, attribute)), must(files.ReadACL(f.DataPath(name), attribute)); got != want {
					t.Errorf("%s has %s %q, want %q", name, attribute, got, want)
				}
			}
			if got, want := must(os.Stat(back)).ModTime(), must(os.Stat(f.DataPath(name))).ModTime(); !got.Equal(want) {
				t.Errorf("%s is dated %v, want %v", name, got, want)
			}
		}
	}
}

func TestRestoreLeavesTheListsOfATargetWhoseModeOnlyLooksAlike(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("file", []byte("data"))
	target := t.TempDir()
	if err := unix.Setxattr(target, files.AccessACL, must(hex.DecodeString(oneUser)), 0); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the temporary folder takes no access control lists")
	}
	check(t, os.Chmod(f.Data, must(os.Stat(target)).Mode()))
	placeTwoCopies(f)
	if restore(f, target, false); must(files.ReadACL(target, files.AccessACL)) != oneUser {
		t.Error("the target lost its list")
	}
}

func TestRestoreKeepsTheHolesOfASparseFile(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	data := make([]byte, 8<<20+5)
	copy(data[3<<20-2:], "across two blocks")
	id := f.Write("image", data)
	placeTwoCopies(f)
	target := t.TempDir()
	restore(f, target, false)
	if got := must(os.ReadFile(target + "/image")); content.ID(got) != id {
		t.Error("the file differs")
	}
	if used := must(os.Stat(target+"/image")).Sys().(*syscall.Stat_t).Blocks * 512; used > 64<<10 {
		t.Errorf("it takes %d bytes", used)
	}
}
