package osfile

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
)

// RealPath returns the absolute path, with no links, that the system means by a path. Its end need not exist yet.
// filepath.Abs differs from it where ".." follows a link, as in a working folder that was entered through one.
func RealPath(path string) (string, error) {
	resolved, err := Resolve(path)
	if parent, name := filepath.Split(strings.TrimRight(filepath.ToSlash(path), "/")); errors.Is(err, fs.ErrNotExist) && name != "" && path != "." {
		parent, err = RealPath(cmp.Or(parent, "."))
		return filepath.Join(parent, name), err
	}
	if err != nil || filepath.IsAbs(resolved) {
		return resolved, err
	}
	here, err := filepath.Abs(".")
	if err == nil {
		here, err = Resolve(here)
	}
	return filepath.Join(here, resolved), err
}
