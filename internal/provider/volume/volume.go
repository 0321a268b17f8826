// Package volume tells whether a folder's file system is there as a whole or not at all.
//
// Only then does a file's absence prove that it is gone. A pool such as mergerfs works on while
// one of its disks is not mounted, and a network share or a virtual machine's shared
// folder may have such a pool behind it. So the package lists the file systems
// that sit directly on their own disks, and takes nothing else to be whole.
package volume

import "slices"

// wholeTypes are the file systems that give an error, and never "no such file", for what lies on a missing disk.
// fuseblk is FUSE on one block device, as ntfs-3g is.
var wholeTypes = []string{
	"apfs", "bcachefs", "btrfs", "erofs", "exfat", "ext2", "ext3", "ext4", "f2fs", "fuseblk", "hfs", "hfsplus", "iso9660", "jfs",
	"msdos", "msdosfs", "nilfs2", "ntfs", "ntfs3", "ramfs", "reiserfs", "squashfs", "tmpfs", "udf", "ufs", "vfat", "xfs", "zfs",
}

// WholeType reports whether a file system of a type, mounted at a path, is known to be whole.
func WholeType(kind, mountPoint string) bool {
	// An overlay can join disks. As a container's root it joins only the layers of the image.
	return slices.Contains(wholeTypes, kind) || kind == "overlay" && mountPoint == "/"
}

// overheadPercent is the most of its partitions that a file system keeps out of its stated size.
const overheadPercent = 2

// Fills reports whether a file system of so many bytes is as large as the partitions that it says it is on.
// Those at the end may be mirrors or parity. A pool that calls itself NTFS has no partition, or a
// virtual one whose size has nothing to do with its own.
func Fills(size uint64, partitions []uint64) bool {
	var sum uint64
	return slices.ContainsFunc(partitions, func(length uint64) bool {
		sum += length
		return size <= sum && sum-size <= sum/100*overheadPercent
	})
}

// A layout is what Windows says of a drive: whether it has a volume's name, and whether that has told its partitions.
type layout struct {
	named, told bool
	size        uint64
	partitions  []uint64
}

// isPlain reports whether the drive has shown that it is no pool. Wine lists no partitions for a plain disk.
func (l layout) isPlain() bool {
	return l.named && l.told && (len(l.partitions) == 0 || Fills(l.size, l.partitions))
}
