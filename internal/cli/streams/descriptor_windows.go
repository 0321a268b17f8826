package streams

import (
	"errors"
	"os"
)

// duplicate fails, since Windows has no /dev/fd.
func duplicate(int) (*os.File, error) { return nil, errors.ErrUnsupported }
