package files

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

const zfsMagic = 0x2fc12fc1

func systemVolume(path string) volume {
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil {
		return volume{}
	}
	id := fmt.Sprintf("%x.%x", uint32(system.Fsid.Val[0]), uint32(system.Fsid.Val[1]))
	switch uint32(system.Type) { // it is signed on some machines
	case unix.EXT4_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, zfsMagic:
		return volume{id: id}
	case unix.XFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC: // their IDs only say where they are attached
		return volume{id: stamp.Birth(mountOf(mountPoints(), path))}
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC:
		return volume{id: id, inMemory: true}
	}
	return volume{}
}
