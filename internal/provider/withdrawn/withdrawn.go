// Package withdrawn follows the archive's takedowns for a daemon, and says what it must not serve.
//
// A change takes force two epochs after a verdict adopts it, and auditors challenge its copies until then. So each copy closes in steps:
//
//	                         a withdrawn item             a shard with its bytes, which is no longer placed here
//	downloads and jobs end   when that is adopted         when that takes force, since readers of the stripe's other items may go by an older catalog
//	challenges end           once an epoch has been audited without the copy
//
// Nothing is ever forgotten: a copy that the store lacks today may come back with its disk, or from a backup.
package withdrawn

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Verdict is what a List needs of one.
type Verdict struct {
	// These are versions of the catalog: the newest that it adopts, that of the epoch after its own, and the one that was audited in its own.
	Adopted, InForce, Audited uint64
	Now                       time.Time
	// Records are those of the adopted version, and Placed says which of some items that places on this provider.
	Records catalog.RecordReader
	Placed  func(context.Context, []mesh.ItemID) (map[mesh.ItemID]bool, error)
}

// State is what a daemon remembers. Once a List has it, it is not changed.
type State struct {
	Mesh mesh.Hash `json:"mesh"`
	// Notices counts those that have been read.
	Notices uint64 `json:"notices"`
	// Latest is the time of the latest takedown, or zero.
	Latest time.Time `json:"latest,omitzero"`
	// These are from the last Verdict.
	Adopted uint64 `json:"adopted"`
	InForce uint64 `json:"in_force"`
	Audited uint64 `json:"audited"`
	// Items and Shards have all that were withdrawn. Each has the version from which it is not placed here, or 0 if it is placed.
	// The items that another mesh has withdrawn are among the shards, since this mesh may place them.
	Items  map[mesh.ItemID]uint64 `json:"items"`
	Shards map[mesh.ItemID]uint64 `json:"shards"`
	// Watched has the shards that the store may have. Only for those does the List ask whether they are placed.
	// It is nil in the state of an earlier release, whose Shards has only the ones that were stored.
	Watched map[mesh.ItemID]bool `json:"watched"`
}

// ForAnotherMesh returns the state with which a daemon begins to follow a new genesis. It refuses what it refused before, unless that mesh places it here.
func (s State) ForAnotherMesh() State {
	const always = 1 // the first version of any catalog
	next := State{Latest: s.Latest, InForce: always, Audited: always, Shards: copyOf(s.Shards), Watched: map[mesh.ItemID]bool{}}
	maps.Copy(next.Shards, s.Items)
	for id, since := range next.Shards {
		next.Shards[id], next.Watched[id] = min(since, always), true
	}
	return next
}

// A List is safe for concurrent use, but for Follow. The zero value refuses nothing.
type List struct {
	state atomic.Pointer[State]
	// met has the shards that the next verdict is to be asked about, since a reader wanted them or they have just been stored.
	// The value is true for the latter, which are served until then.
	met sync.Map
}

// State returns the newest.
func (l *List) State() State {
	if s := l.state.Load(); s != nil {
		return *s
	}
	return State{}
}

// Resume goes on from a saved state.
func (l *List) Resume(s State) {
	if s.Watched == nil { // so the notices are read again
		s.Notices, s.Watched = 0, map[mesh.ItemID]bool{}
		for id := range s.Shards {
			s.Watched[id] = true
		}
	}
	l.state.Store(&s)
}

// Has reports whether an item has been withdrawn.
func (l *List) Has(id mesh.ItemID) bool {
	s := l.state.Load()
	return s != nil && s.Items[id] > 0
}

// Refuses reports whether a read is not to be answered.
func (l *List) Refuses(id mesh.ItemID, mayBeChallenge bool) bool {
	s := l.state.Load()
	if s == nil {
		return false
	}
	item, shard, upTo := s.Items[id], s.Shards[id], s.InForce
	if mayBeChallenge {
		upTo = s.Audited
	}
	if item > 0 && (!mayBeChallenge || item <= upTo) {
		return true
	} else if shard == 0 || shard > upTo {
		return false
	}
	arrived, met := l.met.Load(id)
	if !met && !s.Watched[id] {
		l.met.LoadOrStore(id, false)
	}
	return arrived != true
}

