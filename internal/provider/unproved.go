package provider

import (
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// A copy that comes back may be from a bad backup, which samples would not show. So the daemon reads it whole.
// One that was damaged is withheld from short reads until then. One that was only absent is served meanwhile,
// since reading all of a disk that was unplugged for a minute takes hours.

// These files in Config.Notes hold the sizes of the copies that were damaged, and of those that were absent.
const withheldNote, absentNote = "withheld.json", "absent.json"

// unproved is the copies that have failed, and have not been read whole since. It is safe for concurrent use.
type unproved struct {
	mu               sync.RWMutex
	withheld, absent map[mesh.ItemID]uint64 // by size; no copy is in both
	seen             map[mesh.ItemID]bool   // the withheld ones that a read has found to be back
	unsaved          bool

	saving sync.Mutex
}

// add takes a copy that has just failed. One that was damaged stays withheld, however it fails later.
func (u *unproved) add(id mesh.ItemID, size uint64, damaged bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case u.withheld[id] != 0:
	case damaged:
		delete(u.absent, id)
		u.withheld[id], u.unsaved = size, true
	case u.absent[id] == 0:
		u.absent[id], u.unsaved = size, true
	}
}

// foundWhole takes a copy that has been uploaded, or read whole.
func (u *unproved) foundWhole(id mesh.ItemID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.unsaved = u.unsaved || u.withheld[id]+u.absent[id] != 0
	delete(u.withheld, id)
	delete(u.absent, id)
}

// size returns the listed size of a copy, if it is unproved.
func (u *unproved) size(id mesh.ItemID) (size uint64, known bool) {
	u.mu.RLock()
	defer u.mu.RUnlock()
	size = u.withheld[id] + u.absent[id]
	return size, size != 0
}

func (u *unproved) has(id mesh.ItemID) bool {
	_, known := u.size(id)
	return known
}

func (u *unproved) withholds(id mesh.ItemID) bool {
	u.mu.RLock()
	defer u.mu.RUnlock()
	return u.withheld[id] != 0
}

// sizes returns those of all unproved copies.
func (u *unproved) sizes() map[mesh.ItemID]uint64 {
	u.mu.RLock()
	defer u.mu.RUnlock()
	all := maps.Clone(u.withheld)
	maps.Copy(all, u.absent)
	return all
}

// takeSeen returns the copies that reads have found to be back since the last call.
func (u *unproved) takeSeen() map[mesh.ItemID]bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	seen := u.seen
	u.seen = map[mesh.ItemID]bool{}
	return seen
}

// keep forgets the copies that are not placed.
func (u *unproved) keep(placed func(mesh.ItemID) bool) {
	for id := range u.sizes() {
		if !placed(id) {
			u.foundWhole(id)
		}
	}
}

// refuseWithheld returns an error for a read of a withheld copy that could be an auditor's.
// A longer read still gets the verified parts of a damaged copy, which may be the last ones.
func (s *Server) refuseWithheld(ctx context.Context, id mesh.ItemID, r content.Range) error {
	u := &s.unproved
	if storage.GivesWay(r) || !u.withholds(id) {
		return nil
	}
	size, known := u.size(id)
	if !known {
		return nil // it has just been uploaded
	}
	if err := s.lookAtCopy(ctx, id, size); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.seen[id] = true
	return fault.Unavailable("item %v was damaged, and has not been read whole since", id)
}

// recallUnproved starts from what the last run saved. Only CheckCopies reads
// those copies, so a daemon that follows no mesh withholds nothing.
func (s *Server) recallUnproved() {
	u := &s.unproved
	u.withheld, u.absent, u.seen = map[mesh.ItemID]uint64{}, map[mesh.ItemID]uint64{}, map[mesh.ItemID]bool{}
	if a := s.config.Authority; a == nil || a.genesis == nil {
		return
	}
	var withheld, absent map[mesh.ItemID]uint64
	if err := errors.Join(s.readNote(withheldNote, &withheld), s.readNote(absentNote, &absent)); err != nil {
		s.config.Log.Warn("cannot recall which copies must be read whole; 'provider check --full' reads them all", "error", err)
	}
	for id, size := range absent {
		u.add(id, size, false)
	}
	for id, size := range withheld {
		u.add(id, size, true)
	}
}

// saveUnproved saves the unproved copies, if they have changed.
func (s *Server) saveUnproved() {
	u := &s.unproved
	u.saving.Lock()
	defer u.saving.Unlock()
	u.mu.Lock()
	unsaved, withheld, absent := u.unsaved, maps.Clone(u.withheld), maps.Clone(u.absent)
	u.unsaved = false
	u.mu.Unlock()
	if !unsaved {
		return
	}
	if err := errors.Join(s.writeNote(withheldNote, withheld), s.writeNote(absentNote, absent)); err != nil {
		u.mu.Lock()
		u.unsaved = true
		u.mu.Unlock()
		if s.logRate.Allow() {
			s.config.Log.Warn("cannot save which copies must be read whole", "error", err)
		}
	}
}
