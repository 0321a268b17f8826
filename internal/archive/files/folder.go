package files

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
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
	// Replaced are the files that had other bytes before. Those stay, as earlier versions.
	Replaced archive.Listing[string] `json:"replaced"`
	// Displaced are names that a file or link now has in place of a folder, or the
	// reverse, and the names under such a folder. They too stay, as earlier versions.
	Displaced archive.Listing[string] `json:"displaced"`
	// Skipped are devices, secret keys and the archive's own files. Unreadable are
	// files and folders that should have been imported.
	Skipped    archive.Listing[archive.Problem] `json:"skipped"`
	Unreadable archive.Listing[archive.Problem] `json:"unreadable"`
	names.NamesKept
}

// ImportFolder records every file, link and folder under root in the manifest, and
// adds the items that are new to the catalog, with no holders yet. It takes no name
// away. A file whose stamp is unchanged is not read again, so an interrupted import resumes.
//
// The folder and the old manifest are merged as two streams, and the new items
// are sorted on disk, so memory does not grow with the number of files.
func ImportFolder(ctx context.Context, a *archive.Archive, root string) (*Imported, error) {
	lock, err := a.LockManifest()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := a.Ready(); err != nil {
		return nil, err
	}
	im := &importer{archive: a, items: inventory.NewSorter(a.Dir), began: a.Now().UnixNano()}
	defer im.items.Close()
	if im.revision, err = names.NextRevision(a); err != nil {
		return nil, err
	}
	unmerged, err := names.UnmergedHeads(a)
	if err != nil {
		return nil, err
	}
	im.behind = len(unmerged) > 0
	files, err := im.walk(ctx, root)
	if err != nil {
		return nil, err
	}
	a.Displaced = im.report.Displaced.Add
	defer func() { a.Displaced = nil }()
	err = names.ReplaceManifest(a, im.revision, func(write func(names.File) error) error { return im.merge(ctx, files, write) })
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	if err := im.completeDrops(); err != nil {
		return nil, err
	}
	if err := a.Begin(); err != nil {
		return nil, err
	}
	im.report.NewItems, err = a.ListHashed(ctx, im.items)
	return &im.report, err
}

type importer struct {
	archive  *archive.Archive
	items    *inventory.Sorter
	began    int64
	revision uint64
	// behind means that the mesh has names that the manifest lacks. What looks
	// unchanged here may then be news to those.
	behind bool
	// unlisted are the items of version 1's lines that the catalog lacks.
	unlisted []mesh.ItemID

	mu     sync.Mutex
	report Imported
}

// walk lists what is under root, which may itself be a link, until ctx ends.
func (im *importer) walk(ctx context.Context, root string) (iter.Seq[[]names.File], error) {
	root, err := names.Absolute(root)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(root)
	if err != nil {
		return nil, err
	}
	w := walk{
		inMemory:   map[uint64]bool{},
		through:    len(names.LastLink(root)),
		skipped:    func(path, why string) { im.leaveOut(&im.report.Skipped, path, why) },
		unreadable: func(path, why string) { im.leaveOut(&im.report.Unreadable, path, why) },
	}
	for _, path := range []string{im.archive.Dir, im.archive.KeyPath} {
		if info, err := os.Stat(path); err == nil {
			w.private = append(w.private, info)
		}
	}
	return func(yield func([]names.File) bool) {
		w.files(root, info, func(f names.File) bool { return ctx.Err() == nil && yield([]names.File{f}) })
	}, nil
}

// An entry is one path of the new manifest.
type entry struct {
	old     []names.File // its versions in the old manifest
	found   *names.File  // by this import, if it did
	hashing sync.WaitGroup
}

// merge writes the old manifest with files in their places.
func (im *importer) merge(ctx context.Context, files iter.Seq[[]names.File], write func(names.File) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	entries := make(chan *entry, importAhead)
	var readErr, writeErr error
	go func() {
		defer close(entries)
		readErr = im.pair(ctx, files, entries)
	}()
	for e := range entries {
		if e.hashing.Wait(); writeErr == nil {
			writeErr = im.record(e, write)
		}
		if writeErr != nil {
			cancel()
		}
	}
	return cmp.Or(writeErr, readErr)
}

