package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// importAhead is how many files an import may get past one that is still being hashed.
const importAhead = 1 << 14

// Imported says what ImportFolder found.
type Imported struct {
	Files    uint64 `json:"files"`
	Bytes    uint64 `json:"bytes"`
	NewItems uint64 `json:"new_items"` // the other files repeat an item, or were imported before
	// Skipped are links, devices and the archive's own files. Unreadable are
	// files and folders that should have been imported.
	Skipped    Listing[Problem] `json:"skipped"`
	Unreadable Listing[Problem] `json:"unreadable"`
}

// ImportFolder hashes every regular file under root into the manifest, and
// adds the items that are new to the catalog, with no holders yet. A file whose
// size and time are unchanged is not read again, so an interrupted import resumes.
//
// The folder and the old manifest are merged as two streams, and the new items
// are sorted on disk, so memory does not grow with the number of files.
func (a *Archive) ImportFolder(ctx context.Context, root string) (*Imported, error) {
	if err := a.begin(); err != nil {
		return nil, err
	}
	im := &importer{archive: a, items: inventory.NewSorter(a.dir)}
	defer im.items.Close()
	files, err := im.walk(root)
	if err != nil {
		return nil, err
	}
	err = a.replaceManifest(func(write func(File) error) error { return im.merge(ctx, files, write) })
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	err = a.commitStream(catalog.Draft{}, func(add func(catalog.Item) error) error {
		return im.items.Items(func(it catalog.Item, _ int) error {
			if _, listed, err := a.Version.Item(it.ID); listed || err != nil {
				return err
			}
			im.report.NewItems++
			return cmp.Or(ctx.Err(), add(catalog.Item{ID: it.ID, Size: it.Size}))
		})
	})
	if errors.Is(err, ErrNoChange) {
		err = nil
	}
	return &im.report, err
}

type importer struct {
	archive *Archive
	items   *inventory.Sorter

	mu     sync.Mutex
	report Imported
}

// walk lists the files under root, which may itself be a link.
func (im *importer) walk(root string) (iter.Seq[File], error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(root)
	if err != nil {
		return nil, err
	}
	w := walk{
		skipped:    func(path, why string) { im.leaveOut(&im.report.Skipped, path, why) },
		unreadable: func(path, why string) { im.leaveOut(&im.report.Unreadable, path, why) },
	}
	for _, path := range []string{im.archive.dir, im.archive.keyPath} {
		if info, err := os.Stat(path); err == nil {
			w.private = append(w.private, info)
		}
	}
	return func(yield func(File) bool) { w.files(root, info, yield) }, nil
}

// An entry is one path's line of the new manifest.
type entry struct {
	old, found *File // by the old manifest and by this import; either may be nil
	hashing    sync.WaitGroup
}

// merge writes the old manifest with files in their places. When ctx ends it
// takes no more files, but still writes the rest.
func (im *importer) merge(ctx context.Context, files iter.Seq[File], write func(File) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	entries := make(chan *entry, importAhead)
	var readErr, writeErr error
	go func() {
		defer close(entries)
		readErr = im.pair(ctx, files, entries)
	}()
	for e := range entries {
		if e.hashing.Wait(); e.found != nil && writeErr == nil {
			writeErr = im.items.Add(inventory.Row{ID: e.found.ID, Size: e.found.Size}, 0)
		}
		if f := cmp.Or(e.found, e.old); f != nil && writeErr == nil {
			writeErr = write(*f)
		}
		if writeErr != nil {
			cancel()
		}
	}
	return cmp.Or(writeErr, readErr)
}

// pair sends an entry for each path in order, and has new and changed files hashed.
func (im *importer) pair(ctx context.Context, files iter.Seq[File], entries chan<- *entry) error {
	var hashers errgroup.Group
	hashers.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	take := func(f File, old *File) {
		e := &entry{old: old}
		if old != nil && old.Size == f.Size && old.Modified == f.Modified {
			e.found = im.count(old)
		} else {
			e.hashing.Add(1)
			hashers.Go(func() error { defer e.hashing.Done(); e.found = im.hash(ctx, f); return nil })
		}
		entries <- e
	}
	next, stop := iter.Pull(files)
	defer stop()
	f, more := next()
	err := im.archive.Files(func(old File) error {
		for ; more && f.Path < old.Path && ctx.Err() == nil; f, more = next() {
			take(f, nil)
		}
		if more && f.Path == old.Path {
			take(f, &old)
			f, more = next()
		} else {
			entries <- &entry{old: &old}
		}
		more = more && ctx.Err() == nil
		return nil
	})
	for ; more && err == nil && ctx.Err() == nil; f, more = next() {
		take(f, nil)
	}
	return err
}

// hash returns f with its ID, or nil if it cannot be read.
func (im *importer) hash(ctx context.Context, f File) *File {
	var err error
	if f.ID, err = hashFile(ctx, f.Path, f.Size); err != nil {
		im.leaveOut(&im.report.Unreadable, f.Path, err.Error())
		return nil
	}
	return im.count(&f)
}

func (im *importer) count(f *File) *File {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.report.Files++
	im.report.Bytes += f.Size
	im.archive.Progress(im.report.Files, im.report.Bytes)
	return f
}

func (im *importer) leaveOut(list *Listing[Problem], path, why string) {
	im.mu.Lock()
	defer im.mu.Unlock()
	list.add(Problem{path, why})
}

// hashFile returns the ID of a file, which must keep the given size throughout.
func hashFile(ctx context.Context, path string, size uint64) (mesh.ItemID, error) {
	f, err := os.Open(path)
	if err != nil {
		return mesh.ItemID{}, err
	}
	defer f.Close()
	defer context.AfterFunc(ctx, func() { f.Close() })()
	id, err := content.Hash(io.LimitReader(f, int64(size)), size, nil)
	if err != nil {
		return id, err
	}
	if info, err := f.Stat(); err != nil {
		return id, err
	} else if uint64(info.Size()) != size {
		return id, fmt.Errorf("its size changed from %d to %d bytes", size, info.Size())
	}
	return id, nil
}
