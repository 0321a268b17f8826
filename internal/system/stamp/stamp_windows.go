package stamp

import (
	"cmp"
	"io/fs"
	"math/rand/v2"
	"unsafe"

	"golang.org/x/sys/windows"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// basicInfo is FILE_BASIC_INFO.
type basicInfo struct {
	Created, Accessed, Written, Changed int64
	Attributes, _                       uint32
}

// status asks the file itself, since a FileInfo has neither value on Windows.
// If the file does not answer, the result is random, so that it counts as changed.
func status(path string, _ fs.FileInfo) (changedAt int64, inode uint64) {
	var times basicInfo
	var file windows.ByHandleFileInformation
	err := osfile.WithHandle(path, windows.FILE_READ_ATTRIBUTES, 0, func(handle windows.Handle) error {
		return cmp.Or(
			windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&times)), uint32(unsafe.Sizeof(times))),
			windows.GetFileInformationByHandle(handle, &file))
	})
	if err != nil {
		return rand.Int64(), 0
	}
	return times.Changed, uint64(file.FileIndexHigh)<<32 | uint64(file.FileIndexLow)
}

// Birth returns nothing on Windows.
func Birth(string) string { return "" }

// FileSystem returns nothing on Windows, which has no bind mounts.
func FileSystem(string) string { return "" }
