package volume

import (
	"cmp"
	"io/fs"
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Whole reports whether the file system of a folder is known to be whole.
func Whole(dir string) (bool, error) {
	var stat unix.Stat_t
	var system unix.Statfs_t
	if err := cmp.Or(unix.Stat(dir, &stat), unix.Statfs(dir, &system)); err != nil {
		return false, &fs.PathError{Op: "stat", Path: dir, Err: err}
	}
	switch uint32(system.Type) { // the usual ones need no reading of the mount table
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return true, nil
	}
	mounts, err := mountinfo.GetMounts(nil)
	return slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
		return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) == stat.Dev && WholeType(m.FSType, m.Mountpoint)
	}), err
}
