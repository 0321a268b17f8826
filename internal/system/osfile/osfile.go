// Package osfile gives files the same behaviour on Unix and Windows.
//
// On Windows, a file that package os has opened cannot be renamed, replaced or removed, and
// mode 0600 does not make it private. Use this package in place of os for any file that is
// private, or that may be renamed, replaced or removed while it is open. On Unix most of
// its functions are those of os. See journal/decisions/windows.md.
package osfile

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/gofrs/flock"
)

// OpenFile is os.OpenFile. If perm gives a new file to its owner alone, so does Windows,
// apart from administrators. flag may include NoFollow and OnlyFolder.
func OpenFile(path string, flag int, perm fs.FileMode) (*os.File, error) {
	return openFile(path, flag, perm)
}

// Open is os.Open.
func Open(path string) (*os.File, error) { return openFile(path, os.O_RDONLY, 0) }

// ReadFile is os.ReadFile.
func ReadFile(path string) ([]byte, error) { return readFile(path) }

// CreateTemp is os.CreateTemp. On Windows the file has the permissions of its folder.
func CreateTemp(dir, pattern string) (*os.File, error) {
	prefix, suffix, _ := strings.Cut(pattern, "*")
	dir = strings.TrimSuffix(cmp.Or(dir, os.TempDir()), Separator)
	return CreateUnique(dir+Separator+prefix, suffix, TempPerm)
}

// Separator is filepath.Separator as a string.
const Separator = string(filepath.Separator)

// CreateUnique makes a new file, whose path has a random number between prefix and suffix.
func CreateUnique(prefix, suffix string, perm fs.FileMode) (*os.File, error) {
	return openFile(unique(prefix)+suffix, os.O_RDWR|os.O_CREATE|os.O_EXCL, perm)
}

func unique(prefix string) string { return prefix + strconv.FormatInt(rand.Int64(), 10) }

// Hidden returns path with a dot before its last name.
func Hidden(path string) string {
	dir, name := filepath.Split(path)
	return dir + "." + name
}

// Rename is os.Rename. The new name leads to the old file or the new one at every moment.
//
// On Windows it is written through to the disk. It waits a few seconds for a program such as a
// virus scanner to close either file. Only NTFS can replace a file that stays open.
func Rename(from, to string) error { return rename(from, to) }

// Remove is os.Remove, for a file that may be open or mapped.
func Remove(path string) error { return remove(path) }

// RemoveAll is os.RemoveAll. On Windows a folder stays, with no file that it had, while one of them is in use.
func RemoveAll(path string) error { return removeAll(path) }

// Resolve is filepath.EvalSymlinks. On Windows it also follows junctions and mapped drives,
// and its result is absolute and spelled as on the disk.
func Resolve(path string) (string, error) { return resolve(path) }

// IsRoot reports whether a clean path has no parent. On Windows a root can be missing, with its drive.
func IsRoot(path string) bool {
	return len(path) <= len(filepath.VolumeName(path))+1 && filepath.Dir(path) == path
}

// Fold returns a text that is the same for spellings of a path that the system never tells apart.
func Fold(path string) string { return fold(path) }

// CheckName returns an error if this system cannot give a file exactly that name.
func CheckName(name string) error { return checkName(name) }

// CheckWritable returns an error if this user may not make files in a folder. It writes nothing.
func CheckWritable(dir string) error { return checkWritable(dir) }

// ErrLocked means that another open file holds the lock.
var ErrLocked = errors.New("it is locked")

// TryLock locks a file until it is closed, or returns ErrLocked. The lock stops no read or write.
func TryLock(f *os.File) error { return tryLock(f) }

// FolderLock returns the lock of a folder that exists. On Windows that is a file in it, named .lock.
func FolderLock(dir string) *flock.Flock { return folderLock(dir) }

// Names returns how many hard links a regular file has. info is what Lstat said of path.
func Names(path string, info fs.FileInfo) (uint64, error) { return names(path, info) }

// Owner returns the user and group of a file. On Windows both are -1, as is os.Geteuid.
func Owner(info fs.FileInfo) (user, group int) { return owner(info) }

// GiveToOwnerOf hands what root has made to the owner of a folder, who could not change it otherwise.
// For any other user it does nothing.
func GiveToOwnerOf(folder fs.FileInfo, path string) {
	if user, group := Owner(folder); os.Geteuid() == 0 && user != 0 {
		_ = os.Lchown(path, user, group) // some file systems have no owners
	}
}

// Map maps the first size bytes of a file, read-only. The file may then be closed.
func Map(f *os.File, size int64) ([]byte, error) {
	if size > math.MaxInt {
		return nil, errors.New("the file is too large for a 32-bit program")
	}
	return mapFile(f, int(size))
}

// Unmap releases what Map returned.
func Unmap(data []byte) error { return unmap(data) }
