package volume

import (
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/windows"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// wholeOnWindows leaves out FAT32, which is what cloud drives claim to be.
var wholeOnWindows = []string{"NTFS", "ReFS", "exFAT"}

// Whole reports whether the file system of a folder is known to be whole.
func Whole(dir string) (bool, error) {
	kind := make([]uint16, windows.MAX_PATH+1)
	err := osfile.WithHandle(dir, windows.FILE_READ_ATTRIBUTES, 0, func(handle windows.Handle) error {
		_ = windows.GetVolumeInformationByHandle(handle, nil, 0, nil, nil, nil, &kind[0], uint32(len(kind))) // a share may not say
		return nil
	})
	if err != nil || !slices.Contains(wholeOnWindows, windows.UTF16ToString(kind)) {
		return false, err
	}
	return isPlain(dir) // shares and pools say that they are NTFS too
}

// isPlain reports whether a folder is on a local file system that fills its own partitions.
func isPlain(dir string) (bool, error) {
	dir, err := osfile.Resolve(dir)
	if err != nil {
		return false, err
	}
	path, err := osfile.Wide(dir)
	if err != nil {
		return false, err
	}
	root, name := make([]uint16, len(path)+1), make([]uint16, windows.MAX_PATH+1)
	if err := windows.GetVolumePathName(&path[0], &root[0], uint32(len(root))); err != nil {
		return false, err
	}
	if drive := windows.GetDriveType(&root[0]); drive != windows.DRIVE_FIXED && drive != windows.DRIVE_REMOVABLE {
		return false, nil
	}
	var size uint64
	if err := windows.GetDiskFreeSpaceEx(&root[0], nil, &size, nil); err != nil {
		return false, err
	}
	named := windows.GetVolumeNameForVolumeMountPoint(&root[0], &name[0], uint32(len(name))) == nil
	lengths, told := partitions(strings.TrimSuffix(windows.UTF16ToString(name), osfile.Separator))
	return layout{named, told, size, lengths}.isPlain(), nil
}

// getDiskExtents is IOCTL_VOLUME_GET_VOLUME_DISK_EXTENTS, which needs no rights.
const getDiskExtents = 0x560000

// partitions returns the lengths of a volume's partitions, and whether it has told them.
func partitions(volume string) (lengths []uint64, told bool) {
	var answer struct { // VOLUME_DISK_EXTENTS
		count, _ uint32
		extents  [32]struct{ disk, start, length uint64 }
	}
	err := osfile.WithHandle(volume, 0, 0, func(handle windows.Handle) error {
		return windows.DeviceIoControl(handle, getDiskExtents, nil, 0, (*byte)(unsafe.Pointer(&answer)), uint32(unsafe.Sizeof(answer)), new(uint32), nil)
	})
	for _, extent := range answer.extents[:min(int(answer.count), len(answer.extents))] {
		lengths = append(lengths, extent.length)
	}
	return lengths, err == nil
}
