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

func (f file) size() (uint64, error) {
	var stat unix.Stat_t
	_, err := uninterrupted(func() (int, error) { return 0, unix.Fstat(f.fd, &stat) })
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

// openFiles opens an item's files. The work on each is handed to run, with its path.
func (f *Folder) openFiles(id mesh.ItemID, cached bool, run func(path string, open func() error) error) (itemFiles, error) {
	files, path := itemFiles{data: noFile, tree: noFile}, f.path(content.ItemPath(id))
	err := run(path, func() (err error) {
		if files.data, err = openFile(path, cached); err == nil {
			files.size, err = files.data.size()
		}
		return err
	})
	if err == nil && files.size > content.GroupSize {
		path = f.path(content.TreePath(id))
		err = run(path, func() (err error) {
			if files.tree, err = openFile(path, cached); err == nil {
				files.top, err = f.tops.load(files.tree, id, files.size)
			}
			return err
		})
	}
	if err != nil {
		files.close()
	}
	return files, err
}

func (f itemFiles) close() {
	f.data.close()
	f.tree.close()
}
