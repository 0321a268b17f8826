package folderstore

import (
	"golang.org/x/sys/unix"
)

// resolveCached is RESOLVE_CACHED: fail if looking the path up needs the disk.
const resolveCached = 0x20

func openForReads(path string, cached bool) (fd int, err error) {
	if cached {
		fd, err = unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: readFlags, Resolve: resolveCached})
	} else {
		fd, err = unix.Open(path, readFlags, 0)
	}
	if err == nil {
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) // only advice
	}
	return fd, err
}

func (f file) pread(p []byte, offset int64) (int, error) {
	if !f.cached {
		return unix.Pread(f.fd, p, offset)
	}
	return unix.Preadv2(f.fd, [][]byte{p}, offset, unix.RWF_NOWAIT)
}

func (f file) readAhead() { _ = unix.Fadvise(f.fd, 0, 0, unix.FADV_NORMAL) }

func (f file) uncache(offset, length int64) {
	_ = unix.Fadvise(f.fd, offset, length, unix.FADV_DONTNEED)
}
