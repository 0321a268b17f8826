package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceCountsInFragmentsAndNotInTransfers(t *testing.T) {
	if got := blockSize(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); got != 4096 {
		t.Errorf("a block has %d bytes", got)
	}
}

// This process's own folder in /proc refuses both calls, as some shares do.
func TestAFileSystemMayRefuseToSyncAFolderOrToChangePermissions(t *testing.T) {
	dir, err := os.Open("/proc/self")
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	if dir.Sync() == nil || dir.Chmod(0o555) == nil {
		t.Skip("this system's /proc refuses nothing")
	}
	if err := errors.Join(SyncDir(dir.Name()), Chmod(dir, 0o555)); err != nil {
		t.Error(err)
	}
}

func TestAReplacedFileKeepsItsPermissions(t *testing.T) {
	for _, perm := range []os.FileMode{0o600, 0o666} {
		path := filepath.Join(t.TempDir(), "file")
		err := errors.Join(WriteFile(path, []byte("old")), os.Chmod(path, perm), WriteFile(path, []byte("new")))
		if info, absent := os.Stat(path); err != nil || absent != nil || info.Mode().Perm() != perm {
			t.Errorf("a file of mode %v became %v: %v", perm, info, err)
		}
	}
}
