//go:build linux || darwin

// Package xattr reads and writes extended attributes. On systems other than Linux
// and macOS every call gives errors.ErrUnsupported.
//
// A call that reads returns the size of its result, also when it is given no buffer.
package xattr

import (
	"os"

	"golang.org/x/sys/unix"
)

// List reads the names of a file's attributes, each ended by a zero.
func List(path string, into []byte) (int, error) { return unix.Listxattr(path, into) }

// Get reads an attribute.
func Get(path, name string, into []byte) (int, error) { return unix.Getxattr(path, name, into) }

// GetOpen is Get for an open file.
func GetOpen(f *os.File, name string, into []byte) (int, error) {
	return unix.Fgetxattr(int(f.Fd()), name, into)
}

// Set writes an attribute.
func Set(f *os.File, name string, value []byte) error {
	return unix.Fsetxattr(int(f.Fd()), name, value, 0)
}

// Remove deletes an attribute.
func Remove(f *os.File, name string) error { return unix.Fremovexattr(int(f.Fd()), name) }
