package durable

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A Resumable is a file whose contents take long to get. They are gathered in a
// hidden part beside it, which a failure or a crash leaves there for the next try
// with the same name and version.
type Resumable struct {
	Dir     *os.Root
	Name    string // in Dir itself
	Version []byte
	Perm    fs.FileMode // of a new part
	// Replace lets the file take the place of another. Otherwise a name that is
	// taken by then gives fs.ErrExist.
	Replace bool
	// BeforeReplacing, unless nil, is called at the last moment. If it fails, nothing is replaced and the part is removed.
	BeforeReplacing func() error
}

// IsPart reports whether a path is named like the part of a Resumable.
func IsPart(path string) bool {
	is, _ := filepath.Match(".auditmesh-????????????????.part", filepath.Base(path))
	return is
}

// syncFile is replaced in tests, by a disk that fails.
var syncFile = (*os.File).Sync

// Write has fill complete the part, and then gives it its name. What fill finds in
// the part is on the disk, and not only in the cache, but is otherwise unchecked.
// The contents are synced before they get their name; syncing the folder is left
// to the caller.
func (r Resumable) Write(fill func(part *os.File) error) error {
	if err := osfile.CheckName(r.Name); err != nil {
		return err
	}
	digest := sha256.Sum256(append([]byte(r.Name), r.Version...))
	hidden := fmt.Sprintf(".auditmesh-%x.part", digest[:8])
	part, err := r.openPart(hidden)
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", r.Name, err)
	}
	defer part.Close()
	if err := fill(part); err != nil {
		if info, _ := part.Stat(); info != nil && info.Size() > 0 {
			return fmt.Errorf("%w; %d bytes are kept in %s, to go on from", err, info.Size(), hidden)
		}
		return errors.Join(err, r.Dir.Remove(hidden))
	}
	unsynced := syncFile(part)
	if !r.names(hidden, part) {
		return fmt.Errorf("cannot write %s: %s was replaced meanwhile", r.Name, hidden)
	}
	if unsynced != nil { // a second sync would succeed, and write nothing
		return errors.Join(unsynced, r.Dir.Remove(hidden))
	}
	if r.BeforeReplacing != nil {
		if err := r.BeforeReplacing(); err != nil {
			return errors.Join(err, r.Dir.Remove(hidden))
		}
	}
	if r.Replace {
		return r.Dir.Rename(hidden, r.Name)
	}
	if err = RenameNew(r.Dir, hidden, r.Name); errors.Is(err, fs.ErrExist) {
		return errors.Join(err, r.Dir.Remove(hidden))
	}
	return err
}

// openPart returns the part, locked. One with other names, as in a snapshot made
// of hard links, is not written to: they keep it, and a new one is begun.
func (r Resumable) openPart(hidden string) (*os.File, error) {
	flags := os.O_RDWR | os.O_CREATE | os.O_EXCL
	if old, err := r.Dir.Lstat(hidden); err == nil {
		if !old.Mode().IsRegular() {
			return nil, fmt.Errorf("%s is in the way", hidden)
		}
		if names, err := osfile.Names(filepath.Join(r.Dir.Name(), hidden), old); err != nil {
			return nil, err
		} else if names == 1 {
			flags = os.O_RDWR
		} else if err := r.Dir.Remove(hidden); err != nil {
			return nil, err
		}
	}
	part, err := r.Dir.OpenFile(hidden, flags, r.Perm)
	if err != nil {
		return nil, err
	}
	// Another call may have it, or may have renamed it since it was opened.
	if osfile.TryLock(part) != nil || !r.names(hidden, part) {
		return nil, errors.Join(fmt.Errorf("%s is in use", hidden), part.Close())
	}
	if flags == os.O_RDWR && cmp.Or(syncFile(part), dropCached(part)) != nil {
		if err := part.Truncate(0); err != nil {
			return nil, errors.Join(err, part.Close())
		}
	}
	return part, nil
}

// names reports whether name is that of the open file itself, and no link to it.
func (r Resumable) names(name string, f *os.File) bool {
	opened, err := f.Stat()
	named, unnamed := r.Dir.Lstat(name)
	return err == nil && unnamed == nil && os.SameFile(opened, named)
}