// RefusesJob reports whether no job may have an item or shard as its input. One that
// only another mesh has withdrawn, and that the store lacks, comes from this mesh's holders or not at all.
func (l *List) RefusesJob(id mesh.ItemID) bool {
	return l.Refuses(id, false) && (l.Has(id) || l.State().Watched[id])
}

// Arrived notes that the store has just been given a copy. A withdrawn shard may come by a rebuild
// or a move, since its stripe is listed until the other items are safe, and its sender reads it back.
func (l *List) Arrived(id mesh.ItemID) {
	if _, withdrawn := l.State().Shards[id]; withdrawn {
		l.met.Store(id, true)
	}
}

// Follow takes in a verdict. mayStore reports false only for an item that the store surely lacks.
// After an error the List has the notices that were read, and the call is to be repeated.
func (l *List) Follow(ctx context.Context, v Verdict, mayStore func(mesh.ItemID) bool) (err error) {
	next := l.State()
	if v.Adopted < next.Adopted {
		return nil
	}
	met := map[mesh.ItemID]bool{}
	l.met.Range(func(id, arrived any) bool { met[id.(mesh.ItemID)] = arrived.(bool); return true })
	if v.Adopted > next.Adopted || len(met) > 0 || next.Notices == 0 && len(next.Items) > 0 {
		next.Items, next.Shards, next.Watched = copyOf(next.Items), copyOf(next.Shards), copyOf(next.Watched)
		for id := range met {
			next.Watched[id] = true
		}
		if err = next.readNotices(v); err == nil {
			err = next.checkShards(ctx, v, mayStore)
		}
	}
	if err == nil { // otherwise a shard may have been placed again
		next.Adopted, next.InForce, next.Audited = v.Adopted, v.InForce, v.Audited
	}
	l.state.Store(&next)
	for id, arrived := range met {
		if err == nil {
			l.met.CompareAndDelete(id, arrived)
		}
	}
	return err
}

func (s *State) readNotices(v Verdict) error {
	for ; ; s.Notices++ {
		notice, found, err := withdrawal.Get(v.Records, s.Notices+1)
		if !found {
			return err
		}
		if notice.Time.After(v.Now) { // by a clock that is ahead
			notice.Time = v.Now
		}
		if notice.Time.After(s.Latest) {
			s.Latest = notice.Time
		}
		for _, id := range notice.Items {
			s.Items[id] = cmp.Or(s.Items[id], v.Adopted)
		}
		for _, id := range notice.Shards {
			if _, known := s.Shards[id]; !known {
				s.Shards[id], s.Watched[id] = v.Adopted, true
			}
		}
	}
}

// checkShards asks which of the watched shards are placed here, since an undo can place one again. It stops watching those that are neither placed nor stored.
func (s *State) checkShards(ctx context.Context, v Verdict, mayStore func(mesh.ItemID) bool) error {
	maps.DeleteFunc(s.Watched, func(id mesh.ItemID, _ bool) bool { return s.Shards[id] > 0 && !mayStore(id) })
	if len(s.Watched) == 0 {
		return nil
	}
	placed, err := v.Placed(ctx, slices.Collect(maps.Keys(s.Watched)))
	if err != nil {
		return err
	}
	for id := range s.Watched {
		if placed[id] {
			s.Shards[id] = 0
		} else if s.Shards[id] == 0 {
			s.Shards[id] = v.Adopted
		}
	}
	return nil
}

func copyOf[V any](m map[mesh.ItemID]V) map[mesh.ItemID]V {
	copied := make(map[mesh.ItemID]V, len(m))
	maps.Copy(copied, m)
	return copied
}
