package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	slashed "path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// Restoring says how a folder is restored.
type Restoring struct {
	// Fetcher reaches the providers.
	Fetcher *fetch.Fetcher
	// Health, unless nil, has failing holders asked last.
	Health *health.Health
	// Overwrite replaces files and links that differ. Otherwise they are left, and fail.
	Overwrite bool
	// Began is when the user asked for the restore. No file that was saved since is replaced. The default is now.
	Began time.Time
	// Deleted restores also the files that an import found deleted, and the placed ones that only an interrupted import found.
	Deleted bool
	// Snapshot is the ID of the snapshot to restore, or zero for the newest.
	Snapshot mesh.Hash
	// Parallel is how many files are fetched at once. The default goes by their size.
	Parallel int
	// Private opens private folders. If it is nil, those fail.
	Private *names.Opener
}

// Restored says what Restore did.
type Restored struct {
	Files   uint64 `json:"files"`
	Present uint64 `json:"present"` // of the files: those that were there already, intact
	Links   uint64 `json:"links"`   // symbolic
	Bytes   uint64 `json:"bytes"`   // fetched
	// Failed are the paths that were not restored, or perhaps not as their last import found them.
	Failed archive.Listing[archive.Problem] `json:"failed"`
	// Incomplete are restored paths of which the target refused a time, permissions or an attribute.
	Incomplete archive.Listing[archive.Problem] `json:"incomplete"`
	// AttributesLeft are paths with extended attributes that the import could not keep.
	AttributesLeft archive.Listing[archive.Problem] `json:"attributes_left"`
	// Deleted are the paths that were left out, since an import found them deleted.
	Deleted archive.Listing[string] `json:"deleted"`
	// Dropped are the private files that were left out, since the archive has dropped or withdrawn them.
	Dropped archive.Listing[string] `json:"dropped"`
	// Unfinished are the paths that were left out, since only an interrupted or overtaken import has found them.
	Unfinished archive.Listing[string] `json:"unfinished"`
	// Unconfirmed are the restored paths that only an early release has imported; see names.View.Unconfirmed.
	Unconfirmed archive.Listing[string] `json:"unconfirmed"`
}

// Restore makes folder appear under target as the last finished import found it, with its permissions,
// times and extended attributes. If the folder itself has been deleted since, it appears
// as the last import before that found it.
// A file gets its name only once it
// is whole, and one that is there already is hashed and kept, so it resumes.
//
// No write goes through a link, whether it leads out of target or not.
func Restore(ctx context.Context, a *archive.Archive, folder, target string, how Restoring) (*Restored, error) {
	how.Began = cmp.Or(how.Began, time.Now())
	folder, err := names.Absolute(folder)
	if err != nil {
		return nil, err
	}
	if err := a.HoldNewest(); err != nil {
		return nil, err
	}
	r := newRestorer(target, how, Meter{a.Expect, a.Progress})
	r.archive, r.readItem = a, r.readListed
	if r.reader, err = transfer.NewReader(a, how.Fetcher, how.Health); err != nil {
		return nil, err
	}
	var stopped error
	err = names.Read(a, how.Snapshot, func(v names.View) error {
		stopped = r.restore(ctx, v.WithPrivate(how.Private, func(folder string, why error) {
			r.note(ctx, wanted{File: names.File{Path: folder}}, why)
		}), folder)
		return nil
	})
	if errors.Is(err, names.ErrMissingPack) {
		r.noteLostNames(ctx, folder, err)
		err = nil
		if errors.Is(stopped, errNothingImported) {
			stopped = nil
		}
	}
	return &r.report, cmp.Or(err, stopped, ctx.Err())
}

func newRestorer(target string, how Restoring, meter Meter) *Restorer {
	if resolved, err := filepath.EvalSymlinks(target); err == nil { // joining paths would clean "link/.." away
		target = resolved
	}
	return &Restorer{
		Restoring: how, target: target, expect: meter.Expect, progress: meter.Progress, room: semaphore.NewWeighted(transfer.AtOnce(how.Parallel)),
		begun: map[inode]bool{}, firsts: map[inode]string{}, copyless: map[string]wanted{},
	}
}

// noteLostNames reports that a folder lacks names, unless err is nil. An older snapshot may have it whole, since a pack also has its neighbours' names.
func (r *Restorer) noteLostNames(ctx context.Context, folder string, err error) {
	if err == nil {
		return
	}
	if s, found := names.LastWhole(ctx, r.archive, folder); found {
		err = fmt.Errorf("--at %s gives it whole, as of snapshot %d: %w", s.ID.Short(), s.Number, err)
	}
	r.note(ctx, wanted{File: names.File{Path: folder}}, err)
}