// record writes a path's versions, with what was found as the newest.
func (im *importer) record(e *entry, write func(names.File) error) error {
	versions := e.old
	if f := e.found; f != nil {
		if versions = im.withNewest(*f, e.old); f.IsRegular() {
			if err := im.items.Add(inventory.Row{ID: f.ID, Size: f.Size}, 0); err != nil {
				return err
			}
		}
	}
	for _, v := range versions {
		if err := write(v); err != nil {
			return err
		}
		if ofVersion1(v) {
			if _, listed, err := im.archive.Version.Item(v.ID); err != nil {
				return err
			} else if !listed {
				im.unlisted = append(im.unlisted, v.ID)
			}
		}
	}
	return nil
}

func ofVersion1(f names.File) bool {
	return f.Mode == 0 && f.Revision == 0 && f.IsRegular() && !f.Dropped
}

// completeDrops takes away the names of items that the first release dropped. It left them in the manifest.
func (im *importer) completeDrops() error {
	dropped, err := im.archive.Store.Dropped(im.archive.Version.Ref().Seq, im.unlisted)
	if len(dropped) == 0 {
		return err
	}
	return names.MarkDropped(im.archive, func(f names.File) bool { return ofVersion1(f) && dropped[f.ID] > 0 }, false)
}

// withNewest returns the versions of a path at which f was found.
func (im *importer) withNewest(f names.File, old []names.File) []names.File {
	if f.Imported = im.began; len(old) > 0 && old[0].IsCurrent() {
		if !old[0].SameContent(f) {
			im.report.Replaced.Add(f.Path)
		} else if f.Imported, f.Revision, f.Inherited = old[0].Imported, old[0].Revision, old[0].Inherited; f == old[0] && !im.behind && f.Revision > 0 {
			return old
		}
	}
	f.Revision, f.Inherited = im.revision, 0
	return names.MergeVersions(append(old, f))
}

// pair sends an entry for each path in order, and has new and changed files hashed.
// When ctx ends it takes no more files, but still sends the rest of the old manifest.
func (im *importer) pair(ctx context.Context, files iter.Seq[[]names.File], entries chan<- *entry) (err error) {
	var hashers errgroup.Group
	hashers.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for old, found := range names.PairPaths(names.ByPath(names.AllLines(im.archive), &err), files) {
		e := &entry{old: old}
		switch {
		case err != nil:
			return err
		case ctx.Err() != nil, found == nil:
		case !found[0].IsRegular():
			e.found = &found[0]
		case old != nil && old[0].VouchesFor(found[0]):
			found[0].ID = old[0].ID
			e.found = im.count(&found[0])
		default:
			e.hashing.Add(1)
			hashers.Go(func() error { defer e.hashing.Done(); e.found = im.hash(ctx, found[0]); return nil })
		}
		entries <- e
	}
	return err
}

// hash returns f with its ID, or nil if it cannot be read.
func (im *importer) hash(ctx context.Context, f names.File) *names.File {
	var err error
	f.Unsettled = f.Unsettled || f.ModifiedNear(im.archive.Now())
	if f.ID, err = HashFile(ctx, f.Path, f.Size); errors.Is(err, transfer.ErrSecret) {
		im.leaveOut(&im.report.Skipped, f.Path, err.Error())
		return nil
	} else if err != nil {
		im.leaveOut(&im.report.Unreadable, f.Path, err.Error())
		return nil
	}
	return im.count(&f)
}

func (im *importer) count(f *names.File) *names.File {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.report.Files++
	im.report.Bytes += f.Size
	im.archive.Progress(im.report.Files, im.report.Bytes)
	return f
}

func (im *importer) leaveOut(list *archive.Listing[archive.Problem], path, why string) {
	im.mu.Lock()
	defer im.mu.Unlock()
	list.Add(archive.Problem{What: path, Why: why})
}

// HashFile returns the ID of a file, which must keep the given size throughout.
func HashFile(ctx context.Context, path string, size uint64) (mesh.ItemID, error) {
	if err := catalog.CheckSize(size); err != nil {
		return mesh.ItemID{}, err
	}
	f, err := transfer.OpenPublic(path, size)
	if err != nil {
		return mesh.ItemID{}, err
	}
	defer f.Close()
	defer context.AfterFunc(ctx, func() { f.Close() })()
	id, err := content.Hash(io.LimitReader(f, int64(size)), size, nil)
	if err != nil {
		return id, err
	}
	return id, transfer.CheckSize(f, size)
}
