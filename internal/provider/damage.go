package provider

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// maxDamaged bounds the damaged copies that are remembered.
	maxDamaged = 1 << 16
	// maxMissed bounds the missing ones. Anyone can ask for an item that was never here.
	maxMissed = 1 << 10
)

// suspects is what reads have found wrong since the daemon started.
type suspects struct {
	mu      sync.Mutex
	damaged map[mesh.ItemID]content.Range // where it showed
	missed  map[mesh.ItemID]struct{}      // since the last call to Suspects
}

func newSuspects() *suspects {
	return &suspects{damaged: map[mesh.ItemID]content.Range{}, missed: map[mesh.ItemID]struct{}{}}
}

// note takes the error, if any, from reading r of an item, and returns it.
func (s *suspects) note(id mesh.ItemID, r content.Range, err error) error {
	if err == nil {
		return nil
	}
	if damage, ok := errors.AsType[content.Damage](err); ok {
		r = content.Range{Offset: damage.Start, Length: 1}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, content.ErrMismatch) && len(s.damaged) < maxDamaged {
		s.damaged[id] = r
	} else if isMissing(err) && len(s.missed) < maxMissed {
		s.missed[id] = struct{}{}
	}
	return err
}

func (s *suspects) damage(id mesh.ItemID) (r content.Range, seen bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, seen = s.damaged[id]
	return r, seen
}

func (s *suspects) clear(id mesh.ItemID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.damaged, id)
}

// Suspects returns the items that reads have found damaged, and those that
// they have found missing since the last call. Some may never have been placed
// here. Lost decides about each.
func (s *Server) Suspects() []mesh.ItemID {
	s.suspects.mu.Lock()
	defer s.suspects.mu.Unlock()
	ids := slices.Collect(maps.Keys(s.suspects.damaged))
	for id := range s.suspects.missed {
		if _, listed := s.suspects.damaged[id]; !listed {
			ids = append(ids, id)
		}
	}
	clear(s.suspects.missed)
	return ids
}

// Lost reports whether the copy of an item is gone, has the wrong length, or
// is still wrong where a read found it so. It reads no other bytes. An error
// means that there is no telling, as when a disk is hung or not mounted.
func (s *Server) Lost(ctx context.Context, id mesh.ItemID, size uint64) (bool, error) {
	r, damaged := s.suspects.damage(id)
	item, release, err := s.open(ctx, id, r)
	if err == nil {
		defer release()
		if item.Size != size {
			return true, nil
		} else if damaged {
			err = item.Copy(io.Discard, id, r)
		}
	}
	switch {
	case err == nil:
		s.suspects.clear(id)
	case isMissing(err) || errors.Is(err, content.ErrMismatch):
		return true, nil
	}
	return false, err
}
