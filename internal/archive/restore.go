package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Restoring says how a folder is restored.
type Restoring struct {
	// Fetcher reaches the providers.
	Fetcher *fetch.Fetcher
	// Health, unless nil, has failing holders asked last.
	Health *Health
	// Overwrite replaces files and links that differ. Otherwise they are left, and fail.
	Overwrite bool
	// Parallel is how many files are fetched at once. The default goes by their size.
	Parallel int
}

// Restored says what Restore did.
type Restored struct {
	Files   uint64 `json:"files"`
	Present uint64 `json:"present"` // of the files: those that were there already, intact
	Links   uint64 `json:"links"`   // symbolic
	Bytes   uint64 `json:"bytes"`   // fetched
	// Failed are the paths that were not restored.
	Failed Listing[Problem] `json:"failed"`
}

var errDiffers = errors.New("something else is there; --overwrite replaces a file or link")

// Restore makes the newest version of all that was imported under folder appear
// under target, with its permissions and times. A file gets its name only once it
// is whole, and one that is there already is hashed and kept, so it resumes.
//
// Every write goes through an os.Root, so no name or link can lead out of target.
func (a *Archive) Restore(ctx context.Context, folder, target string, how Restoring) (*Restored, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return nil, err
	}
	r := &restorer{Restoring: how, target: target, progress: a.Progress, firsts: map[string]string{}}
	if r.reader, err = a.newReader(how.Fetcher, how.Health); err != nil {
		return nil, err
	}
	r.room = semaphore.NewWeighted(atOnce(how.Parallel))
	err = a.Entries(func(f File) error {
		if f.Earlier || !within(f.Path, folder) {
			return ctx.Err()
		}
		name := cmp.Or(f.Path[len(folder):], filepath.Base(folder))
		return r.take(ctx, wanted{File: f, name: cmp.Or(strings.Trim(name, "/"), ".")})
	})
	if r.root == nil {
		return nil, cmp.Or(err, fmt.Errorf("nothing was imported under %s; 'auditmesh archive files' lists what was", folder))
	}
	defer r.root.Close()
	r.finish(ctx)
	return &r.report, cmp.Or(err, ctx.Err())
}

// wanted is an entry of the manifest with its name in the target.
type wanted struct {
	File
	name string
	made bool // this restore has linked it, so it was not there already
}

type restorer struct {
	Restoring
	target   string
	reader   *reader
	progress func(files, bytes uint64)
	room     *semaphore.Weighted
	workers  sync.WaitGroup

	root    *os.Root // nil until the first entry
	lastDir string
	// Links wait until all files are written, so that none is written through one.
	// Folders get their modes and times last of all.
	links, hardLinks, folders []wanted
	firstsBegun               map[string]bool

	mu     sync.Mutex
	firsts map[string]string // by stamp, the name of a restored file that has hard links
	report Restored
}

// take begins to restore an entry. Only trouble with the whole target is an error.
func (r *restorer) take(ctx context.Context, w wanted) error {
	if r.root == nil {
		if err := r.open(w); err != nil {
			return err
		}
	}
	if dir := filepath.Dir(w.name); dir != r.lastDir {
		if err := r.root.MkdirAll(dir, 0o777); err != nil {
			r.note(ctx, w, err)
			return nil
		}
		r.lastDir = dir
	}
	switch {
	case w.name == ".":
	case w.IsFolder():
		r.note(ctx, w, r.makeFolder(w))
	case !w.IsRegular():
		r.links = append(r.links, w)
	case w.Linked && r.firstsBegun[w.Stamp]:
		r.hardLinks = append(r.hardLinks, w)
	default:
		if w.Linked {
			r.firstsBegun[w.Stamp] = true
		}
		return r.start(ctx, w)
	}
	return nil
}

// open makes the target. One that exists with other permissions than the restored
// folder's, such as a home folder, keeps them, and its time.
func (r *restorer) open(first wanted) (err error) {
	old, absent := os.Stat(r.target)
	if err := os.MkdirAll(r.target, 0o777); err != nil {
		return err
	}
	if r.root, err = os.OpenRoot(r.target); err != nil {
		return err
	}
	r.firstsBegun = map[string]bool{}
	if first.name == "." && (absent != nil || old.Mode().Perm()|0o700 == first.perm()|0o700) {
		return r.makeFolder(first)
	}
	return nil
}

func (f File) perm() fs.FileMode { return fs.FileMode(f.Mode).Perm() }

func (r *restorer) makeFolder(w wanted) error {
	if err := r.root.MkdirAll(w.name, 0o700); err != nil {
		return err
	}
	r.folders = append(r.folders, w)
	return r.root.Chmod(w.name, w.perm()|0o700)
}

