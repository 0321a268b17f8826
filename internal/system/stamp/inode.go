package stamp

import (
	"fmt"
	"io/fs"
)

// Inode returns a file's number on its disk, or 0 if the disk gives none.
func Inode(path string, info fs.FileInfo) uint64 {
	_, inode := status(path, info)
	return inode
}

// OfContents is Of for a file that may gain or lose names. It misses a write in place that keeps both size and time.
func OfContents(path string, info fs.FileInfo) string {
	return fmt.Sprintf("%d+%d-%d", info.ModTime().UnixNano(), info.Size(), Inode(path, info))
}
