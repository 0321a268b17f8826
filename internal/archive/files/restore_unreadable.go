package files

import (
	"io/fs"
	"os"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// neededToExamine returns the rights that an owner needs in order to compare what is there with f.
func neededToExamine(f names.File) fs.FileMode {
	if f.IsFolder() {
		return 0o500
	}
	return 0o400
}

// shutsOutUser reports whether the user cannot examine f once it is restored.
func shutsOutUser(f names.File) bool {
	return osfile.HasModes && f.Mode != 0 && neededToExamine(f)&^permOf(f) != 0 && os.Geteuid() != 0
}

// unlock lets the user examine what an earlier restore has left under a name, and returns that, or nil.
// It touches only what has f's kind, permissions and time. If it fails, so does the examination.
func unlock(dir *os.Root, name string, f names.File) fs.FileInfo {
	old, err := dir.Lstat(name)
	if err != nil || old.IsDir() != f.IsFolder() || old.Mode()&^fs.ModeDir != permOf(f) || old.ModTime().Unix() != f.ModTime().Unix() ||
		dir.Chmod(name, permOf(f)|neededToExamine(f)) != nil {
		return nil
	}
	return old
}

// unlockFile is unlock until the returned function is called. That reaches the file even if it has lost this name.
func unlockFile(dir *os.Root, name string, f names.File) (relock func()) {
	old := unlock(dir, name, f)
	if old == nil {
		return func() {}
	}
	file, info, err := durable.OpenRegular(dir.OpenFile, name)
	if err != nil {
		return func() {}
	}
	return func() {
		defer file.Close()
		if os.SameFile(old, info) {
			_ = file.Chmod(old.Mode()) // the disk has just taken such a call
		}
	}
}
