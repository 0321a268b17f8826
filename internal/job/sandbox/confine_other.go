//go:build !linux || !(amd64 || arm64)

package sandbox

import (
	"errors"
	"fmt"
)

// Available returns ErrUnconfined, since this machine cannot run jobs.
func Available() error { return fmt.Errorf("%w: %w", ErrUnconfined, confine()) }

func confine() error { return errors.New("that needs Linux on amd64 or arm64") }
