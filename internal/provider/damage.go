package provider

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

const (
	// maxDamaged bounds the damaged copies that are remembered.
	maxDamaged = 1 << 16
	// maxMissed bounds the others that reads have failed on. Anyone can ask for an item that was never here.
	maxMissed = 1 << 10
	// damageNote, in Config.Notes, holds the damaged copies. Only a read that meets
	// the damage can find it again, so one that was forgotten would pass for repaired.
	damageNote = "damage.json"
)

// suspects is what reads have found wrong.
type suspects struct {
	mu      sync.Mutex
	damaged map[mesh.ItemID]content.Range // where it showed
	missed  map[mesh.ItemID]struct{}      // since the last call to Suspects
	// unplaced has the damaged copies that the last list of placements lacked. Suspects leaves them out.
	unplaced map[mesh.ItemID]bool
	// unreadable has the ranges that the store failed to read.
	unreadable map[mesh.ItemID]content.Range

	saving sync.Mutex
	saved  map[mesh.ItemID]content.Range // what damageNote holds
}

func newSuspects() *suspects {
	return &suspects{damaged: map[mesh.ItemID]content.Range{}, missed: map[mesh.ItemID]struct{}{}, unreadable: map[mesh.ItemID]content.Range{}}
}

// note takes the error from reading r of an item.
func (s *suspects) note(id mesh.ItemID, r content.Range, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, content.ErrMismatch) && len(s.damaged) < maxDamaged {
		s.damaged[id] = r
		delete(s.unplaced, id)
	} else if err != nil && len(s.missed) < maxMissed {
		s.missed[id] = struct{}{}
	}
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

// forgetUnplaced forgets what reads have found wrong with copies that are not placed here. Damage
// is kept for as long as the file is, since the archive may yet list the copy.
func (s *Server) forgetUnplaced(ctx context.Context, placed func(mesh.ItemID) bool) {
	s.suspects.mu.Lock()
	maps.DeleteFunc(s.suspects.unreadable, func(id mesh.ItemID, _ content.Range) bool { return !placed(id) })
	unplaced := slices.DeleteFunc(slices.Collect(maps.Keys(s.suspects.damaged)), placed)
	s.suspects.unplaced = map[mesh.ItemID]bool{}
	for _, id := range unplaced {
		s.suspects.unplaced[id] = true
	}
	s.suspects.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, healthLimit)
	defer cancel()
	for i := 0; i < len(unplaced) && ctx.Err() == nil; i++ {
		id := unplaced[i]
		if _, err := storage.OrGiveUp(ctx, func() (uint64, error) { return s.lookAgain(ctx, id, content.Range{}) }); fault.IsMissing(err) {
			s.suspects.clear(id)
		}
	}
}

// recallDamage starts from the damage that the last run saved. CheckCopies checks each again.
func (s *Server) recallDamage() {
	if err := s.readNote(damageNote, &s.suspects.saved); err != nil {
		s.config.Log.Warn("cannot recall which copies are damaged; 'provider check --full' finds them", "error", err)
	}
	maps.Copy(s.suspects.damaged, s.suspects.saved)
}

// saveDamage saves the damaged copies, if they have changed.
func (s *Server) saveDamage() {
	found := s.suspects
	found.saving.Lock()
	defer found.saving.Unlock()
	found.mu.Lock()
	damaged := maps.Clone(found.damaged)
	found.mu.Unlock()
	if maps.Equal(damaged, found.saved) {
		return
	}
	if err := s.writeNote(damageNote, damaged); err == nil {
		found.saved = damaged
	} else if s.logRate.Allow() {
		s.config.Log.Warn("cannot save which copies are damaged", "error", err)
	}
}

// Suspects returns the items that reads have found damaged, and those that
// they have failed on since the last call. Some may never have been placed
// here. CheckCopy decides about each.
func (s *Server) Suspects() []mesh.ItemID {
	s.suspects.mu.Lock()
	defer s.suspects.mu.Unlock()
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(s.suspects.damaged)), func(id mesh.ItemID) bool { return s.suspects.unplaced[id] })
	for id := range s.suspects.missed {
		if _, listed := s.suspects.damaged[id]; !listed {
			ids = append(ids, id)
		}
	}
	clear(s.suspects.missed)
	return ids
}
