package files

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// A targetTree opens the folders of a restore's target, making those that are
// missing, and never through a link. It keeps the last one open, with its parents.
// It is for one goroutine, apart from root.
type targetTree struct {
	root    *os.Root
	path    []TargetFolder // from the target down
	entered map[string]bool
	// spellings lists the entered paths by inode or, on a disk that gives none, by their form without case.
	spellings map[string][]string
}

// A TargetFolder is an open folder of the target.
type TargetFolder struct {
	*os.Root
	name string
	made bool // by the call that opened it
	// Names lists it once, as the disk spells them, in order.
	Names func() ([]string, error)
}

func openTarget(path string) (*targetTree, error) {
	_, absent := os.Stat(path)
	if err := os.MkdirAll(path, 0o777); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	t := &targetTree{root: root, entered: map[string]bool{}, spellings: map[string][]string{}}
	t.push(root, ".", ".", absent != nil)
	return t, nil
}

func (t *targetTree) push(dir *os.Root, name, path string, made bool) {
	t.entered[path] = true
	t.path = append(t.path, TargetFolder{dir, name, made, sync.OnceValues(func() ([]string, error) {
		f, err := t.root.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		names, err := f.Readdirnames(0)
		slices.Sort(names)
		return names, err
	})})
}

func (t *targetTree) leave(depth int) {
	for _, dir := range t.path[depth:] {
		dir.Close()
	}
	t.path = t.path[:depth]
}

func (t *targetTree) close() { t.leave(0) }

// enter returns a folder, which stays open until the next call. If it has to be made, it gets perm.
func (t *targetTree) enter(path string, perm fs.FileMode) (TargetFolder, error) {
	if path == "." {
		return t.path[0], nil
	}
	names := strings.Split(path, "/")
	for i, name := range names {
		if i+1 < len(t.path) && t.path[i+1].name == name {
			continue
		}
		t.leave(i + 1)
		mode := fs.FileMode(0o777)
		if i == len(names)-1 {
			mode = perm
		}
		soFar := strings.Join(names[:i+1], "/")
		dir, made, err := openFolder(t.path[i].Root, name, mode)
		if err == nil && !t.entered[soFar] && !t.claim(dir, soFar) {
			err = errors.Join(ErrAlias, dir.Close())
		}
		if err != nil {
			return TargetFolder{}, fmt.Errorf("%s: %w", filepath.Join(t.root.Name(), soFar), err)
		}
		t.push(dir, name, soFar, made)
	}
	return t.path[len(names)], nil
}

// claim notes a folder's path, and reports false if the folder was entered under another spelling.
// The files of two folders would then mix, and replace each other.
func (t *targetTree) claim(dir *os.Root, path string) bool {
	own, err := dir.Stat(".")
	if err != nil {
		return false
	}
	key := strings.ToUpper(norm.NFD.String(path))
	if inode := stamp.Inode(dir.Name(), own); inode != 0 {
		key = fmt.Sprint(inode)
	}
	for _, other := range t.spellings[key] {
		if first, err := t.root.Stat(other); err == nil && os.SameFile(first, own) {
			return false
		}
	}
	t.spellings[key] = append(t.spellings[key], path)
	return true
}

// borrow is enter for a folder that the caller closes.
func (t *targetTree) borrow(path string) (TargetFolder, error) {
	dir, err := t.enter(path, 0o777)
	if err == nil {
		dir.Root, err = dir.OpenRoot(".")
	}
	return dir, err
}

var errNotFolder = errors.New("a file or link is where this folder belongs; move it away")

func openFolder(parent *os.Root, name string, perm fs.FileMode) (dir *os.Root, made bool, err error) {
	named, err := parent.Lstat(name)
	if made = errors.Is(err, fs.ErrNotExist); made {
		if err = parent.Mkdir(name, perm); err == nil {
			named, err = parent.Lstat(name)
		}
	}
	if err != nil {
		return nil, false, err
	}
	if !named.IsDir() {
		return nil, false, errNotFolder
	}
	if dir, err = parent.OpenRoot(name); err != nil {
		return nil, false, err
	}
	if opened, err := dir.Stat("."); err != nil || !os.SameFile(named, opened) {
		return nil, false, errors.Join(errors.New("it was replaced during the restore"), err, dir.Close())
	}
	return dir, made, nil
}

// sync makes the names durable in every folder that was entered.
func (t *targetTree) sync() (failures error) {
	for _, path := range slices.Sorted(maps.Keys(t.entered)) {
		dir, err := t.root.Open(path)
		if err == nil {
			err = errors.Join(syncFolder(dir), dir.Close())
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
