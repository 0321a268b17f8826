package folderstore

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// isGone is IsMissing, or a file in the place of a folder.
func isGone(err error) bool { return fault.IsMissing(err) || errors.Is(err, syscall.ENOTDIR) }

// linkTarget returns where a link leads, or "" if path is no link.
func linkTarget(path string) string {
	target, err := symlink.Read(path)
	if err != nil || filepath.IsAbs(target) {
		return target
	}
	return filepath.Join(filepath.Dir(path), target)
}

func leadsNowhere(link string) bool {
	_, err := symlink.Stat(link)
	return isGone(err) && linkTarget(link) != ""
}

// within reports whether a path is dir or lies under it.
func within(path, dir string) bool {
	path, dir = osfile.Fold(path), osfile.Fold(dir)
	return path == dir || strings.HasPrefix(path, asFolder(dir))
}

// resolveExisting is RealPath for a path whose end may be missing.
func resolveExisting(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if resolved, err := RealPath(path); !isGone(err) {
		return resolved, err
	}
	if osfile.IsRoot(path) {
		return path, nil
	}
	if leadsNowhere(path) {
		return resolveExisting(linkTarget(path))
	}
	parent, err := resolveExisting(filepath.Dir(path))
	return filepath.Join(parent, filepath.Base(path)), err
}