var errNothingImported = errors.New("nothing was imported")

// errDropped is the failure of a file in an old snapshot whose item the catalog no longer lists.
var errDropped = errors.New("its item has been dropped since, so providers no longer keep it")

func (r *Restorer) restore(ctx context.Context, v names.View, folder string) error {
	if r.Overwrite {
		var err error
		if r.atStart, err = r.survey(ctx, v, folder); err != nil {
			return err
		}
	}
	linked, err := findLinked(ctx, v, folder)
	if err != nil {
		return err
	}
	defer estimate(ctx, r.expect, func(add func(size uint64) error) error {
		lacked := names.LackedBy(folder)
		return v.Tree(folder, func(f names.File) error {
			if lacked(f) && !r.Deleted || !f.IsRegular() {
				return nil
			}
			return add(f.Size)
		})
	})()
	r.noteLostNames(ctx, folder, v.CheckWholeWith(folder, r.Deleted))
	lacked, doubt, unconfirmed := names.LackedBy(folder), names.Doubts(), v.Unconfirmed()
	err = v.Tree(folder, func(f names.File) error {
		switch {
		case !lacked(f):
			r.note(ctx, wanted{File: f}, doubt(f))
		case f.Unfinished && (!r.Deleted || f.IsRegular() && !r.hasHolder(f)):
			if f.Deleted == 0 {
				r.report.Unfinished.Add(f.Path)
			}
			return nil
		case !r.Deleted:
			r.mu.Lock()
			defer r.mu.Unlock()
			r.report.Deleted.Add(f.Path)
			return nil
		}
		linked.mark(&f)
		if unconfirmed(f) {
			r.report.Unconfirmed.Add(f.Path)
		}
		if r.Snapshot != names.Newest && f.IsRegular() {
			if _, listed, err := r.archive.Version.Item(f.Item()); !listed {
				r.note(ctx, wanted{File: f}, cmp.Or(err, errDropped))
				return nil
			}
		}
		if f.AttributesLeft != "" {
			r.report.AttributesLeft.Add(archive.Problem{What: f.Path, Why: f.AttributesLeft})
		}
		return r.take(ctx, wanted{File: f, name: nameInTarget(folder, f)})
	})
	if r.tree != nil {
		defer r.tree.close()
		r.finish(ctx, v)
	} else if err == nil && r.report.Failed.Count == 0 {
		err = fmt.Errorf("%w under %s; 'auditmesh archive files' lists what was", errNothingImported, folder)
	}
	return err
}

// nameInTarget returns the path from the target to an entry of the restored folder.
func nameInTarget(folder string, f names.File) string {
	return cmp.Or(strings.Trim(cmp.Or(f.Path[len(folder):], slashed.Base(folder)), "/"), ".")
}

// wanted is an entry of a snapshot with its name in the target.
type wanted struct {
	names.File
	name    string
	failure error // why it was not restored, if it waits for fallBack
}

type Restorer struct {
	Restoring
	target string
	// archive and reader are nil in a member's restore.
	archive   *archive.Archive
	reader    *transfer.Reader
	readItem  ItemReader
	expect    func(files, bytes uint64)
	progress  func(files, bytes uint64)
	room      *semaphore.Weighted
	workers   sync.WaitGroup
	atStart   seenFiles  // what Overwrite may replace
	unlocking sync.Mutex // held while a file is unlocked, since two workers may have names of one file

	tree *targetTree // nil until the first entry
	// These wait for finish. A file that is named like another's unfinished part
	// waits until that name is free, and folders get their modes and times last of all.
	parts, hardLinks, links, folders []wanted
	begun                            map[inode]bool

	mu       sync.Mutex
	firsts   map[inode]string  // the name of a restored file that has hard links
	copyless map[string]wanted // by path, the files whose newest version has no holder
	report   Restored
}

// take begins to restore an entry. Only trouble with the whole target is an error.
func (r *Restorer) take(ctx context.Context, w wanted) error {
	if r.tree == nil {
		if err := r.open(w); err != nil {
			return err
		}
	}
	switch unfit := checkNames(w.name); {
	case w.name == ".":
	case unfit != nil:
		r.note(ctx, w, unfit)
	case w.IsFolder():
		r.note(ctx, w, r.makeFolder(w))
	case !w.IsRegular():
		r.links = append(r.links, w)
	case durable.IsPart(w.name):
		r.parts = append(r.parts, w)
	default:
		r.takeFile(ctx, w)
	}
	return ctx.Err()
}

// checkNames returns an error if this system would take a name in a path for something else, as Windows would CON or a\b.
func checkNames(path string) (err error) {
	for name := range strings.SplitSeq(path, "/") {
		err = cmp.Or(err, osfile.CheckName(name))
	}
	return err
}

