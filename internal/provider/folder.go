package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/volume"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// Folder is a Store on a local disk. Data hashed in place is a symbolic link.
// Files are readable by all, so a stock web server can serve the same folder.
type Folder struct {
	root  string
	disks *disks
	trees trees
	// wholeVolume is volume.Whole. Tests replace it, since they cannot mount a share.
	wholeVolume func(dir string) (bool, error)
	// away is an item whose disk was absent, if one has been met.
	away atomic.Pointer[mesh.ItemID]
	// fromMemory counts the reads under way that go through no lane. See mostFromMemory.
	fromMemory atomic.Int32
	// mustWait is set once the system has shown that it cannot read without waiting.
	mustWait atomic.Bool
}

// Folders of a store.
const (
	itemsDir   = "v1/items"
	treesDir   = "v1/trees"
	scratchDir = "v1/scratch"
	sourcesDir = "v1/sources" // for each link, what its folder was when it was hashed
)

// OpenFolder opens the store in dir, creating it if need be.
func OpenFolder(dir string) (*Folder, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, fmt.Errorf("opening the store: %w", err)
	}
	root, err := realPath(dir)
	if err == nil {
		err = cmp.Or(makeFolder(root+"/v1"), makeFolder(root+"/v1/scratch"))
	}
	if err != nil {
		return nil, fmt.Errorf("opening the store: %w", err)
	}
	f := &Folder{root: root, disks: newDisks(systemMounts), trees: newTrees(), wholeVolume: volume.Whole}
	sweepScratch(f)
	_ = makeFolder(f.path(aside.LockDir)) // so that it is the daemon's, whoever prunes; a read-only store needs none
	return f, nil
}

// realPath returns an absolute path with no links. filepath.Abs would take a link before ".." for a folder.
func realPath(path string) (string, error) {
	path, err := osfile.Resolve(path)
	if err != nil || filepath.IsAbs(path) {
		return path, err
	}
	dir, err := os.Getwd()
	if err != nil {
		return "", err
	}
	return osfile.Resolve(dir + osfile.Separator + path)
}

func (f *Folder) String() string { return f.root }

func (f *Folder) path(name string) string { return asFolder(f.root) + filepath.FromSlash(name) }

// asFolder returns a path with one separator at its end.
func asFolder(dir string) string { return strings.TrimSuffix(dir, osfile.Separator) + osfile.Separator }

// StateDir returns a folder in the store for the daemon's view of the mesh.
func (f *Folder) StateDir() string { return f.path("v1/state") }

func (f *Folder) scratch() string { return f.path(scratchDir) }

// lock is shared while a file is installed, and held alone while one is pruned.
func (f *Folder) lock() *flock.Flock { return osfile.FolderLock(f.scratch()) }

func (f *Folder) asidePath(id mesh.ItemID) string { return f.path(aside.Name(id)) }

func (f *Folder) open(ctx context.Context, id mesh.ItemID, r content.Range) (content.Item, func(), error) {
	files := closedItem
	dataDisk, err := f.openOnItsDisk(ctx, id, r, content.ItemPath(id), func(path string) error { return files.openData(path, false) })
	treeDisk := dataDisk
	if err == nil && files.needsTree() {
		treeDisk, err = f.openOnItsDisk(ctx, id, r, content.TreePath(id), func(path string) error { return files.openTree(path, id, f.trees) })
	}
	if err != nil {
		files.close()
		return content.Item{}, nil, err
	}
	item := content.Item{Size: files.size, Data: queuedFile{ctx, dataDisk.laneFor(r), files.data}, Tree: queuedFile{ctx, treeDisk.laneFor(r), files.tree}, Top: files.top}
	if !isDownload(r) {
		return item, files.close, nil
	}
	data, release := f.disks.readAhead(item.Data, min(r.Offset+r.Length, files.size))
	item.Data = data
	endStream := dataDisk.stream(files.data)
	return item, func() { endStream(); release(); files.close() }, nil
}

// openOnItsDisk opens one of an item's files, and returns the disk that holds it.
func (f *Folder) openOnItsDisk(ctx context.Context, id mesh.ItemID, r content.Range, name string, open func(path string) error) (*disk, error) {
	path := f.path(name)
	holder, err := f.disks.holdingFor(ctx, path, r)
	if err != nil {
		return nil, err
	}
	return holder, holder.laneToOpen(r).do(ctx, func() error { return f.explainAbsence(id, open(path)) })
}

func (f *Folder) describe(ctx context.Context, id mesh.ItemID) (data original, err error) {
	_, err = f.openOnItsDisk(ctx, id, content.Range{}, content.ItemPath(id), func(path string) error {
		opened, _, err := openFile(path, false)
		if err != nil {
			return err
		}
		opened.close()
		if path, err = symlink.Follow(path); err == nil {
			data, err = describe(path, func() (fs.FileInfo, error) { return os.Stat(path) })
		}
		return err
	})
	return data, err
}

