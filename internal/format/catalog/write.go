package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// abandonedAfter is when a temporary file is taken for a crashed import's.
const abandonedAfter = 15 * time.Minute

// lock excludes other writers, in this process and others, and catches up with
// what they committed. It locks the folder, since a lock file would be shared
// by stores copied with hard links.
func (s *Store) lock() (unlock func(), err error) {
	s.writing.Lock()
	folder := osfile.FolderLock(s.dir)
	unlock = func() {
		folder.Close()
		s.writing.Unlock()
	}
	if err = folder.Lock(); err == nil {
		err = errors.Join(s.catchUp(), s.disclaim())
	}
	if err != nil {
		unlock()
		return nil, fmt.Errorf("locking the catalog in %s: %w", s.dir, err)
	}
	return unlock, nil
}

func (s *Store) catchUp() error {
	// A change file with no index was never committed, or was copied after the indexes,
	// unless a later version is there: the newest is never pruned.
	for seq := s.Head().Seq + 1; exists(s.path(indexDir, seq)) || exists(s.path(changesDir, seq)); seq++ {
		if !exists(s.path(indexDir, seq)) {
			continue
		}
		h, err := s.readHeader(seq)
		if err != nil {
			return err
		}
		s.head.Store(new(h.Ref()))
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// stagingPattern names the staged files. A user's folder may have had a "tmp" of its own.
const stagingPattern = "auditmesh-*.part"

// A staging area holds the three files of a change until it is committed.
type staging struct {
	store               *Store
	change, tree, index *os.File
}

func (s *Store) stage() (*staging, error) {
	dir := filepath.Join(s.dir, tempDir)
	if err := durable.MkdirAll(dir); err != nil { // cleaners of temporary files remove empty folders
		return nil, err
	}
	durable.RemoveStale(dir, stagingPattern, abandonedAfter)
	st := &staging{store: s}
	for _, f := range []**os.File{&st.change, &st.tree, &st.index} {
		var err error
		if *f, err = osfile.CreateTemp(dir, stagingPattern); err != nil {
			st.discard()
			return nil, err
		}
	}
	return st, nil
}

// discard removes whatever was not committed.
func (st *staging) discard() {
	for _, f := range []*os.File{st.change, st.tree, st.index} {
		if f != nil {
			f.Close()
			_ = osfile.Remove(f.Name()) // it is gone if it was committed
		}
	}
}

// commit moves the files into place, each durably before the next. A crash
// before the index is in place leaves files that the store ignores, until Resume
// commits them or an import replaces them. The caller holds the lock.
func (st *staging) commit(h *Header) error {
	s := st.store
	for _, move := range []struct {
		file *os.File
		sub  string
	}{{st.change, changesDir}, {st.tree, treesDir}, {st.index, indexDir}} {
		if err := install(move.file, s.path(move.sub, h.Seq)); err != nil {
			return fmt.Errorf("storing change %d: %w", h.Seq, err)
		}
	}
	s.head.Store(new(h.Ref()))
	return nil
}

func install(f *os.File, path string) error {
	if err := errors.Join(f.Chmod(0o644), f.Sync()); err != nil {
		return err
	}
	if err := osfile.Rename(f.Name(), path); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}
