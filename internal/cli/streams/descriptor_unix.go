//go:build unix

package streams

import (
	"fmt"
	"os"
	"syscall"
)

func duplicate(descriptor int) (*os.File, error) {
	n, err := syscall.Dup(descriptor)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(n), fmt.Sprint("descriptor ", descriptor)), nil
}
