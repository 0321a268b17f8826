//go:build unix

package cli

import (
	"fmt"
	"os"
	"syscall"
)

// unixOnly is empty, since every command runs here.
var unixOnly []string

func duplicate(descriptor int) (*os.File, error) {
	n, err := syscall.Dup(descriptor)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(n), fmt.Sprint("descriptor ", descriptor)), nil
}
