//go:build !linux

package farm

import (
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/internal/lab/world"
)

func (f *farm) serve(context.Context, world.Address) error {
	return errors.New("the laboratory runs only on Linux")
}
