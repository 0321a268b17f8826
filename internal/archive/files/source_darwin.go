package files

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func systemVolume(path string) volume {
	var system unix.Statfs_t
	var top unix.Stat_t
	if unix.Statfs(path, &system) != nil || unix.ByteSliceToString(system.Fstypename[:]) != "apfs" {
		return volume{}
	}
	if unix.Stat(unix.ByteSliceToString(system.Mntonname[:]), &top) != nil {
		return volume{}
	}
	return volume{id: fmt.Sprintf("%d-%d.%d", top.Ino, top.Btim.Sec, top.Btim.Nsec)}
}
