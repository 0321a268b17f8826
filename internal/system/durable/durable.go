// Package durable writes files so that they survive a power cut, and reads
// mapped ones so that the process survives a bad disk.
package durable

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/oserr"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// WriteFile replaces the file at path with the joined data, making its folder if need be. After a
// crash the file is the old one or the new one; after a nil return, the new.
func WriteFile(path string, data ...[]byte) error {
	if err := MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return Replace(path, 0o644, func(f *os.File) error {
		w := bufio.NewWriterSize(f, 64<<10)
		for _, piece := range data {
			_, _ = w.Write(piece) // Flush reports the error
		}
		return w.Flush()
	})
}

// Ensure is WriteFile, unless the file is there already, intact.
func Ensure(path string, data []byte) error {
	if old, err := osfile.ReadFile(path); err == nil && bytes.Equal(old, data) {
		return nil
	}
	return WriteFile(path, data)
}

// Replace is WriteFile for contents that are streamed, into a folder that
// exists. If write fails, the old file stays. A new file gets perm.
func Replace(path string, perm os.FileMode, write func(*os.File) error) error {
	old, absent := os.Lstat(path)
	keepsPerm := osfile.HasModes && absent == nil && old.Mode().IsRegular()
	if keepsPerm {
		perm = old.Mode().Perm()
	}
	draft, err := osfile.CreateUnique(osfile.Hidden(path), "", perm)
	if err != nil {
		return err
	}
	if keepsPerm { // whatever the umask
		err = Chmod(draft, perm)
	}
	if err == nil {
		err = write(draft)
	}
	if err == nil {
		err = draft.Sync()
	}
	if err = cmp.Or(err, draft.Close()); err == nil {
		err = osfile.Rename(draft.Name(), path)
	}
	if err != nil {
		_ = osfile.Remove(draft.Name()) // only a temporary file is at stake
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// Nameless returns a temporary file in dir that lasts until it is closed, so
// that a crash does not leave it behind.
func Nameless(dir string) (*os.File, error) {
	f, err := osfile.CreateTemp(dir, "auditmesh-*.part") // if a crash leaves it, the stores sweep this pattern
	if err != nil {
		return nil, err
	}
	if err := osfile.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// RemoveStale deletes the temporary files that a crash left in dir: those that
// match pattern and have lain untouched for age. A failure costs only space.
func RemoveStale(dir, pattern string, age time.Duration) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if ours, _ := filepath.Match(pattern, entry.Name()); !ours {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) >= age {
			_ = osfile.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}

// making keeps a goroutine from using a folder that another has made and not yet synced.
var making sync.Mutex

// MkdirAll makes a folder and its missing parents, and syncs each new entry.
// It is safe for concurrent use.
func MkdirAll(dir string) error {
	making.Lock()
	defer making.Unlock()
	return mkdirAll(dir)
}

func mkdirAll(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) || osfile.IsRoot(dir) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := mkdirAll(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o755); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return SyncDir(parent)
}

// SyncDir makes the names in a folder durable. A file system that has no such
// call, as some SMB shares have not, is left to keep them in its own way.
func SyncDir(dir string) error {
	if err := syncDir(dir); !isUnsupported(err) {
		return err
	}
	return nil
}

// SyncFile makes a file that another program wrote durable, with its name. Except on
// Windows, where it then does nothing, it works without the right to write the file.
func SyncFile(path string) error {
	return cmp.Or(SyncDir(path), SyncDir(filepath.Dir(path))) // the system has one call for files and folders
}

// Chmod sets the permissions of a file that this process has made, unless its file system
// refuses that, as many shares do. So it may only widen them: create a private file as private.
func Chmod(f *os.File, perm os.FileMode) error {
	if err := f.Chmod(perm); !isUnsupported(err) && !errors.Is(err, os.ErrPermission) {
		return err
	}
	return nil
}

func isUnsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || oserr.Is(err, syscall.EINVAL)
}
