// Package withdrawn follows the archive's takedowns for a daemon, and says what it must not serve.
//
// A change takes force two epochs after a verdict adopts it, and auditors challenge its copies until then. So each copy closes in steps:
//
//	                         a withdrawn item             a shard with its bytes, which is no longer placed here
//	downloads and jobs end   when that is adopted         when that takes force, since readers of the stripe's other items may go by an older catalog
//	challenges end           once an epoch has been audited without the copy
package withdrawn

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// awaitedFor is how long after its notice a shard may still come to this daemon, by a rebuild or a move. Its stripe is listed until the other items are safe.
const awaitedFor = 30 * 24 * time.Hour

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
	// These are from the last Verdict.
	Adopted uint64 `json:"adopted"`
	InForce uint64 `json:"in_force"`
	Audited uint64 `json:"audited"`
	// Items has all withdrawn items, and Shards the withdrawn shards that the store has. Each has the
	// version from which it is known not to be placed here, or 0 if it is placed.
	Items  map[mesh.ItemID]uint64 `json:"items"`
	Shards map[mesh.ItemID]uint64 `json:"shards"`
	// Awaited has the shards of recent notices that the store lacks, each with the time until which it is looked for.
	Awaited map[mesh.ItemID]time.Time `json:"awaited,omitempty"`
}

// A List is safe for concurrent use, but for Follow. The zero value refuses nothing.
type List struct{ state atomic.Pointer[State] }

// State returns the newest.
func (l *List) State() State {
	if s := l.state.Load(); s != nil {
		return *s
	}
	return State{}
}

// Resume goes on from a saved state.
func (l *List) Resume(s State) { l.state.Store(&s) }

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
	item, shard := s.Items[id], s.Shards[id]
	if since := max(item, shard); mayBeChallenge {
		return since > 0 && since <= s.Audited
	}
	return item > 0 || shard > 0 && shard <= s.InForce
}

// Follow takes in a verdict. mayStore reports false only for an item that the store surely lacks.
// After an error the List has the notices that were read, and the call is to be repeated.
func (l *List) Follow(ctx context.Context, v Verdict, mayStore func(mesh.ItemID) bool) (err error) {
	next := l.State()
	if v.Adopted < next.Adopted {
		return nil
	}
	if v.Adopted > next.Adopted {
		if err = next.readNotices(v); err == nil {
			err = next.checkShards(ctx, v, mayStore)
		}
	}
	if err == nil { // otherwise a shard may have been placed again
		next.Adopted, next.InForce, next.Audited = v.Adopted, v.InForce, v.Audited
	}
	l.Resume(next)
	return err
}

func (s *State) readNotices(v Verdict) error {
	for first := s.Notices; ; s.Notices++ {
		notice, found, err := withdrawal.Get(v.Records, s.Notices+1)
		if !found {
			return err
		}
		if s.Notices == first {
			s.Items, s.Awaited = copyOf(s.Items), copyOf(s.Awaited)
		}
		for _, id := range notice.Items {
			s.Items[id] = v.Adopted
		}
		for _, id := range notice.Shards {
			s.Awaited[id] = notice.Time.Add(awaitedFor)
		}
	}
}

// checkShards takes up the shards that have come, forgets those that have been pruned, and asks about the others. An undo can place one again.
func (s *State) checkShards(ctx context.Context, v Verdict, mayStore func(mesh.ItemID) bool) error {
	s.Shards, s.Awaited = copyOf(s.Shards), copyOf(s.Awaited)
	maps.DeleteFunc(s.Awaited, func(id mesh.ItemID, until time.Time) bool {
		if mayStore(id) {
			s.Shards[id] = 0
			return true
		}
		return v.Now.After(until)
	})
	if len(s.Shards) == 0 {
		return nil
	}
	placed, err := v.Placed(ctx, slices.Collect(maps.Keys(s.Shards)))
	if err != nil {
		return err
	}
	for id, since := range s.Shards {
		switch {
		case placed[id]:
			s.Shards[id] = 0
		case !mayStore(id):
			delete(s.Shards, id)
		case since == 0:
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
