package provider

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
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

// errNoFile is damage: something else has taken the place of an item's file.
var errNoFile = fmt.Errorf("%w: %w", content.ErrMismatch, durable.ErrNotRegular)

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
	if !isLoss(err) {
		err = unreadable{err}
	}
	return noFile, 0, &fs.PathError{Op: "open", Path: path, Err: err}
}

func (f file) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		more, err := uninterrupted(func() (int, error) { return f.pread(p[n:], offset+int64(n)) })
		if err != nil {
			return n, unreadable{err}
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

// itemFiles is an open item with its tree file, if it needs one.
type itemFiles struct {
	size       uint64
	data, tree file
	top        *content.Top
}

// closedItem is where opening an item starts from.
var closedItem = itemFiles{data: noFile, tree: noFile}

func (f *itemFiles) openData(path string, cached bool) (err error) {
	f.data, f.size, err = openFile(path, cached)
	return err
}

// needsTree is known once the data is open.
func (f *itemFiles) needsTree() bool { return f.size > content.GroupSize }

func (f *itemFiles) openTree(path string, id mesh.ItemID, known trees) (err error) {
	if f.tree, _, err = openFile(path, f.data.cached); err == nil {
		f.top, err = known.loadTop(f.tree, id, f.size)
	}
	return err
}

func (f *itemFiles) close() {
	f.data.close()
	f.tree.close()
}