func (r *restorer) start(ctx context.Context, w wanted) error {
	weight := weigh(r.Parallel, w.Size)
	if err := r.room.Acquire(ctx, weight); err != nil {
		return err
	}
	r.workers.Go(func() {
		defer r.room.Release(weight)
		r.note(ctx, w, r.file(ctx, w))
	})
	return nil
}

func (r *restorer) file(ctx context.Context, w wanted) error {
	// A Root walks the whole path at each call, and a file takes six.
	dir, err := r.root.OpenRoot(filepath.Dir(w.name))
	if err != nil {
		return err
	}
	defer dir.Close()
	inDir := wanted{File: w.File, name: filepath.Base(w.name)}
	present, err := r.holds(ctx, dir, inDir)
	if err == nil && !present {
		err = r.fetch(ctx, dir, inDir)
	}
	if err = cmp.Or(err, ctx.Err()); err == nil {
		err = setAttributes(dir, inDir)
	}
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.report.Files++; present && !w.made {
		r.report.Present++
	}
	if w.Linked {
		r.firsts[w.Stamp] = w.name
	}
	r.progress(r.report.Files, r.report.Bytes)
	return nil
}

// holds reports whether the file is there, intact. It fails if something else is,
// that may not be replaced.
func (r *restorer) holds(ctx context.Context, dir *os.Root, w wanted) (bool, error) {
	info, err := dir.Lstat(w.name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if info.Mode().IsRegular() && uint64(info.Size()) == w.Size {
		file, err := dir.Open(w.name)
		if err != nil {
			return false, err
		}
		defer file.Close()
		defer context.AfterFunc(ctx, func() { file.Close() })()
		if id, err := content.Hash(io.LimitReader(file, info.Size()), w.Size, nil); err != nil || id == w.ID {
			return err == nil, err
		}
	}
	if !r.Overwrite || info.IsDir() {
		return false, errDiffers
	}
	return false, nil
}

func (r *restorer) fetch(ctx context.Context, dir *os.Root, w wanted) error {
	perm := fs.FileMode(0o600)
	if w.Mode == 0 {
		perm = 0o666 // none was recorded, so the umask decides
	}
	progress := onWrite(func(n int) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.report.Bytes += uint64(n)
		r.progress(r.report.Files, r.report.Bytes)
	})
	return durable.Resumable{Dir: dir, Name: w.name, Version: w.ID[:], Perm: perm, Replace: r.Overwrite}.Write(func(part *os.File) error {
		return r.reader.read(w.ID, nil, func(it download.Item) ([]download.Share, error) {
			return download.Resume(ctx, r.Fetcher, it, part, progress)
		})
	})
}

func setAttributes(dir *os.Root, w wanted) error {
	err := dir.Chtimes(w.name, time.Time{}, time.Unix(0, w.Modified))
	if err == nil && w.Mode != 0 {
		err = dir.Chmod(w.name, w.perm())
	}
	return err
}

func (r *restorer) finish(ctx context.Context) {
	r.workers.Wait()
	firsts := maps.Clone(r.firsts)
	for _, w := range r.hardLinks {
		if first, restored := firsts[w.Stamp]; restored {
			w.made = r.root.Link(first, w.name) == nil // if it cannot be linked, it is fetched
		}
		_ = r.start(ctx, w) // it fails only once ctx has ended
	}
	if r.workers.Wait(); ctx.Err() != nil {
		return
	}
	for _, w := range r.links {
		r.note(ctx, w, r.link(w))
	}
	r.note(ctx, wanted{File: File{Path: r.target}}, r.inFolder(".", (*os.File).Sync))
	for _, w := range slices.Backward(r.folders) {
		r.note(ctx, w, r.inFolder(w.name, (*os.File).Sync))
		r.note(ctx, w, setAttributes(r.root, w))
	}
}

func (r *restorer) link(w wanted) error {
	if to, _ := r.root.Readlink(w.name); to != w.Link {
		if info, err := r.root.Lstat(w.name); err == nil && (!r.Overwrite || info.IsDir() || r.root.Remove(w.name) != nil) {
			return errDiffers
		}
		if err := r.root.Symlink(w.Link, w.name); err != nil {
			return err
		}
	}
	r.report.Links++
	at := unix.NsecToTimespec(w.Modified)
	return r.inFolder(filepath.Dir(w.name), func(dir *os.File) error {
		return unix.UtimesNanoAt(int(dir.Fd()), filepath.Base(w.name), []unix.Timespec{at, at}, unix.AT_SYMLINK_NOFOLLOW)
	})
}

func (r *restorer) inFolder(name string, use func(*os.File) error) error {
	dir, err := r.root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(use(dir), dir.Close())
}

// note records a path's failure, unless it was only interrupted.
func (r *restorer) note(ctx context.Context, w wanted, err error) {
	if err != nil && ctx.Err() == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.report.Failed.add(Problem{w.Path, err.Error()})
	}
}
