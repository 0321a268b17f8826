//go:build unix

package crowd

import (
	"math"
	"syscall"
)

// affordable allows a place a socket and two files, and leaves a quarter of the descriptors for other work.
// It asks each time, since an operator can change the limit of a running process.
func affordable() int {
	const descriptorsPerPlace = 4
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt
	}
	return int(max(files.Cur/descriptorsPerPlace, 1))
}
