package provider

import (
	"errors"
	"io"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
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

// openFile opens a file for reads at random, with no readahead.
func openFile(path string, cached bool) (file, error) {
	fd, err := uninterrupted(func() (int, error) { return openForReads(path, cached) })
	if err != nil {
		return noFile, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return file{fd, cached}, nil
}

func (f file) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		more, err := uninterrupted(func() (int, error) { return f.pread(p[n:], offset+int64(n)) })
		if err != nil {
			return n, err
		} else if more == 0 {
			return n, io.EOF
		}
		n += more
	}
	return n, nil
}

func (f file) stat() (size uint64, _ fileStamp, err error) {
	var stat unix.Stat_t
	_, err = uninterrupted(func() (int, error) { return 0, unix.Fstat(f.fd, &stat) })
	return uint64(stat.Size), fileStamp{stat.Ino, stat.Ctim.Nano()}, err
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
	stamp      fileStamp
	data, tree file
	top        *content.Top
}

// closedItem is where opening an item starts from.
var closedItem = itemFiles{data: noFile, tree: noFile}

func (f *itemFiles) openData(path string, cached bool) (err error) {
	if f.data, err = openFile(path, cached); err == nil {
		f.size, f.stamp, err = f.data.stat()
	}
	return err
}

// needsTree is known once the data is open.
func (f *itemFiles) needsTree() bool { return f.size > content.GroupSize }

func (f *itemFiles) openTree(path string, id mesh.ItemID, known trees) (err error) {
	if f.tree, err = openFile(path, f.data.cached); err == nil {
		f.top, err = known.loadTop(f.tree, id, f.size)
	}
	return err
}

func (f *itemFiles) close() {
	f.data.close()
	f.tree.close()
}
