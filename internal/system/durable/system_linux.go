package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

func renameExclusive(dir int, from, to string) error {
	return unix.Renameat2(dir, from, dir, to, unix.RENAME_NOREPLACE)
}

// dropCached makes the next read of a synced file come from the disk. Linux keeps
// pages that it failed to write, and calls them clean.
func dropCached(f *os.File) error { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }
