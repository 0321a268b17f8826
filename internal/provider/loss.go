package provider

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Right bytes prove themselves, so a read that succeeds asks nothing of the store. One that
// finds a copy missing, damaged or short is believed only if a second look finds the same,
// after the store and the copy's disk or bucket have proved themselves.

type opener func(context.Context, mesh.ItemID, content.Range) (content.Item, func(), error)

// look returns the size of a copy, and verifies r of it unless r is empty.
func look(ctx context.Context, open opener, id mesh.ItemID, r content.Range) (size uint64, err error) {
	item, release, err := open(ctx, id, r)
	if err != nil {
		return 0, err
	}
	defer release()
	if r != (content.Range{}) {
		err = item.Copy(io.Discard, id, r)
	}
	return item.Size, err
}

// lookAgain is the second look.
func (s *Server) lookAgain(ctx context.Context, id mesh.ItemID, r content.Range) (size uint64, err error) {
	if err := s.identify(ctx); err != nil {
		doubt := unavailable("cannot tell whether item %v is lost: %v", id, err)
		if errors.Is(err, content.ErrNoStore) && !s.mayBeMounting() {
			doubt = noStore{doubt}
		}
		return 0, doubt
	}
	return look(ctx, s.config.Store.openProven, id, r)
}

// noteTrouble takes the error, if any, from reading r of an item, and returns what may be
// said of it. It remembers a loss that it can confirm.
func (s *Server) noteTrouble(ctx context.Context, id mesh.ItemID, r content.Range, err error) error {
	if !isLoss(err) {
		return err
	}
	if damage, ok := errors.AsType[content.Damage](err); ok {
		r = content.Range{Offset: damage.Start}
	}
	r.Length = max(r.Length, 1)
	// A disk takes longer over a bad sector than a reader waits.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stallLimit)
	defer cancel()
	if _, again := s.lookAgain(ctx, id, r); again == nil {
		return unavailable("item %v is there at a second look, after: %v", id, err)
	} else if !isLoss(again) {
		return again
	}
	s.suspects.note(id, r, err)
	return err
}

// confirmSize takes a read past a copy's end. It returns an error unless a copy is known to have that size, or to be lost.
func (s *Server) confirmSize(ctx context.Context, id mesh.ItemID, size uint64) error {
	again, err := s.lookAgain(ctx, id, content.Range{})
	if err == nil && again != size {
		return unavailable("item %v had %d bytes, and has %d at a second look", id, size, again)
	} else if err != nil && !isLoss(err) {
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
	return orGiveUp(ctx, func() (bool, error) { return s.checkCopy(ctx, id, size) })
}

func (s *Server) checkCopy(ctx context.Context, id mesh.ItemID, size uint64) (bool, error) {
	if folder, ok := s.config.Store.(*Folder); ok {
		if err := folder.hungUnder(ctx, id); err != nil {
			return false, err
		}
	}
	judge := func(found uint64, err error) (lost bool, _ error) {
		if isLoss(err) {
			return true, nil
		}
		return err == nil && found != size, err
	}
	damage, _ := s.suspects.damage(id)
	lost, err := judge(look(ctx, s.config.Store.open, id, damage))
	if lost {
		lost, err = judge(s.lookAgain(ctx, id, damage))
	}
	if !lost && err == nil {
		s.suspects.clear(id)
	}
	return lost, err
}
