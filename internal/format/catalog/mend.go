package catalog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// rebuildDir holds a second store while Rebuild runs.
const rebuildDir = "rebuilding"

// refOf names change seq without reading it, since it may be damaged.
func (s *Store) refOf(seq uint64) (mesh.CatalogRef, error) {
	if head := s.Head(); seq == head.Seq {
		return head, nil
	}
	later, err := s.Header(seq + 1)
	if err != nil {
		return mesh.CatalogRef{}, err
	}
	return mesh.CatalogRef{Seq: seq, Root: later.Prev}, nil
}

// Changes is the Source of the changes in the store at dir, which need not open.
func Changes(dir string) Source {
	s := &Store{dir: dir}
	return func(_ context.Context, seq uint64) (io.ReadCloser, error) {
		return osfile.Open(s.path(changesDir, seq))
	}
}

// NewestIn returns the highest number that the store at dir, which need not open, has a change or a version for.
func NewestIn(dir string) uint64 {
	s := &Store{dir: dir}
	changes, _ := s.list(changesDir) // either may be gone
	versions, _ := s.list(indexDir)
	return slices.Max(slices.Concat([]uint64{0}, changes, versions))
}

// CheckChange reads the whole of a stored change, and fails unless it is the one in the chain.
func (s *Store) CheckChange(ctx context.Context, seq uint64) error {
	ref, err := s.refOf(seq)
	if err != nil {
		return err
	}
	return Changes(s.dir).read(ctx, ref, func(h *Header, body io.Reader) error { return spool(io.Discard, h, body) })
}

// MendChange replaces a stored change by the source's copy, once that is checked.
// The change after it must be intact, so several are mended newest first.
func (s *Store) MendChange(ctx context.Context, seq uint64, open Source) error {
	ref, err := s.refOf(seq)
	if err != nil {
		return err
	}
	st, err := s.stage()
	if err != nil {
		return err
	}
	defer st.discard()
	if err := open.read(ctx, ref, func(h *Header, body io.Reader) error { return spool(st.change, h, body) }); err != nil {
		return err
	}
	unlock, err := s.lock()
	if err != nil {
		return err
	}
	defer unlock()
	if now, err := s.refOf(seq); err != nil || now != ref {
		return errors.Join(fmt.Errorf("%w: change %d was displaced while it was being fetched", ErrConflict, seq), err)
	}
	return install(st.change, s.path(changesDir, seq))
}

// Rebuild brings back the versions from oldest on that have been pruned. It applies the
// stored changes from the first, in a second store, so readers and imports go on meanwhile.
// Only one goroutine may call it.
func (s *Store) Rebuild(ctx context.Context, oldest uint64) error {
	if err := osfile.RemoveAll(filepath.Join(s.dir, rebuildDir)); err != nil {
		return err
	}
	last := s.Head().Seq
	for last >= max(oldest, 1) && exists(s.path(indexDir, last)) {
		last--
	}
	if last < max(oldest, 1) {
		return nil
	}
	return s.withRebuilt(ctx, oldest, last, s.takeVersions)
}

// withRebuilt calls use with a second store that has the versions from oldest to last.
func (s *Store) withRebuilt(ctx context.Context, oldest, last uint64, use func(built *Store) error) error {
	ref, err := s.refOf(last)
	if err != nil {
		return err
	}
	dir := filepath.Join(s.dir, rebuildDir)
	if err := osfile.RemoveAll(dir); err != nil {
		return err
	}
	defer osfile.RemoveAll(dir) //nolint:errcheck // or else the next call does
	built, err := Open(dir)
	if err != nil {
		return err
	}
	if err := built.Fetch(ctx, Goal{Ref: ref, Keep: oldest}, Changes(s.dir)); err != nil {
		return fmt.Errorf("building catalog versions %d to %d again: %w", oldest, last, err)
	}
	return use(built)
}

// takeVersions moves in the versions that s lacks from another store of its chain.
// It goes oldest first, and each index last, so that a crash leaves only whole versions.
func (s *Store) takeVersions(from *Store) error {
	unlock, err := s.lock()
	if err != nil {
		return err
	}
	defer unlock()
	if err := s.Expect(from.Head()); err != nil {
		return err
	}
	seqs, err := from.list(indexDir)
	for _, seq := range seqs {
		if exists(s.path(indexDir, seq)) {
			continue
		}
		for _, sub := range []string{treesDir, indexDir} {
			if err := osfile.Rename(from.path(sub, seq), s.path(sub, seq)); err != nil {
				return err
			}
			if err := durable.SyncDir(filepath.Join(s.dir, sub)); err != nil {
				return err
			}
		}
	}
	return err
}
