package files

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func systemVolume(path string) volume {
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil || unix.ByteSliceToString(system.Fstypename[:]) != "apfs" {
		return volume{}
	}
	return volume{id: birthOf(unix.ByteSliceToString(system.Mntonname[:]))}
}

// birthOf returns a folder's inode and time of birth, or nothing if it cannot be read.
func birthOf(folder string) string {
	var stat unix.Stat_t
	if unix.Stat(folder, &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%d-%d.%d", stat.Ino, stat.Btim.Sec, stat.Btim.Nsec)
}
