package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// isLocked reports whether a folder is encrypted by its file system, as with fscrypt, and its key is absent. It then lists
// scrambled names, and denies the true ones. Only opening a file shows that for every kind of key, and a folder with no file hides none.
// Tests replace it.
var isLocked = func(folder string) (locked bool) {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, folder, 0, 0, &stat) != nil || stat.Attributes&unix.STATX_ATTR_ENCRYPTED == 0 {
		return false
	}
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error { // the walk itself reports what cannot be read
		if err == nil && entry.Type().IsRegular() {
			var f *os.File
			if f, err = os.Open(path); err == nil {
				return errors.Join(f.Close(), fs.SkipAll)
			}
		}
		if locked = errors.Is(err, unix.ENOKEY); locked {
			return fs.SkipAll
		}
		return nil
	})
	return locked
}
