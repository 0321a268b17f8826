package names

import (
	"errors"
	"os"
	slashed "path"
	"path/filepath"
	"runtime"
	"strings"
)

// Absolute returns the path under which the manifest knows a name. It keeps links as
// the user spelled them, except before "..", which the system takes to be the parent
// of where the link leads. What the name stands for need not exist.
func Absolute(name string) (string, error) {
	if name == "" { // an empty shell variable must not mean the present folder
		return "", errors.New("the path is empty")
	}
	if runtime.GOOS == "windows" { // which imports nothing, so the path is another machine's
		return slashed.Clean("/" + name), nil
	}
	if !filepath.IsAbs(name) {
		dir, err := os.Getwd()
		if err != nil {
			return "", err
		}
		name = dir + "/" + name
	}
	path := "/"
	for element := range strings.SplitSeq(name, "/") {
		if element == ".." {
			var err error
			if path, err = follow(path); err != nil {
				return "", err
			}
		}
		path = filepath.Join(path, element)
	}
	return path, nil
}

// follow returns where a link leads in the end, or the path itself if it is no link.
func follow(path string) (string, error) {
	to, notLink := os.Readlink(path)
	if notLink != nil {
		return path, nil
	}
	if _, err := os.Stat(path); err != nil { // it dangles or loops
		return "", err
	}
	if !filepath.IsAbs(to) {
		to = filepath.Dir(path) + "/" + to
	}
	to, err := Absolute(to)
	if err != nil {
		return "", err
	}
	return follow(to)
}

// LastLink returns the longest start of a clean path that is a symbolic link, or nothing.
func LastLink(path string) string {
	for ; path != "/"; path = filepath.Dir(path) {
		if _, notLink := os.Readlink(path); notLink == nil {
			return path
		}
	}
	return ""
}

// Within reports whether path is folder, or lies under it.
func Within(path, folder string) bool {
	return path == folder || strings.HasPrefix(path, strings.TrimSuffix(folder, "/")+"/")
}
