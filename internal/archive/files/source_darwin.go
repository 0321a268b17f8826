package files

import (
	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

func systemVolume(path string) volume {
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil || unix.ByteSliceToString(system.Fstypename[:]) != "apfs" {
		return volume{}
	}
	return volume{id: stamp.Birth(unix.ByteSliceToString(system.Mntonname[:]))}
}
