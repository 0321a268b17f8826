package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

func renameExclusive(dir int, from, to string) error {
	return unix.RenameatxNp(dir, from, dir, to, unix.RENAME_EXCL)
}

// dropCached has nothing to do: macOS discards the pages that it fails to write.
func dropCached(*os.File) error { return nil }

// blockSize returns the unit of a file system's counts.
func blockSize(stat *unix.Statfs_t) uint64 { return uint64(stat.Bsize) }
