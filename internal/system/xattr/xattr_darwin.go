package xattr

import "golang.org/x/sys/unix"

// ErrAbsent means that the file has no such attribute.
const ErrAbsent = unix.ENOATTR
