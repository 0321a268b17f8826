package folderstore

import (
	"cmp"
	"fmt"
	"io/fs"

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

// folderStamp tells a folder from any other that may come to have its path.
func folderStamp(dir string) (string, error) {
	var stat unix.Statx_t
	var system unix.Statfs_t
	dir += "/"
	if err := cmp.Or(unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_INO|unix.STATX_BTIME, &stat), unix.Statfs(dir, &system)); err != nil {
		return "", &fs.PathError{Op: "stat", Path: dir, Err: err}
	}
	return stampOf(system.Fsid, stat.Ino, stat.Btime), nil
}

func stampOf(system unix.Fsid, inode uint64, born unix.StatxTimestamp) string {
	if system == (unix.Fsid{}) && born.Sec == 0 { // as with FUSE, where every disk's root has inode 1
		return noStamp
	}
	return fmt.Sprintf("%x.%x-%d-%d.%d", uint32(system.Val[0]), uint32(system.Val[1]), inode, born.Sec, born.Nsec)
}
