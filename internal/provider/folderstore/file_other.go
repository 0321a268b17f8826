//go:build unix && !linux

package folderstore

import (
	"errors"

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
