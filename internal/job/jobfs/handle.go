package jobfs

import (
	"io"

	wasi "github.com/tetratelabs/wazero/experimental/sys"
	"github.com/tetratelabs/wazero/sys"
)

// A handle is an open file or folder. It spells out every method of wasi.File, so that no answer depends on wazero's defaults.
type handle struct {
	fs                     *FS
	node                   *node
	reads, writes, appends bool
	closed                 bool
	position               int64
	listed                 string // the last name that Readdir gave
}

// fileOffset keeps go vet from taking Seek for io.Seeker's.
type fileOffset = int64

func (h *handle) Dev() (uint64, wasi.Errno)      { return 0, 0 }
func (h *handle) Ino() (sys.Inode, wasi.Errno)   { return h.node.inode, 0 }
func (h *handle) IsDir() (bool, wasi.Errno)      { return h.node.isFolder, 0 }
func (h *handle) Stat() (sys.Stat_t, wasi.Errno) { return h.node.stat(), 0 }
func (h *handle) IsAppend() bool                 { return h.appends }
func (h *handle) Sync() wasi.Errno               { return 0 }
func (h *handle) Datasync() wasi.Errno           { return 0 }

func (h *handle) Utimens(accessed, modified int64) wasi.Errno {
	return h.fs.setTimes(h.node, accessed, modified)
}

func (h *handle) SetAppend(appends bool) wasi.Errno {
	h.appends = appends
	return 0
}

// Close may be called twice: renumbering a descriptor to itself closes it, and leaves it in the table.
func (h *handle) Close() wasi.Errno {
	if !h.closed {
		h.closed, h.reads, h.writes = true, false, false
		h.fs.open--
		h.node.opened--
		h.fs.release(h.node)
	}
	return 0
}

// may tests a read or a write at an offset, given whether the file was opened for that.
func (h *handle) may(allowed bool, offset int64) wasi.Errno {
	switch {
	case h.node.isFolder:
		return wasi.EISDIR
	case !allowed:
		return wasi.EBADF
	case offset < 0:
		return wasi.EINVAL
	}
	return 0
}

func (h *handle) Read(p []byte) (int, wasi.Errno) {
	n, errno := h.Pread(p, h.position)
	h.position += int64(n)
	return n, errno
}

func (h *handle) Pread(p []byte, offset int64) (int, wasi.Errno) {
	n := h.node
	if errno := h.may(h.reads, offset); errno != 0 || offset >= n.size {
		return 0, errno
	}
	p = p[:min(int64(len(p)), n.size-offset)]
	if n.writable {
		_, _ = n.ReadAt(p, offset) // it cannot fail
	} else {
		h.fs.read(p, n.start+offset)
	}
	return len(p), 0
}

func (h *handle) Write(p []byte) (int, wasi.Errno) {
	if h.appends && h.writes {
		h.position = h.node.size
	}
	n, errno := h.Pwrite(p, h.position)
	h.position += int64(n)
	return n, errno
}

func (h *handle) Pwrite(p []byte, offset int64) (int, wasi.Errno) {
	if errno := h.may(h.writes, offset); errno != 0 || len(p) == 0 {
		return 0, errno
	}
	if end := min(offset, h.fs.quota) + int64(len(p)); end > h.node.size { // a later offset is over the quota too, and might overflow
		h.fs.resize(h.node, end)
	}
	h.node.writeAt(p, offset)
	h.fs.touch(h.node)
	return len(p), 0
}

func (h *handle) Truncate(size int64) wasi.Errno {
	errno := h.may(h.writes, size)
	if errno == 0 {
		h.fs.resize(h.node, size)
		h.fs.touch(h.node)
	}
	return errno
}

func (h *handle) Seek(offset fileOffset, whence int) (int64, wasi.Errno) {
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		offset += h.position
	case io.SeekEnd:
		offset += h.node.size
	default:
		return 0, wasi.EINVAL
	}
	if offset < 0 {
		return 0, wasi.EINVAL
	}
	h.position, h.listed = offset, "" // wazero seeks a folder only to its start
	return offset, 0
}

// Readdir goes on after the last name that it gave, so a program may remove entries as it lists them.
func (h *handle) Readdir(limit int) (entries []wasi.Dirent, errno wasi.Errno) {
	if !h.node.isFolder {
		return nil, wasi.EBADF
	}
	i, found := h.node.search(h.listed)
	if found {
		i++
	}
	for _, child := range h.node.children[i:] {
		if limit > 0 && len(entries) == limit {
			break
		}
		entries = append(entries, wasi.Dirent{Ino: child.inode, Name: child.name, Type: child.stat().Mode.Type()})
		h.listed = child.name
	}
	return entries, 0
}
