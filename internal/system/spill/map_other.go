//go:build !linux

package spill

import (
	"errors"
	"os"
)

const supported = false

func mapFile([]byte, *os.File) error { return errors.ErrUnsupported }

func mapMemory([]byte) error { return errors.ErrUnsupported }
