package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// importAhead is how many files an import may get past one that is still being hashed.
const importAhead = 1 << 14

// Importing says how a folder is imported.
type Importing struct {
	// AssumeDeleted takes missing files for deleted even if their disk seems not to be mounted.
	AssumeDeleted bool
}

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
	// Deleted are the paths that the manifest has and the folder no longer does. Their
	// names and items stay, but restore leaves them out.
	Deleted archive.Listing[string] `json:"deleted"`
	// Skipped are devices, key files and the archive's own files.
	Skipped archive.Listing[archive.Problem] `json:"skipped"`
	// Refused are files that hold or may hold a secret key beside other data, and key files
	// that an earlier import listed.
	Refused archive.Listing[archive.Problem] `json:"refused"`
	// Unreadable are files and folders that should have been imported.
	Unreadable archive.Listing[archive.Problem] `json:"unreadable"`
	// AttributesLeft are imported files with extended attributes that are not kept.
	AttributesLeft archive.Listing[archive.Problem] `json:"attributes_left"`
	names.NamesKept
}

// ImportFolder is Import with the defaults.
func ImportFolder(ctx context.Context, a *archive.Archive, root string) (*Imported, error) {
	return Import(ctx, a, root, Importing{})
}

// Import records every file, link and folder under root in the manifest, and adds the items
// that are new to the catalog, with no holders yet. It marks the names of deleted files,
// and takes none away.
// A file whose stamp is unchanged is not read again, so an interrupted import resumes.
//
// The folder and the old manifest are merged as two streams, and the new items
// are sorted on disk, so memory does not grow with the number of files.
func Import(ctx context.Context, a *archive.Archive, root string, how Importing) (*Imported, error) {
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
	files, err := im.startWalk(ctx, root, how)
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
	walk     *walk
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

// startWalk lists what is under root, which may itself be a link, until ctx ends.
func (im *importer) startWalk(ctx context.Context, root string, how Importing) (iter.Seq[[]names.File], error) {
	root, err := names.Absolute(root)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(root)
	if err != nil {
		return nil, err
	}
	w := newWalk(root)
	im.walk, w.assumeDeleted = w, how.AssumeDeleted
	w.skips = func(path, why string) { im.note(&im.report.Skipped, path, why) }
	w.problems = func(path, why string) { im.note(&im.report.Unreadable, path, why) }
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
	failure error        // why found could not be hashed
	deleted bool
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
	switch f := e.found; {
	case e.deleted:
		versions[0].Deleted = im.began
		im.report.Deleted.Add(versions[0].Path)
	case e.failure != nil:
		if err := im.reportFailure(e); err != nil {
			return err
		}
	case f != nil:
		if f.AttributesLeft != "" {
			im.note(&im.report.AttributesLeft, f.Path, f.AttributesLeft)
		}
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

// reportFailure notes why a file that was found is not imported. Its old versions stay as they are.
func (im *importer) reportFailure(e *entry) error {
	list, why := &im.report.Unreadable, e.failure.Error()
	switch {
	case errors.Is(e.failure, intake.ErrUnsearchable):
		list = &im.report.Refused
	case errors.Is(e.failure, intake.ErrSecretKey):
		list = &im.report.Refused
		if id, exposed, err := im.exposed(e); err != nil {
			return err
		} else if exposed {
			why = fmt.Sprintf("it holds a secret key, and an earlier import listed it as item %s, so the key may be public; replace the key, and drop that item", id)
		} else if _, err := keys.Load(e.found.Path); err == nil { // no data is lost by leaving it out
			list = &im.report.Skipped
		}
	}
	im.note(list, e.found.Path, why)
	return nil
}

// exposed returns an item of the catalog that has the bytes of a file with a secret key, or
// is a version of that file that was never searched.
func (im *importer) exposed(e *entry) (id mesh.ItemID, listed bool, err error) {
	for _, f := range slices.Concat([]names.File{*e.found}, e.old) {
		if f.IsRegular() && !f.Searched {
			if _, listed, err := im.archive.Version.Item(f.ID); listed || err != nil {
				return f.ID, listed, err
			}
		}
	}
	return id, false, nil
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
		if last := old[0]; !last.SameContent(f) {
			im.report.Replaced.Add(f.Path)
		} else {
			f.Imported, f.Revision, f.Inherited, f.Inventoried = last.Imported, last.Revision, last.Inherited, last.Inventoried
			if f == last && !im.behind && f.Revision > 0 {
				return old
			}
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
		case ctx.Err() != nil:
		case found == nil:
			e.deleted = im.walk.wasDeleted(old[0])
		case old != nil && im.walk.isBareMountPoint(old[0], im.hadFiles):
		case !found[0].IsRegular():
			e.found = &found[0]
		case old != nil && old[0].VouchesFor(found[0]):
			found[0].ID, found[0].Searched = old[0].ID, true
			e.found = im.count(&found[0])
		default:
			e.found = &found[0]
			e.hashing.Add(1)
			hashers.Go(func() error { defer e.hashing.Done(); e.failure = im.hash(ctx, e.found); return nil })
		}
		entries <- e
	}
	return err
}

// hadFiles reports whether the last import found anything in a folder. If the names cannot be read, it may have.
func (im *importer) hadFiles(folder string) bool {
	return names.Tree(im.archive, filepath.Clean(folder), func(f names.File) error {
		if f.Path != folder && f.Deleted == 0 {
			return fs.ErrExist
		}
		return nil
	}) != nil
}

func (im *importer) hash(ctx context.Context, f *names.File) error {
	f.Unsettled = f.Unsettled || f.ModifiedNear(im.archive.Now())
	err := HashFile(ctx, f)
	if err == nil {
		im.count(f)
	}
	return err
}

func (im *importer) count(f *names.File) *names.File {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.report.Files++
	im.report.Bytes += f.Size
	im.archive.Progress(im.report.Files, im.report.Bytes)
	return f
}

func (im *importer) note(list *archive.Listing[archive.Problem], path, why string) {
	im.mu.Lock()
	defer im.mu.Unlock()
	list.Add(archive.Problem{What: path, Why: why})
}
