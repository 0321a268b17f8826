package stamp

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

func changed(stat *syscall.Stat_t) int64 { return stat.Ctim.Nano() }

// Birth returns a folder's inode and time of birth, or nothing if it has no such time.
func Birth(folder string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil || stat.Btime.Sec == 0 {
		return ""
	}
	return fmt.Sprintf("%d-%d.%d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}

// FileSystem returns the ID that a path's file system has wherever it is mounted, or nothing if it has none.
func FileSystem(path string) string {
	const zfsMagic = 0x2fc12fc1
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil {
		return ""
	}
	switch uint32(system.Type) { // it is signed on some machines
	case unix.EXT4_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfsMagic:
		return fmt.Sprintf("%x.%x", uint32(system.Fsid.Val[0]), uint32(system.Fsid.Val[1]))
	}
	return ""
}
