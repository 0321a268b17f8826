package provider

import (
	"cmp"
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

// Right bytes prove themselves, so a read that succeeds asks nothing of the store. One that
// finds a copy missing, damaged or short is believed only if a second look finds the same,
// after the store and the copy's disk or bucket have proved themselves.
// Only the copy's own bytes count: a tree file that is missing or wrong is built again.

// lookAgain is the second look.
func (s *Server) lookAgain(ctx context.Context, id mesh.ItemID, r content.Range) (size uint64, err error) {
	if size, err = s.lookInOwnStore(ctx, id, r); fault.IsMissing(err) {
		err = cmp.Or(s.proveAbsence(ctx, id), err)
	}
	return size, err
}

// lookInOwnStore is look in a store that has just proved itself. It builds a wrong tree file again.
func (s *Server) lookInOwnStore(ctx context.Context, id mesh.ItemID, r content.Range) (size uint64, err error) {
	if err := s.identify(ctx); err != nil {
		doubt := fault.Unavailable("cannot tell whether item %v is lost: %v", id, err)
		if errors.Is(err, content.ErrNoStore) && !s.mayBeMounting() {
			doubt = fault.NoStore(doubt)
		}
		return 0, doubt
	}
	size, err = storage.Look(ctx, s.config.Store.OpenProven, id, r)
	if errors.As(err, new(folderstore.AbsentDiskError)) { // that proves no loss, but right bytes in the folder still get their tree file
		if _, unproved := storage.Look(ctx, s.config.Store.Open, id, r); mayBeItsTree(unproved) {
			_, _ = s.rebuildTree(ctx, id)
		}
	}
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
// said of it. It remembers a loss that it can confirm, and a range that it could not serve.
func (s *Server) noteTrouble(ctx context.Context, id mesh.ItemID, r content.Range, err error) error {
	if errors.As(err, new(fault.UnreadableError)) {
		s.suspects.noteUnserved(id, r)
	}
	if !fault.IsLoss(err) {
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
		if located {
			s.suspects.noteUnserved(id, r)
		}
		return again
	}
	s.suspects.note(id, r, err)
	return err
}

// confirmSize takes a read past a copy's end. It returns an error unless a copy is known to have that size, or to be lost.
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

// Lost reports whether the copy of an item is gone, has the wrong length, or
// is still wrong where a read found it so. It reads no other bytes. An error
// means that there is no telling, as when a disk is hung or not mounted.
// It returns in time even then, and at once when the disk is known to be hung.
func (s *Server) Lost(ctx context.Context, id mesh.ItemID, size uint64) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	_, err := storage.OrGiveUp(ctx, func() (any, error) { return nil, s.checkCopy(ctx, id, size) })
	if fault.IsLoss(err) {
		return true, nil
	}
	return false, err
}

// checkCopy makes the checks of Lost. The error for a lost copy satisfies IsLoss.
func (s *Server) checkCopy(ctx context.Context, id mesh.ItemID, size uint64) error {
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
