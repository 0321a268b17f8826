package durable

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// ErrNotRegular means that a name is that of a folder, pipe, device or socket.
var ErrNotRegular = errors.New("it is not a regular file")

// OpenRegular opens a regular file for reading, with osfile.OpenFile or the OpenFile
// of an os.Root. It never waits for a pipe's writer, and the info is that of the
// file that was opened, whatever the name leads to by now.
func OpenRegular(open func(string, int, fs.FileMode) (*os.File, error), name string) (*os.File, fs.FileInfo, error) {
	f, err := open(name, os.O_RDONLY|syscall.O_NONBLOCK|syscall.O_NOCTTY, 0)
	if err != nil {
		return nil, nil, err
	}
	info, err := f.Stat()
	if err == nil && info.Mode().Type()&^fs.ModeIrregular != 0 { // Go calls a file in OneDrive irregular
		err = &fs.PathError{Op: "open", Path: name, Err: ErrNotRegular}
	}
	if err != nil {
		return nil, nil, errors.Join(err, f.Close())
	}
	return f, info, nil
}

// RenameNew renames a file within a folder. If the new name is taken, it changes
// nothing, and the error is fs.ErrExist.
func RenameNew(dir *os.Root, from, to string) error {
	err := renameNew(dir, from, to)
	if isUnsupported(err) {
		// NFS and most FUSE file systems have no such call. The lock closes the
		// gap between looking and renaming to this process, at least.
		making.Lock()
		defer making.Unlock()
		if _, err = dir.Lstat(to); errors.Is(err, fs.ErrNotExist) {
			return dir.Rename(from, to)
		} else if err == nil {
			err = fs.ErrExist
		}
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return nil
}