func (r *Restorer) takeFile(ctx context.Context, w wanted) {
	if w.Linked {
		if r.begun[inodeOf(w.File)] {
			r.hardLinks = append(r.hardLinks, w)
			return
		}
		r.begun[inodeOf(w.File)] = true
	}
	r.start(ctx, w, "")
}

// open makes the target. One that exists with another owner or other permissions than the
// restored folder's, such as a home folder, keeps them, and its time.
func (r *Restorer) open(first wanted) (err error) {
	old, absent := os.Stat(r.target)
	if r.tree, err = openTarget(r.target); err != nil {
		return err
	}
	if first.name == "." && (absent != nil || standsFor(r.target, old, first.File)) {
		return r.makeFolder(first)
	}
	return nil
}

// start restores a file in the background, as another name of first unless that is empty.
func (r *Restorer) start(ctx context.Context, w wanted, first string) {
	weight := transfer.Weigh(r.Parallel, w.Size)
	if r.room.Acquire(ctx, weight) != nil {
		return
	}
	dir, err := r.tree.borrow(slashed.Dir(w.name))
	r.workers.Go(func() {
		defer r.room.Release(weight)
		if err == nil {
			err = errors.Join(r.file(ctx, dir, w, first), dir.Close())
		}
		if err != nil && !errors.As(err, new(incompleteError)) && !w.Earlier && !r.hasHolder(w.File) {
			r.mu.Lock()
			defer r.mu.Unlock()
			w.failure = err
			r.copyless[w.Path] = w
		} else {
			r.note(ctx, w, err)
		}
	})
}

// hasHolder reports whether a file has a whole copy, or lies in a stripe.
func (r *Restorer) hasHolder(f names.File) bool {
	if r.reader == nil {
		return true // reading it reports what is wrong
	}
	it, _, err := r.reader.Version.Item(f.Item())
	if err != nil || len(it.Holders) > 0 {
		return true // reading it reports the error
	}
	layouts, err := stripe.Layouts(r.reader.Version, f.Item(), it.Size)
	return err != nil || len(layouts) > 0
}

// fallBack restores the newest version that has a holder, of each file whose newest has none, as when
// the archive's machine was lost between import and place. It replaces nothing, and the file fails all the same.
func (r *Restorer) fallBack(ctx context.Context, v names.View) {
	earlier := func(f names.File) error {
		newest, lacks := r.copyless[f.Path]
		if !lacks || !f.Earlier || !f.IsRegular() || !r.hasHolder(f) {
			return ctx.Err()
		}
		if _, absent := r.tree.root.Lstat(newest.name); absent != nil {
			delete(r.copyless, f.Path)
			r.note(ctx, newest, errors.New("its newest version has no holder, so an earlier one is restored in its place"))
			f.Linked = false
			r.start(ctx, wanted{File: f, name: newest.name}, "")
		}
		return nil
	}
	err := v.At(slices.Sorted(maps.Keys(r.copyless)), earlier)
	r.workers.Wait()
	r.note(ctx, wanted{File: names.File{Path: r.target}}, err)
	for _, path := range slices.Sorted(maps.Keys(r.copyless)) {
		r.note(ctx, r.copyless[path], r.copyless[path].failure)
	}
}

func (r *Restorer) finish(ctx context.Context, v names.View) {
	r.workers.Wait()
	for _, w := range r.parts {
		r.takeFile(ctx, w)
	}
	r.workers.Wait()
	firsts := maps.Clone(r.firsts)
	for _, w := range r.hardLinks {
		r.start(ctx, w, firsts[inodeOf(w.File)])
	}
	r.workers.Wait()
	if r.fallBack(ctx, v); ctx.Err() != nil {
		return
	}
	for _, w := range r.links {
		r.note(ctx, w, r.link(w))
	}
	r.note(ctx, wanted{File: names.File{Path: r.target}}, r.tree.sync())
	for _, w := range slices.Backward(r.folders) {
		dir, err := r.tree.enter(w.name, 0o700)
		if err == nil {
			err = setAttributes(dir.Root, ".", w.File)
		}
		r.note(ctx, w, err)
	}
}

// note records a path's failure, unless it was only interrupted.
func (r *Restorer) note(ctx context.Context, w wanted, err error) {
	if err != nil && ctx.Err() == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		if errors.Is(err, ErrItemGone) {
			r.report.Dropped.Add(w.Path)
			return
		}
		list := &r.report.Failed
		if errors.As(err, new(incompleteError)) {
			list = &r.report.Incomplete
		}
		list.Add(archive.Problem{What: w.Path, Why: err.Error()})
	}
}
