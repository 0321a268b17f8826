package provider

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// Folder is a Store on a local disk. Data hashed in place is a symbolic link.
// Files are readable by all, so a stock web server can serve the same folder.
type Folder struct {
	root string
}

// OpenFolder opens the store in dir, creating it if need be.
func OpenFolder(dir string) (*Folder, error) {
	if err := durable.MkdirAll(filepath.Join(dir, "v1", "scratch")); err != nil {
		return nil, fmt.Errorf("opening the store: %w", err)
	}
	root, err := realPath(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{root: root}
	sweepScratch(f)
	return f, nil
}

func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

func (f *Folder) path(name string) string { return f.root + "/" + name }

// StateDir returns a folder in the store for the daemon's view of the mesh.
func (f *Folder) StateDir() string { return f.path("v1/state") }

func (f *Folder) scratch() string { return f.path("v1/scratch") }

// lock is shared while a file is installed, and held alone while one is pruned.
func (f *Folder) lock() *flock.Flock { return flock.New(f.scratch(), flock.SetFlag(os.O_RDONLY)) }

func (f *Folder) health(context.Context) error {
	_, err := os.Stat(f.scratch())
	return err
}

func (f *Folder) open(_ context.Context, id mesh.ItemID, _ content.Range) (content.Item, func(), error) {
	data, err := os.Open(f.path(content.ItemPath(id)))
	if err != nil {
		return content.Item{}, nil, err
	}
	var tree *os.File
	release := func() { _, _ = data.Close(), tree.Close() }
	info, err := data.Stat()
	if err == nil && info.Size() > content.GroupSize {
		if tree, err = os.Open(f.path(content.TreePath(id))); err == nil {
			err = content.CheckTree(tree, uint64(info.Size()))
		}
	}
	if err != nil {
		release()
		return content.Item{}, nil, err
	}
	return content.Item{Size: uint64(info.Size()), Data: data, Tree: tree}, release, nil
}

func (f *Folder) has(_ context.Context, path string, size uint64) bool {
	info, err := os.Stat(f.path(path))
	return err == nil && uint64(info.Size()) == size
}

// install renames over the old entry, so it never writes through a link into
// the operator's own file.
func (f *Folder) install(_ context.Context, path string, file *os.File, _ uint64) error {
	path = f.path(path)
	if err := errors.Join(file.Chmod(0o644), file.Sync(), durable.MkdirAll(filepath.Dir(path))); err != nil {
		return err
	}
	lock := f.lock()
	if err := lock.RLock(); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(file.Name(), path), lock.Unlock()); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// link does not sync: every run of Hash checks and mends the links.
func (f *Folder) link(_ context.Context, id mesh.ItemID, o original) error {
	path := f.path(content.ItemPath(id))
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Symlink(o.name, path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	if target, err := os.Readlink(path); err != nil || target == o.name {
		return nil // the store has a file of its own, or the right link
	}
	return renameio.Symlink(o.name, path)
}

// existing lists regular files. It follows no links below under, which could
// lead to files that the operator did not mean to publish.
func (f *Folder) existing(_ context.Context, under string) iter.Seq2[original, error] {
	return func(yield func(original, error) bool) {
		root, err := realPath(under)
		if err != nil {
			yield(original{name: under}, err)
			return
		}
		own := map[string]bool{f.path("v1/items"): true, f.path("v1/trees"): true, f.scratch(): true, f.StateDir(): true}
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			o := original{name: path}
			switch {
			case err != nil:
			case own[path]:
				return fs.SkipDir
			case !entry.Type().IsRegular():
				return nil
			default:
				o, err = describe(path, entry.Info)
			}
			if !yield(o, err) {
				return fs.SkipAll
			}
			return nil
		})
	}
}

func describe(path string, stat func() (fs.FileInfo, error)) (original, error) {
	info, err := stat()
	if err != nil {
		return original{name: path}, err
	}
	return original{path, uint64(info.Size()), stamp.Of(info)}, nil
}

func (f *Folder) read(_ context.Context, o original) (io.ReadCloser, error) {
	file, err := os.Open(o.name)
	if err != nil {
		return nil, err
	}
	return unchangedFile{file, o}, nil
}

type unchangedFile struct {
	*os.File
	was original
}

func (u unchangedFile) Close() error {
	now, err := describe(u.was.name, u.Stat)
	if err == nil && now != u.was {
		err = errors.New("it changed while it was being hashed")
	}
	return errors.Join(err, u.File.Close())
}
