package provider

import (
	"context"
	"maps"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// Auditors restore a lost copy after reading a few short ranges of it, which a copy from a
// bad backup can pass. So the daemon withholds a lost copy until it has read all of it.

// withheldNote, in Config.Notes, holds the sizes of the withheld copies.
const withheldNote = "withheld.json"

// withheld is the copies that have been lost. It is safe for concurrent use.
type withheld struct {
	mu      sync.RWMutex
	sizes   map[mesh.ItemID]uint64 // of those that have not been read whole since
	whole   map[mesh.ItemID]bool   // the others, for as long as a verdict lists them as lost
	seen    map[mesh.ItemID]bool   // those that a read has found to be back
	unsaved bool

	saving sync.Mutex
}

// foundLost withholds a copy that the daemon has just found lost.
func (w *withheld) foundLost(id mesh.ItemID, size uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.whole, id)
	w.add(id, size)
}

// listedLost withholds a copy that a verdict lists as lost, unless it has since been read whole.
// It reports whether that loss is news.
func (w *withheld) listedLost(id mesh.ItemID, size uint64) (news bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, known := w.sizes[id]; known || w.whole[id] {
		return false
	}
	w.add(id, size)
	return true
}

func (w *withheld) add(id mesh.ItemID, size uint64) {
	if _, known := w.sizes[id]; !known {
		w.sizes[id], w.unsaved = size, true
	}
}

// foundWhole returns a copy to service, after an upload or a whole read.
func (w *withheld) foundWhole(id mesh.ItemID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, known := w.sizes[id]; known {
		delete(w.sizes, id)
		w.whole[id], w.unsaved = true, true
	}
}

// has reports whether a copy is withheld.
func (w *withheld) has(id mesh.ItemID) bool {
	_, known := w.size(id)
	return known
}

// size returns the listed size of a copy, if it is withheld.
func (w *withheld) size(id mesh.ItemID) (size uint64, known bool) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	size, known = w.sizes[id]
	return size, known
}

func (w *withheld) isWhole(id mesh.ItemID) bool {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.whole[id]
}

// waiting returns the sizes of the copies that are withheld.
func (w *withheld) waiting() map[mesh.ItemID]uint64 {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return maps.Clone(w.sizes)
}

// takeSeen returns the copies that reads have found to be back since the last call.
func (w *withheld) takeSeen() map[mesh.ItemID]bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	seen := w.seen
	w.seen = map[mesh.ItemID]bool{}
	return seen
}

// forget drops the copies for which unwanted is true.
func (w *withheld) forget(unwanted func(id mesh.ItemID, whole bool) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	before := len(w.sizes)
	maps.DeleteFunc(w.sizes, func(id mesh.ItemID, _ uint64) bool { return unwanted(id, false) })
	maps.DeleteFunc(w.whole, unwanted)
	w.unsaved = w.unsaved || len(w.sizes) < before
}

// refuseWithheld returns an error for a read of a withheld copy that could be an auditor's.
// A longer read still gets the verified parts of a damaged copy, which may be the last ones.
func (s *Server) refuseWithheld(ctx context.Context, id mesh.ItemID, r content.Range) error {
	w := &s.withheld
	size, known := w.size(id)
	if !known || storage.GivesWay(r) {
		return nil
	}
	if err := s.checkCopy(ctx, id, size); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seen[id] = true
	return fault.Unavailable("item %v was lost, and has not been read whole since", id)
}

// recallWithheld starts from the copies that the last run withheld. Only OwnUp reads
// them, so a daemon that follows no mesh withholds nothing.
func (s *Server) recallWithheld() {
	w := &s.withheld
	w.sizes, w.whole, w.seen = map[mesh.ItemID]uint64{}, map[mesh.ItemID]bool{}, map[mesh.ItemID]bool{}
	if a := s.config.Authority; a == nil || a.genesis == nil {
		return
	}
	var saved map[mesh.ItemID]uint64
	if err := s.readNote(withheldNote, &saved); err != nil {
		s.config.Log.Warn("cannot recall which copies were lost; the next verdict tells", "error", err)
	}
	maps.Copy(w.sizes, saved)
}

// saveWithheld saves the withheld copies, if they have changed.
func (s *Server) saveWithheld() {
	w := &s.withheld
	w.saving.Lock()
	defer w.saving.Unlock()
	swapUnsaved := func(now bool) (was bool) {
		w.mu.Lock()
		defer w.mu.Unlock()
		was, w.unsaved = w.unsaved, now
		return was
	}
	if !swapUnsaved(false) {
		return
	}
	if err := s.writeNote(withheldNote, w.waiting()); err != nil {
		swapUnsaved(true)
		if s.logRate.Allow() {
			s.config.Log.Warn("cannot save which copies were lost", "error", err)
		}
	}
}
