package files_test

import (
	"context"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// allButOne is a list that lets everybody but user 1234 read, and nobody write.
const allButOne = "02000000" + "01000500ffffffff" + "02000000d2040000" + "04000500ffffffff" + "10000500ffffffff" + "20000500ffffffff"

func shutOutOne(t *testing.T, path string) {
	err := unix.Setxattr(path, files.AccessACL, must(hex.DecodeString(allButOne)), 0)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the temporary folder takes no access control lists")
	}
	check(t, err)
}

func TestRestoreLetsNoUserBackInWhoWasShutOutSince(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("file", []byte("data"))
	placeTwoCopies(f)
	shutOutOne(t, f.DataPath("file"))
	if got := restore(f, f.Data, false); got.Failed.Count != 1 || must(files.ReadACL(f.DataPath("file"), files.AccessACL)) != allButOne {
		t.Errorf("%+v", got)
	}
}

func TestAResumedRestoreFinishesItsOwnReadOnlyFolder(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("file", []byte("data"))
	shutOutOne(t, f.Data)
	placeTwoCopies(f)
	target := filepath.Join(t.TempDir(), "back")
	t.Cleanup(func() { check(t, errors.Join(os.Chmod(f.Data, 0o700), os.Chmod(target, 0o700))) })
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	f.Progress = func(_, _ uint64) { interrupt() }
	if _, err := files.Restore(ctx, f.Archive, f.Data, target, files.Restoring{Fetcher: f.How.Fetcher}); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if got := restore(f, target, false); got.Failed.Count > 0 || must(files.ReadACL(target, files.AccessACL)) != allButOne {
		t.Errorf("%+v", got)
	}
}

func TestOverwritingFindsATargetThatIsNamedThroughALinksParent(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("file", []byte("data"))
	placeTwoCopies(f)
	target, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	check(t, errors.Join(os.WriteFile(target+"/file", nil, 0o644), os.Mkdir(target+"/inside", 0o755), os.Symlink(target+"/inside", link)))
	if got := restore(f, link+"/..", true); got.Failed.Count > 0 || string(must(os.ReadFile(target+"/file"))) != "data" {
		t.Errorf("%+v", got)
	}
}

func TestRestoreGivesBackNoAccessThatWasRevoked(t *testing.T) {
	t.Parallel()
	const onlyOne = "02000000" + "01000700ffffffff" + "02000500d2040000" + "04000500ffffffff" + "10000500ffffffff" + "20000000ffffffff"
	for _, c := range [][2]string{{"folder/file", files.AccessACL}, {"folder", files.AccessACL}, {"folder", files.DefaultACL}} {
		f := archivetest.NewFixture(t, 2)
		f.Write("folder/file", []byte("data"))
		path, attribute := f.DataPath(c[0]), c[1]
		shutOutOne(t, path) // which skips the test where there are no lists
		check(t, errors.Join(unix.Removexattr(path, files.AccessACL), os.Chmod(path, 0o750)))
		check(t, unix.Setxattr(path, attribute, must(hex.DecodeString(onlyOne)), 0))
		placeTwoCopies(f)
		check(t, unix.Removexattr(path, attribute))
		if got := restore(f, f.Data, false); got.Failed.Count != 1 || must(files.ReadACL(path, attribute)) != "" {
			t.Errorf("%s: %+v", c, got)
		}
	}
}

func TestAnIntactFileKeepsItsOwnerAndGroup(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	for _, stillLinked := range []bool{true, false} {
		f := archivetest.NewFixture(t, 2)
		f.Write("a", []byte("data"))
		check(t, os.Link(f.DataPath("a"), f.DataPath("b")))
		placeTwoCopies(f)
		if !stillLinked {
			check(t, os.Remove(f.DataPath("b")))
			f.Write("b", []byte("data"))
		}
		check(t, errors.Join(os.Chown(f.DataPath("b"), 4242, 5000), os.Chtimes(f.DataPath("b"), time.Time{}, time.Unix(1e9, 0))))
		got := restore(f, f.Data, false)
		if user, group := osfile.Owner(must(os.Stat(f.DataPath("b")))); user != 4242 || group != 5000 {
			t.Errorf("still linked: %v; it now belongs to %d:%d: %+v", stillLinked, user, group, got)
		}
	}
}

func TestAnIntactFileWithTwoNamesKeepsItsSetIDBits(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("a", []byte("data"))
	path, mode := f.DataPath("a"), os.ModeSetgid|0o755
	check(t, errors.Join(os.Chmod(path, mode), os.Link(path, f.DataPath("b"))))
	placeTwoCopies(f)
	check(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
	if got := restore(f, f.Data, false); got.Failed.Count > 0 || must(os.Stat(path)).Mode() != mode {
		t.Errorf("its mode is %v: %+v", must(os.Stat(path)).Mode(), got)
	}
}
