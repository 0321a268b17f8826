//go:build !linux

package run

import (
	"errors"
	"os"
	"os/exec"
	"time"
)

func launch(*exec.Cmd, time.Duration) error { return errors.New("the laboratory needs Linux") }

func allocate(*os.File, int64, int64) error { return errors.ErrUnsupported }
