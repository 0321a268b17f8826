package durable

import "golang.org/x/sys/unix"

// FreeBytes returns how much more this user may write to the disk that holds dir.
func FreeBytes(dir string) (uint64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	return stat.Bavail * blockSize(&stat), err
}
