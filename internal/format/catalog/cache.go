package catalog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A cache is a store whose versions come and go as they are needed.
type cache struct {
	mu   sync.Mutex
	used map[uint64]bool // the first changes of the generations that At has returned
}

// OpenCache is Open for a reader that needs a few versions, but cannot tell
// which. At then builds a pruned version again from the changes, which may take
// as long as importing them did. Call Trim when done.
func OpenCache(dir string) (*Store, error) {
	s, err := Open(dir)
	if err == nil {
		s.cache = &cache{used: map[uint64]bool{}}
	}
	return s, err
}

// IsSpare reports whether dir has a store that no program relies on: one with no change, or one that only caches have written to.
func IsSpare(dir string) bool {
	isStore := exists(filepath.Join(dir, changesDir)) && exists(filepath.Join(dir, treesDir)) && exists(filepath.Join(dir, indexDir))
	return isStore && (NewestIn(dir) == 0 || exists(filepath.Join(dir, claimFile)))
}

// claimFile marks a store that only caches have written to.
const claimFile = "client-only"

// Claim reports whether a cache may delete the store's versions. It may if it found
// the store empty, or the folder is its own, until another program writes there.
func (s *Store) Claim(ownFolder bool) (bool, error) {
	mark := filepath.Join(s.dir, claimFile)
	if ownFolder || s.Head().Seq == 0 {
		return true, durable.Ensure(mark, nil)
	}
	return exists(mark), nil
}

// disclaim ends a cache's claim, if the writer is no cache.
func (s *Store) disclaim() error {
	mark := filepath.Join(s.dir, claimFile)
	if s.cache != nil || !exists(mark) {
		return nil
	}
	return errors.Join(osfile.Remove(mark), durable.SyncDir(s.dir))
}

func (s *Store) cachedAt(seq uint64) (*Version, error) {
	s.cache.mu.Lock()
	defer s.cache.mu.Unlock()
	v, err := s.stored(seq)
	if errors.Is(err, ErrPruned) {
		var unlock func()
		if unlock, err = s.lock(); err == nil {
			defer unlock()
			v, err = s.rebuild(seq)
		}
	}
	if err == nil {
		s.cache.used[v.Base()] = true
	}
	return v, err
}

// Trim deletes a cache's generations, apart from the newest and those used since it was opened.
func (s *Store) Trim() error {
	s.cache.mu.Lock()
	defer s.cache.mu.Unlock()
	unlock, err := s.lock()
	if err != nil {
		return err
	}
	defer unlock()
	seqs, err := s.list(treesDir)
	// A tree file past the head was never committed.
	seqs = slices.DeleteFunc(seqs, func(seq uint64) bool { return seq > s.Head().Seq })
	for len(seqs) > 0 && err == nil {
		last := seqs[len(seqs)-1]
		var head treeHead
		if err = s.readHead(treesDir, last, &head); err == nil && last != s.Head().Seq && !s.cache.used[head.Base] {
			err = s.remove(head.Base, last+1)
		}
		first, _ := slices.BinarySearch(seqs, head.Base)
		seqs = seqs[:first]
	}
	return err
}

// rebuild applies the stored changes to the newest version before seq that is
// left. It deletes each generation that it passes through, unless that is in use.
// The caller holds the lock.
func (s *Store) rebuild(seq uint64) (*Version, error) {
	left, err := s.list(indexDir)
	if err != nil {
		return nil, err
	}
	from := uint64(0)
	if i, _ := slices.BinarySearch(left, seq+1); i > 0 {
		from = left[i-1]
	}
	v, err := s.orEmpty(from)
	for err == nil && v.ref.Seq < seq {
		prev := v
		if v, err = s.buildAgain(prev); err == nil && v.Base() != prev.Base() && prev.Base() > from && (s.cache == nil || !s.cache.used[prev.Base()]) {
			err = s.remove(prev.Base(), v.Base())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("building catalog version %d again: %w", seq, err)
	}
	return v, nil
}

// buildAgain writes the packs of the version after prev. The caller holds the lock.
func (s *Store) buildAgain(prev *Version) (*Version, error) {
	seq := prev.ref.Seq + 1
	change, h, err := s.openChange(seq)
	if err != nil {
		return nil, err
	}
	defer change.Close()
	st, err := s.stage()
	if err != nil {
		return nil, err
	}
	defer st.discard()
	// Copying the change checks it, since the disk may have damaged it.
	if err := spool(st.change, h, change); err != nil {
		return nil, damaged(err)
	}
	if err := st.buildAs(prev, h); err != nil {
		return nil, err
	}
	for _, pack := range []struct {
		file *os.File
		sub  string
	}{{st.tree, treesDir}, {st.index, indexDir}} {
		if err := install(pack.file, s.path(pack.sub, seq)); err != nil {
			return nil, err
		}
	}
	return s.stored(seq)
}
