//go:build unix

package folderstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

// A file is a bare descriptor. An os.File costs five more system calls to open,
// which is a third of the work of a challenge.
type file struct {
	fd int
	// cached makes a read that would wait for the disk fail instead.
	cached bool
}

// noFile is a file that was not opened.
var noFile = file{fd: -1}

// readFlags keep a named pipe from hanging an open, and a terminal from becoming the daemon's.
const readFlags = unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NONBLOCK | unix.O_NOCTTY

// openFile is durable.OpenRegular for reads at random, with no readahead.
func openFile(path string, cached bool) (_ file, size uint64, err error) {
	fd, err := uninterrupted(func() (int, error) { return openForReads(path, cached) })
	if err == nil {
		f := file{fd, cached}
		if size, err = f.size(); err == nil {
			return f, size, nil
		}
		f.close()
	} else if errors.Is(err, unix.ENXIO) || errors.Is(err, unix.ELOOP) || errors.Is(err, unix.ENOTDIR) {
		err = errNoFile // a socket, a link to itself, or a file in a folder's place
	}
	if !fault.IsLoss(err) {
		err = fault.Unreadable(err)
	}
	return noFile, 0, &fs.PathError{Op: "open", Path: path, Err: err}
}

func (f file) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		more, err := uninterrupted(func() (int, error) { return f.pread(p[n:], offset+int64(n)) })
		if err != nil {
			return n, fault.Unreadable(err)
		} else if more == 0 {
			return n, io.EOF
		}
		n += more
	}
	return n, nil
}

func (f file) size() (uint64, error) {
	var stat unix.Stat_t
	_, err := uninterrupted(func() (int, error) { return 0, unix.Fstat(f.fd, &stat) })
	if err == nil && stat.Mode&unix.S_IFMT != unix.S_IFREG {
		err = errNoFile
	}
	return uint64(stat.Size), err
}

func (f file) close() {
	if f != noFile {
		_ = unix.Close(f.fd) // nothing was written
	}
}

func uninterrupted(call func() (int, error)) (int, error) {
	for {
		if n, err := call(); !errors.Is(err, unix.EINTR) {
			return n, err
		}
	}
}

// systemMounts asks the system, which touches no disk for it.
func systemMounts() (mounts, error) {
	list, err := mountinfo.GetMounts(nil)
	table := make(mounts, len(list))
	for _, m := range list {
		if table[m.Mountpoint] = m.Mountpoint; m.Major != 0 || m.Minor != 0 { // only Linux numbers them
			table[m.Mountpoint] = fmt.Sprint(m.Major, ":", m.Minor)
		}
	}
	return table, err
}
