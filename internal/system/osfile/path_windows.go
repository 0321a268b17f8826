package osfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"golang.org/x/sys/windows"
)

// A path with one of these prefixes may have any length.
const (
	longPrefix      = `\\?\`
	longSharePrefix = `\\?\UNC\`
)

// Wide returns a path of any length as Windows calls take it: absolute, in UTF-16, and ended by a zero.
func Wide(path string) ([]uint16, error) {
	const longestPlain = 247
	if path == "" {
		return nil, windows.ERROR_PATH_NOT_FOUND
	}
	path, err := filepath.Abs(path)
	switch {
	case err != nil:
		return nil, err
	case len(path) <= longestPlain || strings.HasPrefix(path, longPrefix) || strings.HasPrefix(path, `\\.\`):
	case strings.HasPrefix(path, `\\`):
		path = longSharePrefix + path[2:]
	default:
		path = longPrefix + path
	}
	return windows.UTF16FromString(path)
}

func resolve(path string) (final string, err error) {
	err = WithHandle(path, windows.FILE_READ_ATTRIBUTES, 0, func(handle windows.Handle) error {
		name := make([]uint16, windows.MAX_LONG_PATH)
		_, err := windows.GetFinalPathNameByHandle(handle, &name[0], uint32(len(name)), 0)
		final = windows.UTF16ToString(name)
		return err
	})
	if err != nil { // some virtual drives lack the call
		if path, err = filepath.Abs(path); err != nil {
			return "", err
		}
		if _, err := os.Stat(path); err != nil { // EvalSymlinks takes any drive to be there
			return "", err
		}
		return filepath.EvalSymlinks(path)
	}
	if share, ok := strings.CutPrefix(final, longSharePrefix); ok {
		return filepath.Clean(`\\` + share), nil
	}
	return filepath.Clean(strings.TrimPrefix(final, longPrefix)), nil
}

func fold(path string) string { return strings.ToUpper(path) }

func checkName(name string) error {
	stem, _, _ := strings.Cut(name, ".") // before Windows 11, CON.txt is the console too
	switch {
	case !utf8.ValidString(name):
		return fmt.Errorf("the name %q is not Unicode, which Windows requires", name)
	case strings.ContainsAny(name, `<>:"/\|?*`) || strings.ContainsFunc(name, func(r rune) bool { return r < ' ' }):
		return fmt.Errorf(`the name %q has a character that Windows forbids: < > : " / \ | ? * or a control character`, name)
	case strings.HasSuffix(name, ".") || strings.HasSuffix(name, " "):
		return fmt.Errorf("the name %q ends in a dot or a space, which Windows would drop", name)
	case stem != "" && !filepath.IsLocal(stem):
		return fmt.Errorf("the name %q is that of a device on Windows", name)
	}
	return nil
}
