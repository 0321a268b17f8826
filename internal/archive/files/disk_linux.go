package files

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// diskStamp describes what is mounted at a path, or returns nothing if it cannot. It reports whether that tells it from every other disk.
func diskStamp(mount string) (stamp string, unique bool) {
	var top unix.Statx_t
	var system unix.Statfs_t
	if unix.Statx(unix.AT_FDCWD, mount, 0, unix.STATX_INO|unix.STATX_BTIME, &top) != nil || unix.Statfs(mount, &system) != nil {
		return "", false
	}
	if top.Btime.Sec == 0 { // as with FAT, NFS and FUSE, whose IDs are zero or only say where they are attached
		return fmt.Sprintf("%x-%d", uint32(system.Type), top.Ino), false
	}
	return fmt.Sprintf("%x.%x-%d-%d.%d", uint32(system.Fsid.Val[0]), uint32(system.Fsid.Val[1]), top.Ino, top.Btime.Sec, top.Btime.Nsec), true
}
