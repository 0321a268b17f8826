package files

import (
	"context"
	"crypto/rand"
	"errors"
	"hash/maphash"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// A restore may take days, and people go on working in its target. So it replaces only
// what was there when it began, and looks again just before it does.

var errSavedMeanwhile = errors.New("it was saved during the restore, and is left as it is")

// A fingerprint stands for one state of a file or link under one name. It is short, since a restore keeps one for each.
type fingerprint uint64

var fingerprintSeed = maphash.MakeSeed()

// fingerprints returns two for a file in dir. The second ignores changes of its status.
func fingerprints(dir string, file fs.FileInfo) (whole, contents fingerprint) {
	of := func(stamp string) fingerprint {
		return fingerprint(maphash.String(fingerprintSeed, file.Name()+"/"+stamp))
	}
	path := filepath.Join(dir, file.Name())
	return of(stamp.Of(path, file)), of(stamp.OfContents(path, file))
}

// seenFiles holds files and links as they were at some time.
type seenFiles map[fingerprint]bool

func (s seenFiles) add(dir string, file fs.FileInfo) {
	if whole, contents := fingerprints(dir, file); hasOneName(dir, file) {
		s[whole] = true
	} else { // the restore itself changes its status, by replacing another of its names
		s[contents] = true
	}
}

// check returns an error unless what has a name now is one of these, unchanged.
func (s seenFiles) check(dir *os.Root, name string) error {
	now, err := dir.Lstat(name)
	if err != nil {
		return err
	}
	if whole, contents := fingerprints(dir.Name(), now); !s[whole] && !s[contents] {
		return errSavedMeanwhile
	}
	return nil
}

// survey returns what the target has under the names that are to be restored.
func (r *Restorer) survey(ctx context.Context, v names.View, folder string) (seenFiles, error) {
	seen := seenFiles{}
	return seen, v.Tree(folder, func(f names.File) error {
		path := filepath.Join(r.target, nameInTarget(folder, f))
		// The survey itself takes time. A time in the future says nothing of when a file was saved.
		if old, err := os.Lstat(path); err == nil && (!old.ModTime().After(r.Began) || old.ModTime().After(time.Now())) {
			seen.add(filepath.Dir(path), old)
		}
		return ctx.Err()
	})
}

// An occupant is what has the name of an entry that is being restored.
type occupant struct {
	fs.FileInfo
	dir  TargetFolder
	seen seenFiles // itself alone
}

// occupantOf returns nil if the name is free.
func occupantOf(dir TargetFolder, name string) (*occupant, error) {
	info, err := dir.Lstat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	old := &occupant{info, dir, seenFiles{}}
	old.seen.add(dir.Name(), info)
	return old, nil
}

func (o *occupant) checkUnchanged() error { return o.seen.check(o.dir.Root, o.Name()) }

// checkOverwrite returns the reason, if any, why an occupant that differs must stay.
func (r *Restorer) checkOverwrite(old *occupant) error {
	if err := r.MayReplace(old.dir, old.FileInfo); err != nil {
		return err
	}
	return r.atStart.check(old.dir.Root, old.Name())
}

// replaceByLink has link make a hard or symbolic link under a hidden name, and then gives that the occupant's.
func (o *occupant) replaceByLink(link func(name string) error) error {
	hidden := ".auditmesh-" + rand.Text() + ".link"
	if err := link(hidden); err != nil {
		return err
	}
	defer o.dir.Remove(hidden) //nolint:errcheck // it is gone unless something failed
	if err := o.checkUnchanged(); err != nil {
		return err
	}
	return o.dir.Rename(hidden, o.Name())
}
