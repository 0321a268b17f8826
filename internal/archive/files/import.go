package files

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/unconfirmed"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
)

// importAhead is how many files an import may get past one that is still being hashed.
const importAhead = 1 << 14

// Importing says how a folder is imported.
type Importing struct {
	// AssumeDeleted takes missing files for deleted, even if another source is in their place or another machine imported them.
	AssumeDeleted bool
	// TrustTimes spares reading a file whose size, times and inode are unchanged, also on a file system that is not a listed local one.
	TrustTimes bool
	// BringBack imports also what has been dropped.
	BringBack bool
	// Anew goes on without those of the folder's old names that are in a missing pack.
	Anew bool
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
	// Deleted are the paths that the archive has and the folder no longer does. Their
	// names and items stay, but restore leaves them out.
	Deleted archive.Listing[string] `json:"deleted"`
	// Dropped are the files and links that are left out, since a drop has taken them away.
	Dropped archive.Listing[string] `json:"dropped"`
	// Skipped are devices, key files and the archive's own files.
	Skipped archive.Listing[archive.Problem] `json:"skipped"`
	// Refused are files that hold or may hold a secret key beside other data, and key files
	// that an earlier import listed.
	Refused archive.Listing[archive.Problem] `json:"refused"`
	// Withdrawn are files with bytes that the root has taken down.
	Withdrawn archive.Listing[archive.Problem] `json:"withdrawn"`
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

// Import makes a snapshot with every file, link and folder under root, and adds the items
// that are new to the catalog, with no holders yet. It marks the names of deleted files,
// and takes none away.
// A file whose stamp is unchanged is not read again. An interrupted import keeps what
// it has hashed as a draft, so it resumes, but deletes and replaces nothing.
//
// The folder and its old names are merged as two streams, and the new items
// are sorted on disk, so memory does not grow with the number of files.
func Import(ctx context.Context, a *archive.Archive, root string, how Importing) (*Imported, error) {
	root, err := names.Absolute(root)
	if err != nil {
		return nil, err
	}
	im := &importer{archive: a, began: a.Now().UnixNano(), bringBack: how.BringBack, found: map[int64]bool{}}
	if _, err := os.Stat(root); err != nil {
		return &im.report, err
	}
	if how.BringBack {
		if err := names.CheckMayBringBack(a); err != nil {
			return &im.report, err
		}
	}
	if how.Anew {
		if err := names.CutLost(ctx, a, root); err != nil {
			return &im.report, err
		}
	}
	return &im.report, names.Change(ctx, a, func(edit *names.Edit) error {
		im.edit, im.before = edit, edit.View()
		files, err := im.startWalk(ctx, root, how)
		if err != nil {
			return err
		}
		stop := estimate(ctx, a, func(add func(size uint64) error) error { return measure(root, add) })
		err = edit.Update(func(put func(string, []names.File) error) error { return im.merge(ctx, files, put) })
		if stop(); err != nil {
			return err
		}
		if ctx.Err() != nil {
			return cmp.Or(edit.SaveInterrupted(root, im.began), ctx.Err())
		}
		if err := cmp.Or(im.settleOldFolders(), edit.SettleClashes(root, im.report.Displaced.Add)); err != nil {
			return err
		}
		if im.walk.seen.add(root, im.found) {
			if err := a.WriteNote(seenFile, im.walk.seen); err != nil {
				return err
			}
		}
		edit.NoteImport(root, append(slices.Collect(maps.Keys(im.walk.unseen)), im.unread...), im.began)
		im.report.NewItems, err = edit.Commit(ctx, "import "+root)
		return err
	})
}

type importer struct {
	archive *archive.Archive
	edit    *names.Edit
	before  names.View
	walk    *walk
	began   int64
	// bringBack is as in Importing.
	bringBack bool
	// found has the times of import of the entries that were found.
	found map[int64]bool
	// unread are the files that were found, and whose old versions stay.
	unread []string
	// goneFolder is the outermost folder that was last found deleted.
	goneFolder names.File
	// nowLinks are the folders of a manifest of version 2 that have become links.
	nowLinks []names.File
	// toConfirm has the items that place must see stored.
	toConfirm unconfirmed.Import

	mu     sync.Mutex
	report Imported
}

// A lister visits the versions of each path, by rising path.
type lister = func(visit func([]names.File) error) error

// startWalk lists what is under root, which may itself be a link, until ctx ends.
func (im *importer) startWalk(ctx context.Context, root string, how Importing) (lister, error) {
	info, err := os.Stat(root)
	if err != nil {
		return nil, err
	}
	w := newWalk(root)
	im.walk, w.assumeDeleted, w.trustTimes, w.seen = w, how.AssumeDeleted, how.TrustTimes, loadSeen(im.archive)
	w.skips = func(path, why string) { im.note(&im.report.Skipped, path, why) }
	w.problems = func(path, why string) { im.note(&im.report.Unreadable, path, why) }
	for _, path := range []string{im.archive.Dir, im.archive.KeyPath} {
		if info, err := os.Stat(path); err == nil {
			w.private = append(w.private, info)
		}
	}
	return func(visit func([]names.File) error) (err error) {
		w.files(root, info, func(f names.File) bool {
			if err = ctx.Err(); err == nil {
				err = visit([]names.File{f})
			}
			return err == nil
		})
		return err
	}, w.leaveOutDoubted(ctx, im.before)
}

// An entry is one path under the root.
type entry struct {
	old     []names.File // its versions in the last snapshot
	found   *names.File  // by this import, if it did
	failure error        // why found could not be hashed
	gone    []names.File // those of old that were deleted
	read    bool         // found was hashed, and not recalled
	hashing sync.WaitGroup
}

// merge puts the paths that differ between files and the last snapshot. It stops without an error when ctx ends.
func (im *importer) merge(ctx context.Context, files lister, put func(string, []names.File) error) error {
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
			writeErr = im.record(e, put)
		}
		if writeErr != nil {
			cancel()
		}
	}
	if writeErr == nil {
		writeErr = im.toConfirm.Save(im.archive)
	}
	if errors.Is(readErr, ctx.Err()) {
		return writeErr
	}
	return cmp.Or(writeErr, readErr)
}

