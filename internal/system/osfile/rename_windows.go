package osfile

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"

	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

// busyLimit is how long a call waits for another program to close a file. Virus scanners
// and the search index open each new file for a moment, and let nobody rename it meanwhile.
const busyLimit = 3 * time.Second

// whileBusy repeats call, for up to busyLimit, while it fails with one of the given errors.
func whileBusy(call func() error, busy ...syscall.Errno) error {
	const longestPause = 100 * time.Millisecond
	err := call()
	for pause, waited := time.Millisecond, time.Duration(0); oserr.Is(err, busy...) && waited < busyLimit; pause = min(2*pause, longestPause) {
		windows.SleepEx(uint32(pause.Milliseconds()), false) // real time, even in a test that has its own clock
		waited += pause
		err = call()
	}
	return err
}

func rename(from, to string) error {
	source, errFrom := Wide(from)
	target, errTo := Wide(to)
	err := cmp.Or(errFrom, errTo)
	if err == nil {
		err = whileBusy(func() error {
			err := windows.MoveFileEx(&source[0], &target[0], windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
			if errors.Is(err, windows.ERROR_ACCESS_DENIED) && replaceOpen(from, target) == nil {
				return nil
			}
			return err
		}, windows.ERROR_SHARING_VIOLATION, windows.ERROR_ACCESS_DENIED)
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return nil
}

// renameInfo is FILE_RENAME_INFO.
type renameInfo struct {
	flags     uint32
	root      windows.Handle
	nameBytes uint32
	name      [windows.MAX_LONG_PATH]uint16
}

// replaceOpen renames over a file that is open, whose readers keep the old contents.
func replaceOpen(from string, to []uint16) error {
	info := &renameInfo{flags: windows.FILE_RENAME_REPLACE_IF_EXISTS | windows.FILE_RENAME_POSIX_SEMANTICS, root: 0}
	info.nameBytes = 2 * uint32(copy(info.name[:], to)-1) // without the final zero
	return WithHandle(from, windows.DELETE, windows.FILE_FLAG_WRITE_THROUGH|NoFollow, func(handle windows.Handle) error {
		return windows.SetFileInformationByHandle(handle, windows.FileRenameInfoEx, (*byte)(unsafe.Pointer(info)), uint32(unsafe.Sizeof(*info)))
	})
}

// removedPrefix begins the name of a file that was in use when it was removed.
const removedPrefix = ".auditmesh-removed-"

// remove hides a file before it deletes it. Some file systems keep the name of an open
// file until it is closed, and some refuse to delete a mapped one. All can rename both.
func remove(path string) error {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return os.Remove(path)
	}
	dir := filepath.Dir(path)
	sweepRemoved(dir)
	hidden := unique(filepath.Join(dir, removedPrefix))
	if whileBusy(func() error { return os.Rename(path, hidden) }, windows.ERROR_SHARING_VIOLATION) != nil {
		return os.Remove(path) // a full disk may have no room for the new name
	}
	if os.Remove(hidden) != nil {
		swept.Delete(dir)
	}
	return nil
}

func removeAll(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || !info.IsDir() {
		return remove(path)
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), removedPrefix) {
			err = errors.Join(err, removeAll(filepath.Join(path, entry.Name())))
		}
	}
	sweepRemoved(path)
	if stays := os.Remove(path); !errors.Is(stays, windows.ERROR_DIR_NOT_EMPTY) {
		return errors.Join(err, stays)
	}
	return err
}

// swept has the folders in which this process knows of no hidden file.
var swept sync.Map

// sweepRemoved deletes the hidden files that were still mapped, or that a crash left.
func sweepRemoved(dir string) {
	if _, done := swept.LoadOrStore(dir, true); done {
		return
	}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), removedPrefix) && os.Remove(filepath.Join(dir, entry.Name())) != nil {
			swept.Delete(dir)
		}
	}
}
