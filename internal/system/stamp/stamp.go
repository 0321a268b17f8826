// Package stamp tells whether a file may have changed since it was last read.
package stamp

import (
	"fmt"
	"io/fs"
	"strings"
)

// Of returns a text that changes whenever the file is written or replaced. info
// is what the os package has just said of the file at path.
//
// The time of modification is not enough, since cp -p, rsync -t and tar set it
// at will. No program can set the time of the last change of status. That time
// also moves on chmod or a new hard link, which costs only a needless reading.
// The inode tells apart two files that were written in one tick of the clock.
func Of(path string, info fs.FileInfo) string {
	changedAt, inode := status(path, info)
	return fmt.Sprintf("%d-%d-%d", info.ModTime().UnixNano(), changedAt, inode)
}

// SameInode reports whether two stamps are of one inode. It reports false where the system has none.
func SameInode(x, y string) bool {
	inode := x[strings.LastIndex(x, "-")+1:]
	return inode != "" && inode != "0" && strings.HasSuffix(y, "-"+inode)
}
