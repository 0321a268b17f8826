//go:build unix && !linux

package folderstore

import (
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

func openForReads(path string, cached bool) (int, error) {
	if cached {
		return -1, errors.ErrUnsupported
	}
	return unix.Open(path, readFlags, 0)
}

func (f file) pread(p []byte, offset int64) (int, error) { return unix.Pread(f.fd, p, offset) }

func (file) readAhead() {} // it was never turned off

func (file) uncache(_, _ int64) {} // the system has no such call

// folderStamp tells a folder from any other that may come to have its path.
func folderStamp(dir string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(dir+"/", &stat); err != nil {
		return "", &fs.PathError{Op: "stat", Path: dir, Err: err}
	}
	return fmt.Sprintf("%d-%d", stat.Ino, stat.Btim.Nano()), nil
}
