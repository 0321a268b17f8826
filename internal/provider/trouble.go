package provider

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// Right bytes prove themselves, so a read that succeeds asks nothing of the store. One that finds a copy
// absent, damaged or short is believed only if a second look finds the same, after the store has proved itself.
// Only the copy's own bytes count: a tree file that is missing or wrong is built again.

// lookAgain is the second look. It builds a wrong tree file again.
func (s *Server) lookAgain(ctx context.Context, id mesh.ItemID, r content.Range) (size uint64, err error) {
	if err := s.identify(ctx); err != nil {
		doubt := fault.Unavailable("cannot tell whether item %v is here: %v", id, err)
		if errors.Is(err, content.ErrNoStore) && !s.mayBeMounting() {
			doubt = fault.NoStore(doubt)
		}
		return 0, doubt
	}
	size, err = storage.Look(ctx, s.config.Store.OpenProven, id, r)
	if !mayBeItsTree(err) {
		return size, err
	}
	if size, err = s.rebuildTree(ctx, id); err != nil {
		return size, err
	}
	if size, err = storage.Look(ctx, s.config.Store.OpenProven, id, r); mayBeItsTree(err) {
		err = fault.Unavailable("item %v is whole, and yet: %v", id, err)
	}
	return size, err
}

// mayBeItsTree reports whether an item's tree file can be the cause of a loss. Verifying goes from
// the ID down, so when it fails inside one group, the tree's hash for that group was right.
func mayBeItsTree(err error) bool {
	damage, located := errors.AsType[content.Damage](err)
	return fault.IsLoss(err) && (!located || damage.End-damage.Start > content.GroupSize)
}

// noteTrouble takes the error, if any, from reading r of an item, and returns what may be
// said of it. It remembers which copies to check, and where.
func (s *Server) noteTrouble(ctx context.Context, id mesh.ItemID, r content.Range, err error) error {
	if errors.As(err, new(fault.UnreadableError)) {
		s.suspects.noteUnreadable(id, r)
	}
	if !fault.IsLoss(err) {
		s.suspects.note(id, r, err)
		return err
	}
	damage, located := errors.AsType[content.Damage](err)
	if located {
		r = content.Range{Offset: damage.Start}
	}
	r.Length = max(r.Length, 1)
	// A disk takes longer over a bad sector than a reader waits.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stallLimit)
	defer cancel()
	_, again := s.lookAgain(ctx, id, r)
	if again = s.serveSpare(ctx, id, again); again == nil {
		return fault.Unavailable("item %v is there at a second look, after: %v", id, err)
	} else if !fault.IsLoss(again) {
		return again
	}
	s.suspects.note(id, r, err)
	return err
}

// confirmSize takes a read past a copy's end. It returns an error unless a copy is known to have that size, or to fail.
func (s *Server) confirmSize(ctx context.Context, id mesh.ItemID, size uint64) error {
	again, err := s.lookAgain(ctx, id, content.Range{})
	if err == nil && again != size {
		return fault.Unavailable("item %v had %d bytes, and has %d at a second look", id, size, again)
	} else if err != nil && !fault.IsLoss(err) {
		return err
	}
	s.suspects.note(id, content.Range{}, fs.ErrNotExist) // only the catalog knows whether it is cut short
	return nil
}

// CheckCopy returns an error if the copy of an item is absent, has the wrong length, or still fails where
// a read found it so. It reads no other bytes. It returns in time even if a disk hangs, and at once if that is known.
func (s *Server) CheckCopy(ctx context.Context, id mesh.ItemID, size uint64) error {
	look := func() error {
		ctx, cancel := context.WithTimeout(ctx, stallLimit)
		defer cancel()
		_, err := storage.OrGiveUp(ctx, func() (any, error) { return nil, s.lookAtCopy(ctx, id, size) })
		return err
	}
	err := look()
	if err != nil && !fault.IsLoss(err) && !errors.Is(err, errUndecided) { // the others have had a second look
		err = look()
	}
	if r, failed := s.suspects.unreadableRange(id); failed && err == nil {
		return s.retryUnreadable(ctx, id, r)
	}
	return err
}

// lookAtCopy checks a copy's length, and any range in which a read has found wrong bytes.
func (s *Server) lookAtCopy(ctx context.Context, id mesh.ItemID, size uint64) error {
	if err := s.hungUnder(ctx, id); err != nil {
		return err
	}
	checkSize := func(found uint64, err error) error {
		if (err == nil || errors.Is(err, errNoTree)) && found != size {
			return fmt.Errorf("%w: the copy has %d bytes, want %d", content.ErrMismatch, found, size)
		}
		return err
	}
	damage, _ := s.suspects.damage(id)
	err := checkSize(storage.Look(ctx, s.config.Store.Open, id, damage))
	if fault.IsLoss(err) {
		err = s.serveSpare(ctx, id, checkSize(s.lookAgain(ctx, id, damage)))
	}
	if err == nil {
		s.suspects.clear(id)
	}
	return err
}

// hungUnder returns an error if a copy is on a disk that is known to be hung.
func (s *Server) hungUnder(ctx context.Context, id mesh.ItemID) error {
	if folder, ok := s.config.Store.(*folderstore.Folder); ok {
		return folder.HungUnder(ctx, id)
	}
	return nil
}
