//go:build unix

package oserr

import "syscall"

var native map[syscall.Errno][]syscall.Errno
