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

// rivalsDir holds the changes that another chain has displaced, for the operator,
// and in case the mesh adopts them after all.
const rivalsDir = "rivals"

// Goal says where Fetch is to take a store.
type Goal struct {
	// Ref is trusted by the caller: it comes from the genesis, a verdict or more than f seals.
	Ref mesh.CatalogRef
	// Keep, unless zero, is the oldest version that the caller needs. Those before
	// it are pruned along the way, so a long chain takes no more room than a short one.
	Keep uint64
	// Displace lets Ref's chain replace changes of another chain, which are moved
	// to the folder "rivals". Without it they give ErrConflict. Set it only if the
	// mesh has adopted or favours Ref, and no version of the other chain is in use.
	Displace bool
	// Fixed is the newest change that may not be displaced even so.
	Fixed uint64
}

// Source opens a change. It need not be trusted.
type Source func(ctx context.Context, seq uint64) (io.ReadCloser, error)

// Fetch brings the store up to a goal. It first walks the headers back from the
// goal to the store's own chain, so the source cannot plant another. What was
// imported before an error is kept.
func (s *Store) Fetch(ctx context.Context, goal Goal, open Source) error {
	read := func(ref mesh.CatalogRef, use func(*Header, io.Reader) error) error {
		if s.rival(ref).read(ctx, ref, use) == nil {
			return nil
		}
		return open.read(ctx, ref, use)
	}
	var missing []mesh.CatalogRef
	shared := goal.Ref
	for ; shared.Seq > 0; shared.Seq-- {
		err := s.Expect(shared)
		if err == nil {
			break
		}
		if !errors.Is(err, ErrUnknown) && (!goal.Displace || shared.Seq <= goal.Fixed || !errors.Is(err, ErrConflict)) {
			return err
		}
		missing = append(missing, shared)
		if err := read(shared, func(h *Header, _ io.Reader) error { shared.Root = h.Prev; return nil }); err != nil {
			return err
		}
	}
	for _, ref := range slices.Backward(missing) {
		if goal.Displace {
			if err := s.displace(ref); err != nil {
				return err
			}
		}
		if err := read(ref, s.importBody); err != nil {
			return err
		}
		if err := s.pruneBehind(ref.Seq, goal.Keep); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) rivalPath(ref mesh.CatalogRef) string {
	return filepath.Join(s.dir, rivalsDir, RivalName(ref))
}

// rival returns a source of one change, if that was displaced here. There may be no other copy.
func (s *Store) rival(ref mesh.CatalogRef) Source {
	return func(context.Context, uint64) (io.ReadCloser, error) { return osfile.Open(s.rivalPath(ref)) }
}

// read passes the change that ref names to use, positioned at its body.
func (open Source) read(ctx context.Context, ref mesh.CatalogRef, use func(*Header, io.Reader) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	r, err := open(ctx, ref.Seq)
	if err != nil {
		return fmt.Errorf("fetching change %d: %w", ref.Seq, err)
	}
	defer r.Close()
	h, err := ReadHeader(r)
	if err != nil {
		return fmt.Errorf("fetching change %d: %w", ref.Seq, err)
	}
	if h.Ref() != ref {
		return fmt.Errorf("%w: the source's change %d does not have root %s", ErrConflict, ref.Seq, ref.Root.Short())
	}
	return use(h, r)
}

// pruneBehind prunes if version seq begins a generation and is no later than keep.
func (s *Store) pruneBehind(seq, keep uint64) error {
	if seq > keep {
		return nil
	}
	var head treeHead
	if err := s.readHead(treesDir, seq, &head); err != nil || head.Base != seq {
		return err
	}
	return s.Prune(seq)
}

// displace makes room for the change that ref names, if the store holds a rival
// to it. That and all later changes go, newest first, so that a crash leaves a
// whole chain.
func (s *Store) displace(ref mesh.CatalogRef) error {
	unlock, err := s.lock()
	if err != nil {
		return err
	}
	defer unlock()
	if !errors.Is(s.Expect(ref), ErrConflict) {
		return nil
	}
	// Each version on the way back is the newest for a moment, so none may be pruned.
	for seq := ref.Seq - 1; seq < s.Head().Seq; seq++ {
		if _, err = s.orEmpty(seq); errors.Is(err, ErrPruned) {
			_, err = s.rebuild(seq)
		}
		if err != nil {
			return fmt.Errorf("going back to change %d: %w", seq, err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = nil // they share mappings of files whose names are about to be used again
	// One that a crash left uncommitted goes too, since it builds on them.
	for seq := s.Head().Seq + 1; seq >= ref.Seq; seq-- {
		if !exists(s.path(changesDir, seq)) && seq > s.Head().Seq {
			continue
		}
		if err := s.setAside(seq); err != nil {
			return fmt.Errorf("setting change %d aside: %w", seq, err)
		}
	}
	return nil
}

// setAside undoes the commit of the last change, or what there is of it, in the opposite order.
func (s *Store) setAside(seq uint64) error {
	h, err := s.readHeader(seq)
	if err != nil {
		return err
	}
	aside := s.rivalPath(h.Ref())
	if err := durable.MkdirAll(filepath.Dir(aside)); err != nil {
		return err
	}
	for _, sub := range []string{indexDir, treesDir} {
		if err := errors.Join(osfile.RemoveAll(s.path(sub, seq)), durable.SyncDir(filepath.Join(s.dir, sub))); err != nil {
			return err
		}
	}
	if seq == s.Head().Seq {
		s.head.Store(&mesh.CatalogRef{Seq: seq - 1, Root: h.Prev})
	}
	if err := osfile.Rename(s.path(changesDir, seq), aside); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Join(s.dir, changesDir))
}
