package durable

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/windows"

	"github.com/auditmesh/auditmesh/internal/system/oserr"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// syncDir needs the right to add to the folder. Without that right, this user has added nothing.
func syncDir(dir string) error {
	err := osfile.WithHandle(dir, windows.FILE_APPEND_DATA, 0, windows.FlushFileBuffers)
	if oserr.Is(err, syscall.EACCES, syscall.EROFS) {
		return nil
	}
	return err
}

func renameNew(dir *os.Root, from, to string) error {
	source, errFrom := osfile.Wide(filepath.Join(dir.Name(), from))
	target, errTo := osfile.Wide(filepath.Join(dir.Name(), to))
	if err := cmp.Or(errFrom, errTo); err != nil {
		return err
	}
	return windows.MoveFileEx(&source[0], &target[0], windows.MOVEFILE_WRITE_THROUGH)
}

// dropCached does nothing: Windows has no such call.
func dropCached(*os.File) error { return nil }

func freeBytes(dir string) (free uint64, err error) {
	name, err := osfile.Wide(dir)
	if err != nil {
		return 0, err
	}
	name = slices.Insert(name, len(name)-1, filepath.Separator) // a share's path must end in one
	err = windows.GetDiskFreeSpaceEx(&name[0], &free, nil, nil)
	return free, err
}

// userState returns %LocalAppData%, which holds more than caches and is never cleaned.
func userState() (string, error) { return os.UserCacheDir() }
