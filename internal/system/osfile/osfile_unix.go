//go:build unix

package osfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"
)

const (
	// NoFollow makes OpenFile fail with syscall.ELOOP for a symbolic link.
	NoFollow = unix.O_NOFOLLOW
	// OnlyFolder makes OpenFile fail for anything but a folder.
	OnlyFolder = unix.O_DIRECTORY
	// HasModes says whether a file's mode tells who may use it.
	HasModes = true
	// TempPerm is the mode for a draft that may be made public later.
	TempPerm = 0o600
)

func openFile(path string, flag int, perm fs.FileMode) (*os.File, error) {
	return os.OpenFile(path, flag, perm)
}

func readFile(path string) ([]byte, error) { return os.ReadFile(path) }

func rename(from, to string) error { return os.Rename(from, to) }

func remove(path string) error { return os.Remove(path) }

func removeAll(path string) error { return os.RemoveAll(path) }

func resolve(path string) (string, error) { return filepath.EvalSymlinks(path) }

func fold(path string) string { return path }

func checkName(string) error { return nil }

func checkWritable(dir string) error { return unix.Access(dir, unix.W_OK) }

func tryLock(f *os.File) error {
	err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

func folderLock(dir string) *flock.Flock { return flock.New(dir, flock.SetFlag(os.O_RDONLY)) }

func names(_ string, info fs.FileInfo) (uint64, error) {
	return uint64(info.Sys().(*syscall.Stat_t).Nlink), nil //nolint:unconvert // it is shorter on some systems
}

func owner(info fs.FileInfo) (user, group int) {
	stat := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}

func mapFile(f *os.File, size int) ([]byte, error) {
	return unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
}

func unmap(data []byte) error { return unix.Munmap(data) }