// hungUnder returns an error if an item or its tree file is on a disk that is hung.
func (f *Folder) hungUnder(ctx context.Context, id mesh.ItemID) error {
	if f.disks.hung() == nil {
		return nil
	}
	for _, path := range []string{content.ItemPath(id), content.TreePath(id)} {
		holder, err := f.disks.holding(ctx, f.path(path))
		if err == nil {
			err = holder.hung()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *Folder) openTree(_ context.Context, id mesh.ItemID) (io.ReadCloser, error) {
	tree, _, err := durable.OpenRegular(osfile.OpenFile, f.path(content.TreePath(id)))
	return tree, err
}

// install renames over the old entry, so it never writes through a link into
// the operator's own file. If the disk has gone meanwhile, it leaves nothing in its place.
func (f *Folder) install(_ context.Context, path string, file *os.File, _ uint64) error {
	path = f.path(path)
	if within(path, f.path(treesDir)) {
		if err := f.makeTrees(); err != nil {
			return err
		}
	}
	if err := errors.Join(durable.Chmod(file, 0o644), file.Sync(), makeFolder(filepath.Dir(path))); err != nil {
		return err
	}
	err := f.beside(func() error { return rename(file.Name(), path) })
	if oserr.Is(err, syscall.EXDEV) {
		err = f.copyInto(path, file)
	}
	if err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// rename is replaced in tests, which have one file system.
var rename = osfile.Rename

// copyInto installs a scratch file on another file system, through a draft in v1/items or v1/trees.
func (f *Folder) copyInto(path string, file *os.File) error {
	top := filepath.Dir(filepath.Dir(path))
	durable.RemoveStale(top, scratchPattern, abandonedAfter)
	draft, err := osfile.CreateTemp(top, scratchPattern)
	if err != nil {
		return err
	}
	defer scratchFile{draft}.discard()
	if _, err := io.Copy(draft, io.NewSectionReader(file, 0, math.MaxInt64)); err != nil {
		return err
	}
	if err := errors.Join(durable.Chmod(draft, 0o644), draft.Sync()); err != nil {
		return err
	}
	return f.beside(func() error { return rename(draft.Name(), path) })
}

// link leaves syncing to syncLinks. A file of the store's own stays, if it is intact.
func (f *Folder) link(ctx context.Context, id mesh.ItemID, o original) error {
	path := f.path(content.ItemPath(id))
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	err := symlink.Make(o.name, path)
	if errors.Is(err, fs.ErrExist) {
		switch linkTarget(path) {
		case "":
			if isIntact(ctx, path, id) || ctx.Err() != nil {
				return cmp.Or(ctx.Err(), f.setMark(originalMark, id, o.name))
			}
		case o.name:
			return f.noteSource(id, o.name)
		}
		err = symlink.Replace(o.name, path)
	}
	if err != nil {
		return err
	}
	return f.noteSource(id, o.name)
}

func isIntact(ctx context.Context, path string, id mesh.ItemID) bool {
	file, info, err := durable.OpenRegular(osfile.OpenFile, path)
	if err != nil {
		return false
	}
	defer file.Close()
	got, err := content.Hash(interruptible{ctx, file}, uint64(info.Size()), nil)
	return err == nil && got == id
}

// syncDir is replaced in tests, which cannot cut the power.
var syncDir = durable.SyncDir

// syncLinks makes durable the links that have been made so far.
func (f *Folder) syncLinks() (err error) {
	for first := range 256 {
		folder := filepath.Dir(f.path(content.ItemPath(mesh.ItemID{byte(first)})))
		err = errors.Join(err, ignoreMissing(syncDir(folder)))
	}
	return err
}

func (f *Folder) unlink(_ context.Context, id mesh.ItemID) error {
	return f.removeLink(f.path(content.ItemPath(id)))
}

// removeLink removes a link, but no upload that has taken its place.
func (f *Folder) removeLink(path string) error {
	return f.alone(func() error {
		if linkTarget(path) == "" {
			return nil
		}
		return osfile.Remove(path)
	})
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
		own := map[string]bool{f.path(itemsDir): true, f.path(treesDir): true, f.path(sourcesDir): true, f.path(aside.LockDir): true, f.scratch(): true, f.StateDir(): true}
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			o := original{name: path}
			switch {
			case err != nil:
			case own[path]:
				return fs.SkipDir
			case !entry.Type().IsRegular():
				return nil
			default:
				o, err = describe(path, func() (fs.FileInfo, error) { return os.Lstat(path) }) // on NTFS, entry.Info can be out of date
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
	return original{name: path, size: uint64(info.Size()), stamp: stamp.Of(path, info)}, nil
}

func (f *Folder) read(_ context.Context, o original) (io.ReadCloser, error) {
	file, _, err := durable.OpenRegular(osfile.OpenFile, o.name)
	if err != nil {
		return nil, err
	}
	return unchangedFile{file, o}, nil
}

var errChanged = errors.New("it changed while it was being hashed")

type unchangedFile struct {
	*os.File
	was original
}

func (u unchangedFile) Close() error {
	now, err := describe(u.was.name, u.Stat)
	if err == nil && now != u.was {
		err = errChanged
	}
	return errors.Join(err, u.File.Close())
}
