// Package symlink makes and follows the links by which a store serves files where they lie.
//
// On Unix they are symbolic links. Windows allows those only to administrators, and not on exFAT.
// So there a link is a small file that holds a fixed first line, its own name, and its target.
// No other program follows it. A file that is named by its hash cannot hold its own name,
// so no upload can pass for a link. The system's own links are understood everywhere.
package symlink

import (
	"io/fs"
	"os"
)

// Make is os.Symlink, for a target that is the absolute path of a file.
func Make(target, path string) error { return makeLink(target, path) }

// Replace makes path a link in one step, whatever file was there.
func Replace(target, path string) error { return replace(target, path) }

// Follow returns a path by which the system finds the file that path stands for.
func Follow(path string) (string, error) { return follow(path) }

// Read is os.Readlink.
func Read(path string) (string, error) {
	if target, err := follow(path); err != nil || target != path {
		return target, err
	}
	return os.Readlink(path)
}

// Stat is os.Stat.
func Stat(path string) (fs.FileInfo, error) {
	path, err := follow(path)
	if err != nil {
		return nil, err
	}
	return os.Stat(path)
}

// Plain describes the file at path, if that is known to be a regular file and no link.
func Plain(path string) (fs.FileInfo, bool) {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return nil, false
	}
	target, err := follow(path)
	return info, err == nil && target == path
}
