package files

// MountPoints lets tests stand in for the system's list of mounts.
var MountPoints = &mountPoints

// MakeDisksAlike gives all disks one stamp, as those without birth times have, until the returned function is called.
func MakeDisksAlike(swappable bool) (undo func()) {
	describeDisk = func(mount string) disk { return disk{mount: mount, stamp: "alike", swappable: swappable} }
	return func() { describeDisk = systemDisk }
}

// MakeDisksSSHFS is MakeDisksAlike for shares whose inodes say nothing.
func MakeDisksSSHFS() (undo func()) {
	describeDisk = func(mount string) disk { return disk{mount: mount, stamp: "alike", inodesByLookup: true} }
	return func() { describeDisk = systemDisk }
}