// record puts a path's versions, with what was found as the newest, if that changes them.
func (im *importer) record(e *entry, put func(string, []names.File) error) (err error) {
	switch {
	case e.failure != nil:
		if skipped, err := im.reportFailure(e); !skipped {
			im.unread = append(im.unread, e.found.Path)
			return err
		}
		return im.leaveOut(e, put)
	case e.found == nil:
		return im.markDeleted(e.old, e.gone, put)
	}
	f, lists := e.found, false
	if err := im.edit.CheckNotWithdrawn(f.ID); errors.Is(err, withdrawal.ErrWithdrawn) {
		im.note(&im.report.Withdrawn, f.Path, err.Error())
		return im.leaveOut(e, put)
	} else if err != nil {
		return err
	}
	if dropped, err := im.edit.WasDropped(*f, e.old); err != nil {
		return err
	} else if dropped && !im.bringBack {
		im.report.Dropped.Add(f.Path)
		return im.leaveOut(e, put)
	} else if dropped {
		im.edit.BringBack(*f)
	}
	if f.AttributesLeft != "" {
		im.note(&im.report.AttributesLeft, f.Path, f.AttributesLeft)
	}
	if f.IsRegular() {
		if lists, err = im.edit.Lacks(f); err != nil {
			return err
		}
	}
	if f.IsRegular() && f.Size > 0 && (e.read || lists) {
		if err := im.toConfirm.Add(im.archive, f.ID); err != nil {
			return err
		}
	}
	f.Imported = im.began
	defer func() { im.found[f.Imported] = true }()
	superseded := slices.DeleteFunc(names.Current(e.old), func(old names.File) bool { return !f.Supersedes(old) })
	if len(superseded) > 0 && !superseded[0].SameContent(*f) && !superseded[0].Unfinished {
		im.report.Replaced.Add(f.Path)
	}
	if i := slices.IndexFunc(superseded, f.SameContent); i >= 0 {
		last := superseded[i]
		f.Imported, f.Revision, f.Inherited, f.Inventoried, f.Added = last.Imported, last.Revision, last.Inherited, last.Inventoried, last.Added
		if f.IsRegular() && !f.Linked && !last.Linked { // a device's number may change at a reboot, which is no reason to record every file again
			last.Device = f.Device
		}
		if *f == last && len(superseded) == 1 && !lists && f.Revision > 0 {
			return nil
		}
	}
	f.Revision, f.Inherited = im.edit.Revision(), 0
	return put(f.Path, names.MergeVersions(append(e.old, *f)))
}

// leaveOut takes a path whose file is not imported on purpose. What had that name before is gone.
func (im *importer) leaveOut(e *entry, put func(string, []names.File) error) error {
	return im.markDeleted(e.old, slices.DeleteFunc(names.Current(e.old), func(f names.File) bool { return !e.found.Supersedes(f) }), put)
}

// pair sends an entry for each path in order, and has new and changed files hashed.
func (im *importer) pair(ctx context.Context, files lister, entries chan<- *entry) error {
	var around oldFolders
	var hashers errgroup.Group
	hashers.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	before := func(visit func([]names.File) error) error { return im.before.PathsUnder(im.walk.root, visit) }
	return names.PairPaths(before, files, func(old, found []names.File) error {
		e := &entry{old: old}
		if old != nil {
			around.enter(old[0])
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case found == nil:
			im.noteOldFolder(old[0])
			e.gone = slices.DeleteFunc(names.Current(old), func(f names.File) bool { return !im.walk.wasDeleted(f, around) })
		case !found[0].IsRegular():
			e.found = &found[0]
		case recall(old, &found[0]):
			e.found = im.count(&found[0])
		default:
			e.found, e.read = &found[0], true
			e.hashing.Add(1)
			hashers.Go(func() error { defer e.hashing.Done(); e.failure = im.hash(ctx, e.found); return nil })
		}
		entries <- e
		return nil
	})
}

// recall gives a file its ID without reading it, if one of its versions vouches for it, and reports whether one does.
func recall(versions []names.File, found *names.File) bool {
	for i, f := range versions {
		if (i == 0 || !f.Earlier) && f.VouchesFor(*found) {
			found.ID, found.Searched = f.ID, true
			return true
		}
	}
	return false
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
