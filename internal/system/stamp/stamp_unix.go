//go:build unix

package stamp

import (
	"io/fs"
	"syscall"
)

func status(_ string, info fs.FileInfo) (changedAt int64, inode uint64) {
	stat := info.Sys().(*syscall.Stat_t)
	return changed(stat), stat.Ino
}
