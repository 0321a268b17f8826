// Package stamp tells whether a file may have changed since it was last read.
package stamp

import (
	"fmt"
	"io/fs"
	"syscall"
)

// Of returns a text that changes whenever the file is written or replaced. info
// comes from the os package.
//
// The time of modification is not enough, since cp -p, rsync -t and tar set it
// at will. No program can set the time of the last change of status. That time
// also moves on chmod or a new hard link, which costs only a needless reading.
// The inode tells apart two files that were written in one tick of the clock.
func Of(info fs.FileInfo) string {
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("%d-%d-%d", info.ModTime().UnixNano(), changed(stat), stat.Ino)
}
