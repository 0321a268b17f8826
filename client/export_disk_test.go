package client

import (
	"syscall"
	"testing"
)

// FillDisks keeps clients from making any new file for their records, until the test ends.
func FillDisks(t *testing.T) {
	was := replaceFile
	replaceFile = func(string, ...[]byte) error { return syscall.ENOSPC }
	t.Cleanup(func() { replaceFile = was })
}
