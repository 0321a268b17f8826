package volume

import (
	"path/filepath"
	"slices"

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
	return isLocal(dir) // a share says that it is NTFS, whatever is behind it
}

func isLocal(dir string) (bool, error) {
	dir, err := osfile.Resolve(dir)
	if err != nil {
		return false, err
	}
	root, err := windows.UTF16PtrFromString(filepath.VolumeName(dir) + osfile.Separator)
	if err != nil {
		return false, err
	}
	drive := windows.GetDriveType(root)
	return drive == windows.DRIVE_FIXED || drive == windows.DRIVE_REMOVABLE, nil
}
