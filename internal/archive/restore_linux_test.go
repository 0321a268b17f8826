package archive

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// oneUser is a list that lets the owner and user 1234 read and write, and the group do nothing.
const oneUser = "02000000" + "01000700ffffffff" + "02000600d2040000" + "04000000ffffffff" + "10000600ffffffff" + "20000000ffffffff"

func TestRestoreOpensNothingToMorePeopleAndKeepsFarDates(t *testing.T) {
	f := newFixture(t, 2)
	for _, name := range []string{"far", "shared", "team/plain"} {
		f.write(name, []byte(name))
	}
	list, year2300 := must(hex.DecodeString(oneUser)), unix.Timespec{Sec: 10413792000}
	if err := unix.Setxattr(f.path("shared"), accessACL, list, 0); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the temporary folder takes no access control lists")
	}
	check(t, errors.Join(os.Mkdir(f.path("drop"), 0o700), os.Chmod(f.path("drop"), 0o777|fs.ModeSticky),
		unix.Setxattr(f.path("shared"), accessACL, list, 0), unix.Setxattr(f.path("team"), defaultACL, list, 0),
		unix.UtimesNano(f.path("far"), []unix.Timespec{year2300, year2300})))
	f.place()
	target := filepath.Join(t.TempDir(), "back")
	for range 2 { // the second time, the folder has a list that its file must not inherit
		check(t, os.RemoveAll(filepath.Join(target, "team/plain")))
		if got := f.restore(target, false); got.Failed.Count > 0 {
			t.Fatalf("%+v", got)
		}
		if got, want := describe(t, target), describe(t, f.data); !maps.Equal(got, want) {
			t.Errorf("restored\n%q\nwant\n%q", got, want)
		}
		for _, name := range []string{"far", "shared", "team", "team/plain"} {
			back := filepath.Join(target, name)
			for _, attribute := range []string{accessACL, defaultACL} {
				if got, want := must(readACL(back, attribute)), must(readACL(f.path(name), attribute)); got != want {
					t.Errorf("%s has %s %q, want %q", name, attribute, got, want)
				}
			}
			if got, want := must(os.Stat(back)).ModTime(), must(os.Stat(f.path(name))).ModTime(); !got.Equal(want) {
				t.Errorf("%s is dated %v, want %v", name, got, want)
			}
		}
	}
}

func TestRestoreLeavesTheListsOfATargetWhoseModeOnlyLooksAlike(t *testing.T) {
	f := newFixture(t, 2)
	f.write("file", []byte("data"))
	target := t.TempDir()
	if err := unix.Setxattr(target, accessACL, must(hex.DecodeString(oneUser)), 0); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the temporary folder takes no access control lists")
	}
	check(t, os.Chmod(f.data, must(os.Stat(target)).Mode()))
	f.place()
	if f.restore(target, false); must(readACL(target, accessACL)) != oneUser {
		t.Error("the target lost its list")
	}
}
