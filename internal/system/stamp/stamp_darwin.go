package stamp

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

func changed(stat *syscall.Stat_t) int64 { return stat.Ctimespec.Nano() }

// Birth returns a folder's inode and time of birth, or nothing if it cannot be read.
func Birth(folder string) string {
	var stat unix.Stat_t
	if unix.Stat(folder, &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%d-%d.%d", stat.Ino, stat.Btim.Sec, stat.Btim.Nsec)
}

// FileSystem returns nothing on macOS, which has no bind mounts.
func FileSystem(string) string { return "" }
