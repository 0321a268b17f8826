package osfile

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"

	"github.com/gofrs/flock"
	"golang.org/x/sys/windows"
)

const (
	// NoFollow makes OpenFile fail with syscall.ELOOP for a symbolic link.
	NoFollow = windows.FILE_FLAG_OPEN_REPARSE_POINT
	// OnlyFolder makes OpenFile fail for anything but a folder.
	OnlyFolder = windows.FILE_FLAG_BACKUP_SEMANTICS
	// HasModes says whether a file's mode tells who may use it.
	HasModes = false
	// TempPerm is the mode for a draft that may be made public later.
	TempPerm = 0o666 // since Chmod could not make a private file public later

	shareAll = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
)

// errNotFolder is not syscall.ENOTDIR, which on Windows means that the path is missing.
var errNotFolder = errors.New("it is not a folder")

func openFile(path string, flag int, perm fs.FileMode) (*os.File, error) {
	handle, err := openHandle(path, flag, perm)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	f := os.NewFile(uintptr(handle), path)
	if err = checkType(f, flag); err == nil && flag&os.O_TRUNC != 0 {
		err = f.Truncate(0)
	}
	if err != nil {
		return nil, errors.Join(&fs.PathError{Op: "open", Path: path, Err: err}, f.Close())
	}
	return f, nil
}

func openHandle(path string, flag int, perm fs.FileMode) (handle windows.Handle, err error) {
	var security *windows.SecurityAttributes
	if flag&os.O_CREATE != 0 && perm&0o077 == 0 {
		if security, err = private(); err != nil {
			return 0, err
		}
	}
	disposition, options := uint32(windows.OPEN_EXISTING), uint32(flag&NoFollow)
	if flag&os.O_CREATE != 0 && flag&os.O_EXCL != 0 {
		disposition, options = windows.CREATE_NEW, NoFollow
	} else if flag&os.O_CREATE != 0 {
		disposition = windows.OPEN_ALWAYS
	}
	access := accessFor(flag)
	if access == windows.FILE_GENERIC_READ {
		options |= windows.FILE_FLAG_BACKUP_SEMANTICS // which opens folders too
	}
	err = whileBusy(func() error {
		handle, err = create(path, access, security, disposition, options)
		return err
	}, windows.ERROR_SHARING_VIOLATION)
	return handle, err
}

func accessFor(flag int) (access uint32) {
	if flag&os.O_WRONLY == 0 {
		access = windows.FILE_GENERIC_READ
	}
	if flag&(os.O_WRONLY|os.O_RDWR) != 0 {
		access |= windows.FILE_GENERIC_WRITE | windows.FILE_READ_ATTRIBUTES
	}
	if flag&os.O_APPEND != 0 && flag&os.O_TRUNC == 0 {
		access &^= windows.FILE_WRITE_DATA // which leaves the right to append
	}
	return access
}

// create is CreateFile for a path of any length, which others may still rename and remove.
func create(path string, access uint32, security *windows.SecurityAttributes, disposition, options uint32) (windows.Handle, error) {
	name, err := Wide(path)
	if err != nil {
		return 0, err
	}
	return windows.CreateFile(&name[0], access, shareAll, security, disposition, windows.FILE_ATTRIBUTE_NORMAL|options, 0)
}

// WithHandle opens a file or folder with the given rights and FILE_FLAG options, for as long as use runs.
func WithHandle(path string, access, options uint32, use func(windows.Handle) error) error {
	handle, err := create(path, access, nil, windows.OPEN_EXISTING, options|windows.FILE_FLAG_BACKUP_SEMANTICS)
	if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: err}
	}
	if err := cmp.Or(use(handle), windows.CloseHandle(handle)); err != nil {
		return &fs.PathError{Op: "use", Path: path, Err: err}
	}
	return nil
}

// Describe returns what Windows knows of a file or folder, with its number and that of its volume.
func Describe(path string) (info windows.ByHandleFileInformation, err error) {
	err = WithHandle(path, windows.FILE_READ_ATTRIBUTES, 0, func(handle windows.Handle) error {
		return windows.GetFileInformationByHandle(handle, &info)
	})
	return info, err
}

func checkType(f *os.File, flag int) error {
	if flag&(NoFollow|OnlyFolder) == 0 {
		return nil
	}
	switch info, err := f.Stat(); {
	case err != nil:
		return err
	case info.Mode()&fs.ModeSymlink != 0:
		return syscall.ELOOP
	case flag&OnlyFolder != 0 && !info.IsDir():
		return errNotFolder
	}
	return nil
}

// private admits only this user, the system and administrators, and inherits nothing from the folder.
func private() (*windows.SecurityAttributes, error) {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	descriptor, err := windows.SecurityDescriptorFromString("D:P(A;;FA;;;SY)(A;;FA;;;BA)(A;;FA;;;" + user.User.Sid.String() + ")")
	return &windows.SecurityAttributes{Length: uint32(unsafe.Sizeof(windows.SecurityAttributes{})), SecurityDescriptor: descriptor}, err
}

func readFile(path string) ([]byte, error) {
	f, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

func checkWritable(dir string) error {
	// For a folder these are the rights to add a file and to add a folder.
	return WithHandle(dir, windows.FILE_WRITE_DATA|windows.FILE_APPEND_DATA, 0, func(windows.Handle) error { return nil })
}

func names(path string, _ fs.FileInfo) (uint64, error) {
	info, err := Describe(path)
	return uint64(info.NumberOfLinks), err
}

func owner(fs.FileInfo) (user, group int) { return -1, -1 }

// tryLock locks a byte far past any file's end, since Windows lets nobody else read a locked one.
func tryLock(f *os.File) error {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	err := windows.LockFileEx(windows.Handle(f.Fd()), flags, 0, 1, 0, &windows.Overlapped{OffsetHigh: 1 << 30})
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return err
}

func folderLock(dir string) *flock.Flock { return flock.New(filepath.Join(dir, ".lock")) }

func mapFile(f *os.File, size int) ([]byte, error) {
	mapping, err := windows.CreateFileMapping(windows.Handle(f.Fd()), nil, windows.PAGE_READONLY, 0, 0, nil)
	if err != nil {
		return nil, err
	}
	defer windows.CloseHandle(mapping) //nolint:errcheck // the view keeps the mapping
	address, err := windows.MapViewOfFile(mapping, windows.FILE_MAP_READ, 0, 0, uintptr(size))
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*byte)(unsafe.Add(nil, address)), size), nil
}

func unmap(data []byte) error {
	return windows.UnmapViewOfFile(uintptr(unsafe.Pointer(unsafe.SliceData(data))))
}
