package files_test

import (
	"context"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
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
