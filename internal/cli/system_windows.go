package cli

import (
	"errors"
	"os"
)

// unixOnly lists the top-level commands that refuse to run on Windows.
var unixOnly = []string{"archive", "auditor", "demo", "repair"}

// duplicate fails, since Windows has no /dev/fd.
func duplicate(int) (*os.File, error) { return nil, errors.ErrUnsupported }
