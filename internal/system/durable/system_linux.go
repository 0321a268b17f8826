package durable

import (
	"cmp"
	"os"

	"golang.org/x/sys/unix"
)

func renameExclusive(dir int, from, to string) error {
	return unix.Renameat2(dir, from, dir, to, unix.RENAME_NOREPLACE)
}

// dropCached makes the next read of a synced file come from the disk. Linux keeps
// pages that it failed to write, and calls them clean.
func dropCached(f *os.File) error { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

// blockSize returns the unit of a file system's counts. Bsize is only its best size for a transfer.
func blockSize(stat *unix.Statfs_t) uint64 { return uint64(cmp.Or(stat.Frsize, stat.Bsize)) }
