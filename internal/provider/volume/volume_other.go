//go:build unix && !linux

package volume

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// Whole reports whether the file system of a folder is known to be whole.
func Whole(dir string) (bool, error) {
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil {
		return false, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return WholeType(unix.ByteSliceToString(system.Fstypename[:]), unix.ByteSliceToString(system.Mntonname[:])), nil
}
