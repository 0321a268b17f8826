package files

import (
	"golang.org/x/sys/unix"
)

// InMemory reports whether a file's pages are never written back. A write through a
// memory mapping may then never move its times.
func InMemory(path string) bool {
	var fs unix.Statfs_t
	if unix.Statfs(path, &fs) != nil {
		return false
	}
	kind := uint32(fs.Type) // it is signed on some machines
	return kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC || kind == unix.HUGETLBFS_MAGIC
}
