package files

import (
	"fmt"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

func systemDisk(mount string) disk {
	var top unix.Statx_t
	var system unix.Statfs_t
	if unix.Statx(unix.AT_FDCWD, mount, 0, unix.STATX_INO|unix.STATX_BTIME, &top) != nil || unix.Statfs(mount, &system) != nil {
		return disk{mount: mount}
	}
	if top.Btime.Sec == 0 { // as with FAT, NFS and FUSE, whose IDs are zero or only say where they are attached
		d := disk{mount: mount, stamp: fmt.Sprintf("%x-%d", uint32(system.Type), top.Ino), swappable: top.Dev_major != 0}
		stacked, _ := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return m.Mountpoint != mount, false })
		if d.swappable || len(stacked) == 0 {
			return d
		}
		last := stacked[len(stacked)-1]
		d.inodesByLookup = last.FSType == "fuse.sshfs"
		return d.from(last.Source, last.Root)
	}
	id := system.Fsid.Val
	return disk{mount: mount, stamp: fmt.Sprintf("%x.%x-%d-%d.%d", uint32(id[0]), uint32(id[1]), top.Ino, top.Btime.Sec, top.Btime.Nsec), unique: true}
}
