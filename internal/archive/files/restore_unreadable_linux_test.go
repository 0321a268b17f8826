package files_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/system/userconfig"
)

// asOrdinaryUser makes the process one that permissions bind, until the test ends.
func asOrdinaryUser(t *testing.T) {
	const nobody = 65534
	if os.Geteuid() != 0 {
		return
	}
	dir := filepath.Dir(t.TempDir())
	t.Cleanup(func() { check(t, syscall.Seteuid(0)) })
	if err := errors.Join(os.Chown(dir, nobody, nobody), syscall.Seteuid(nobody), os.Chmod(dir, 0o700)); err != nil {
		t.Skip("no other user can work in the temporary folder:", err)
	}
	t.Setenv(userconfig.Variable, t.TempDir())
}

func TestASecondRestoreAcceptsWhatTheFirstLeftUnreadable(t *testing.T) {
	asOrdinaryUser(t)
	f, target := archivetest.NewFixture(t, 2), t.TempDir()
	f.Write("closed/shadow", []byte("shadow"))
	check(t, os.Link(f.DataPath("closed/shadow"), f.DataPath("closed/second name")))
	placeTwoCopies(f)
	entries := archivetest.Entries(f.Archive)[1:]
	for i := range entries { // as root may have found them
		entries[i].Mode &^= 0o777
	}
	f.PutNames(entries...)
	for _, present := range []uint64{0, 2} {
		if got := restore(f, target, false); got.Failed.Count+got.Incomplete.Count > 0 || got.Present != present {
			t.Errorf("%+v", got)
		}
	}
	for _, name := range []string{"closed", "closed/shadow"} {
		path := filepath.Join(target, name)
		if mode := must(os.Stat(path)).Mode(); mode.Perm() != 0 {
			t.Errorf("%s has the mode %v", name, mode)
		}
		check(t, os.Chmod(path, 0o700))
	}
}
