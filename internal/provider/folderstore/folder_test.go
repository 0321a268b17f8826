package folderstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

func TestDotDotAfterALinkLeadsWhereTheSystemSays(t *testing.T) {
	ostest.NeedUnix(t, "such meaning for two dots")
	top := t.TempDir()
	check(t, errors.Join(os.MkdirAll(top+"/releases/5", 0o700), os.Mkdir(top+"/releases/films", 0o700),
		os.Mkdir(top+"/films", 0o700), os.Symlink("releases/5", top+"/current")))
	t.Chdir(top + "/current")
	want, err := filepath.EvalSymlinks(top + "/releases/films")
	check(t, err)
	for _, path := range []string{"../films", top + "/current/../films"} {
		if got, err := RealPath(path); got != want {
			t.Errorf("%s is taken for %s: %v", path, got, err)
		}
	}
}

func TestUploadsReachAnotherFileSystemThanTheScratchFolders(t *testing.T) {
	f, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { rename = os.Rename })
	rename = func(from, to string) error {
		if !within(to, filepath.Dir(from)) || filepath.Dir(from) == f.path(storage.ItemsDir) { // each fan is a disk of its own
			return &os.LinkError{Op: "rename", Old: from, New: to, Err: syscall.EXDEV}
		}
		return os.Rename(from, to)
	}
	data := bytes.Repeat([]byte{7}, 4*content.GroupSize)
	id, size := content.ID(data), uint64(len(data))
	if err := storage.Put(t.Context(), f, id, size, bytes.NewReader(data)); err != nil {
		t.Fatal(err)
	}
	if tree, err := os.ReadFile(f.path(content.TreePath(id))); err != nil || uint64(len(tree)) != content.TreeSize(size) {
		t.Errorf("the tree has %d bytes: %v", len(tree), err)
	}
	if f.verify(t.Context(), id, f.copyPath(id)) != nil {
		t.Error("the item is not intact")
	}
	if left, _ := filepath.Glob(f.path("v1/*/*/" + storage.ScratchPattern)); len(left) > 0 {
		t.Errorf("%q are left", left)
	}
	if left, _ := filepath.Glob(f.path("v1/*/" + storage.ScratchPattern)); len(left) > 0 {
		t.Errorf("%q are left", left)
	}
}

func TestAnErrorFromTheSystemMakesAFileUnreadableAndNotLost(t *testing.T) {
	_, err := noFile.ReadAt(make([]byte, 1), 0)
	if !errors.As(err, new(fault.UnreadableError)) || fault.IsLoss(err) {
		t.Errorf("got %#v", err)
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want an error with %q", err, cause)
	}
}
