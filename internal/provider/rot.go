package provider

import (
	"errors"
	"io"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// A medium is a file on a disk that can fail.
type medium interface {
	io.ReaderAt
	size() (uint64, error)
	// forget makes the next reads go to the disk, with no readahead.
	forget() error
	// onItsDevice reports whether no cache is left then, as one may be below FUSE or NFS, or in ZFS.
	onItsDevice() bool
}

// rotting reads a file, and gives wrong bytes from a block that a responsive disk cannot
// read. A bad sector, or a failed checksum on btrfs or ZFS, is then damage like any other:
// verifying finds where it is, and the wrong bytes are never sent.
type rotting struct{ medium }

func (f rotting) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.medium.ReadAt(p, offset)
	if !errors.Is(err, syscall.EIO) || !f.responds() {
		return n, err
	}
	// The system may have failed sound blocks with the bad one, so each group is asked for alone.
	for err = nil; n < len(p) && err == nil; {
		var more int
		at := offset + int64(n)
		more, err = f.medium.ReadAt(p[n:min(len(p), n+int(content.GroupSize-at%content.GroupSize))], at)
		n += more
	}
	if !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for n < len(p) {
		n += copy(p[n:], "unreadable ")
	}
	return n, nil
}

// responds reports whether the disk itself serves most of the file. A disk that has dropped off its bus
// fails every read, and its copies are intact. But below FUSE or NFS a cache may still have a part.
func (f rotting) responds() bool {
	const probes, largestBlock = 8, 128 << 10
	size, err := f.size()
	if err != nil || size == 0 || f.forget() != nil {
		return false
	}
	mayFail := uint64(2)
	if f.onItsDevice() { // one block may be most of a small file
		mayFail = min(max(mayFail, 1+largestBlock*probes/size), probes-1)
	} else if _, err := f.medium.ReadAt(make([]byte, 1), int64(size-1)); err != nil {
		return false // what is cached is mostly a file's start
	}
	for i, failed := uint64(0), uint64(0); i < probes; i++ {
		if _, err := f.medium.ReadAt(make([]byte, 1), int64((2*i+1)*size/(2*probes))); err == nil {
			continue
		} else if failed++; failed > mayFail {
			return false
		}
	}
	return true
}
