// Package folderstore is the store in a local folder. It queues reads for each disk, and writes
// nothing into a folder that may be a bare mount point.
package folderstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// Folder is a Store on a local disk. Data hashed in place is a symbolic link.
// A stock web server can serve that from the same folder, but not the uploads.
type Folder struct {
	root  string
	disks *disks
	trees trees
	// SyncFile is durable.SyncFile. Tests replace it, since they cannot cut the power.
	SyncFile func(path string) error
	// expected is the ID of the store that belongs in the folder, if that is known. See CheckOwn.
	expected atomic.Pointer[string]
	// fromMemory counts the reads under way that go through no lane. See mostFromMemory.
	fromMemory atomic.Int32
	// mustWait is set once the system has shown that it cannot read without waiting.
	mustWait atomic.Bool
}

// MemberDir is where package member keeps a provider's key and settings. Hashing leaves it out.
const MemberDir = "member"

// MemberKey is the file in MemberDir that tells it from an operator's own folder of that name.
const MemberKey = "provider.key"

func (f *Folder) hasMember() bool {
	_, err := os.Lstat(f.path(MemberDir + "/" + MemberKey))
	return err == nil
}

// sourcesDir has notes that earlier releases wrote. Hashing leaves it out.
const sourcesDir = "v1/sources"

// Open opens the store in dir, creating it if need be.
func Open(dir string) (*Folder, error) { return OpenExpecting(dir, nil) }

// OpenExpecting is Open for a caller that knows the ID of the store, unless id is nil.
// It makes nothing inside dir while that store is not there.
func OpenExpecting(dir string, id *string) (*Folder, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, fmt.Errorf("opening the store: %w", err)
	}
	root, err := RealPath(dir)
	if err != nil {
		return nil, fmt.Errorf("opening the store: %w", err)
	}
	f := &Folder{root: root, disks: newDisks(systemMounts), trees: newTrees(), SyncFile: durable.SyncFile}
	if f.expected.Store(id); id != nil && f.CheckOwn() != nil {
		return f, nil
	}
	if err := cmp.Or(makeFolder(f.path("v1")), makeFolder(f.Scratch())); err != nil {
		return nil, fmt.Errorf("opening the store: %w", err)
	}
	storage.SweepScratch(f)
	_ = makeFolder(f.path(aside.LockDir))                       // so that it is the daemon's, whoever prunes; a read-only store needs none
	if _, err := f.readIdentity(storage.ItemsDir); err == nil { // so v1/items is no bare mount point
		f.prepareAside()
	}
	return f, nil
}

// RealPath returns an absolute path with no links. filepath.Abs would take a link before ".." for a folder.
func RealPath(path string) (string, error) {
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

func (f *Folder) Scratch() string { return f.path(storage.ScratchDir) }

// lock is shared while a file is installed, and held alone while one is pruned.
func (f *Folder) lock() *flock.Flock { return osfile.FolderLock(f.Scratch()) }

func (f *Folder) Open(ctx context.Context, id mesh.ItemID, r content.Range) (content.Item, func(), error) {
	return f.open(ctx, id, nil, r)
}

func (f *Folder) OpenAs(ctx context.Context, id mesh.ItemID, size uint64, r content.Range) (content.Item, func(), error) {
	return f.open(ctx, id, &size, r)
}

// open goes by the file's length if size is nil.
func (f *Folder) open(ctx context.Context, id mesh.ItemID, size *uint64, r content.Range) (content.Item, func(), error) {
	files := closedItem
	dataDisk, err := f.openCopy(ctx, id, r, func(path string) error { return files.openData(path, false) })
	if size != nil {
		files.size = *size
	}
	treeDisk := dataDisk
	if err == nil && files.needsTree() {
		treeDisk, err = f.openOnItsDisk(ctx, id, r, content.TreePath(id), func(path string) error { return files.openTree(path, id, f.trees) })
	}
	if err != nil {
		files.close()
		return content.Item{}, nil, err
	}
	item := content.Item{Size: files.size, Data: queuedFile{ctx, dataDisk.laneFor(r), files.data}, Tree: queuedFile{ctx, treeDisk.laneFor(r), files.tree}, Top: files.top}
	if !storage.IsDownload(r) {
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

func (f *Folder) Describe(ctx context.Context, id mesh.ItemID) (data storage.Original, err error) {
	_, err = f.openCopy(ctx, id, content.Range{}, func(path string) error {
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

// HungUnder returns an error if an item or its tree file is on a disk that is hung.
func (f *Folder) HungUnder(ctx context.Context, id mesh.ItemID) error {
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

func (f *Folder) OpenTree(_ context.Context, id mesh.ItemID) (io.ReadCloser, error) {
	tree, _, err := durable.OpenRegular(osfile.OpenFile, f.path(content.TreePath(id)))
	return tree, err
}

// Existing lists regular files. It follows no links below under, which could
// lead to files that the operator did not mean to publish.
func (f *Folder) Existing(_ context.Context, under string) iter.Seq2[storage.Original, error] {
	return func(yield func(storage.Original, error) bool) {
		root, err := RealPath(under)
		if err != nil {
			yield(storage.Original{Name: under}, err)
			return
		}
		own := map[string]bool{f.path(storage.ItemsDir): true, f.path(storage.TreesDir): true, f.path(sourcesDir): true, f.path(aside.LockDir): true, f.Scratch(): true, f.StateDir(): true, f.path(MemberDir): f.hasMember()}
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			o := storage.Original{Name: path}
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

func describe(path string, stat func() (fs.FileInfo, error)) (storage.Original, error) {
	info, err := stat()
	if err != nil {
		return storage.Original{Name: path}, err
	}
	return storage.Original{Name: path, Size: uint64(info.Size()), Stamp: stamp.Of(path, info)}, nil
}

func (f *Folder) Read(_ context.Context, o storage.Original) (io.ReadCloser, error) {
	file, _, err := durable.OpenRegular(osfile.OpenFile, o.Name)
	if err != nil {
		return nil, err
	}
	return unchangedFile{file, o}, nil
}

type unchangedFile struct {
	*os.File
	was storage.Original
}

func (u unchangedFile) Close() error {
	now, err := describe(u.was.Name, u.Stat)
	if err == nil && now != u.was {
		err = storage.ErrChanged
	}
	return errors.Join(err, u.File.Close())
}

// Uncache asks the system to drop a range of a copy from memory.
func (f *Folder) Uncache(ctx context.Context, id mesh.ItemID, r content.Range) {
	_, _ = f.openCopy(ctx, id, r, func(path string) error { // the read itself shows any trouble
		opened, _, err := openFile(path, false)
		if err == nil {
			opened.uncache(int64(r.Offset), int64(r.Length))
			opened.close()
		}
		return err
	})
}

// MakeScratch makes the scratch folder, if it is missing.
func (f *Folder) MakeScratch() error { return makeFolder(f.Scratch()) }
