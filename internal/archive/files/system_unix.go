//go:build unix

package files

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/archive/names"
)

// statOf returns a file's device, its mode as Unix has it, and how many names it has.
func statOf(info fs.FileInfo) (device uint64, mode uint32, links uint64) {
	stat := info.Sys().(*syscall.Stat_t)
	return uint64(stat.Dev), uint32(stat.Mode), uint64(stat.Nlink) //nolint:unconvert // they are shorter on macOS
}

// setTime follows no link, and unlike os.Chtimes it takes dates beyond 1678 to 2262.
func setTime(dir *os.Root, name string, f names.File) error {
	at, err := unix.TimeToTimespec(f.ModTime())
	if err != nil {
		return err
	}
	folder, err := dir.Open(".")
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := unix.UtimesNanoAt(int(folder.Fd()), name, []unix.Timespec{at, at}, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return fmt.Errorf("its time of modification: %w", err)
	}
	return nil
}

func syncFolder(dir *os.File) error { return dir.Sync() }
