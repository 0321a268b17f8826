package folderstore

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/windows"

	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// A file is an item's data or tree file, open for reading.
type file struct {
	handle *os.File
	// cached is never set: Windows cannot tell whether a read would wait for the disk.
	cached bool
}

// noFile is a file that was not opened.
var noFile file

// openFile opens a file that an upload may replace, and prune may remove, while it is read.
func openFile(path string, cached bool) (_ file, size uint64, err error) {
	if cached {
		return noFile, 0, errors.ErrUnsupported
	}
	handle, info, err := durable.OpenRegular(openLinked, path)
	switch {
	case err == nil:
		return file{handle: handle}, uint64(info.Size()), nil
	case errors.Is(err, durable.ErrNotRegular):
		err = &fs.PathError{Op: "open", Path: path, Err: errNoFile}
	case !fault.IsLoss(err):
		err = fault.Unreadable(err)
	}
	return noFile, 0, err
}

func openLinked(path string, flag int, perm fs.FileMode) (*os.File, error) {
	path, err := symlink.Follow(path)
	if err != nil {
		return nil, err
	}
	return osfile.OpenFile(path, flag, perm)
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.handle.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		// A drive that has gone can give "not found" here, which must not pass for a lost copy.
		err = fault.Unreadable(errors.New(err.Error()))
	}
	return n, err
}

func (f file) close() {
	if f != noFile {
		_ = f.handle.Close() // nothing was written
	}
}

func (file) readAhead() {} // it was never turned off

func (file) uncache(_, _ int64) {} // the system has no such call

// systemMounts lists the drive letters, which touches no disk.
func systemMounts() (mounts, error) {
	drives, err := windows.GetLogicalDrives()
	table := mounts{}
	for letter := 'A'; letter <= 'Z'; letter++ {
		if root := string(letter) + `:\`; drives&(1<<(letter-'A')) != 0 {
			table[root] = root
		}
	}
	return table, err
}
