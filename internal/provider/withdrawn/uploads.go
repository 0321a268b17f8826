package withdrawn

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A notice names the shards of listed stripes. The archive knows nothing of those that a killed command in another
// folder has uploaded, and a shard does not say whose bytes it has. So a takedown closes every shard that was uploaded
// and has never been placed. No reader needs such a shard but its sender, whose requests are signed.
// Nor does an archive that has started again know the stripes that the old one had retired, so their shards count as such uploads.

const (
	// A command that has not heard of a takedown may go on uploading its bytes. So for watchedFor after
	// a takedown, shards are also closed once they have gone unplaced for listedWithin.
	watchedFor   = 24 * time.Hour
	listedWithin = 3 * time.Hour
)

// An Upload is a shard that no verdict has placed here yet.
type Upload struct {
	At     time.Time `json:"at"`
	Closed bool      `json:"closed,omitempty"`
	// Since is set in place of At for a shard that was found in the store. Versions of the catalog before that one may place it.
	Since uint64 `json:"since,omitempty"`
}

// Uploads has all those. It is safe for concurrent use, but for Follow. The zero value has none.
type Uploads struct {
	mu  sync.Mutex
	all map[mesh.ItemID]Upload
	// anyClosed spares reads the lock.
	anyClosed atomic.Bool
}

// State returns what a daemon remembers of them.
func (u *Uploads) State() map[mesh.ItemID]Upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	return maps.Clone(u.all)
}

// Resume goes on from a saved state.
func (u *Uploads) Resume(all map[mesh.ItemID]Upload) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.all = all
	u.anyClosed.Store(len(all) > 0)
}

// Add notes a shard that has just been stored.
func (u *Uploads) Add(id mesh.ItemID, now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.all == nil {
		u.all = map[mesh.ItemID]Upload{}
	}
	u.all[id] = Upload{At: now}
}

// AddFound notes shards that the store had before the daemon followed this mesh, and that a verdict does not place here.
func (u *Uploads) AddFound(ids []mesh.ItemID, v Verdict) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.all == nil {
		u.all = map[mesh.ItemID]Upload{}
	}
	for _, id := range ids {
		if upload, known := u.all[id]; !known || upload.At.IsZero() { // the version of one that was found before is another mesh's
			u.all[id] = Upload{Since: v.Adopted, Closed: upload.Closed}
		}
	}
}

// IsClosed reports whether a shard is closed.
func (u *Uploads) IsClosed(id mesh.ItemID) bool {
	if !u.anyClosed.Load() {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.all[id].Closed
}

// Follow forgets the shards that a verdict places, and closes those that the latest takedown may concern. It reports whether it has changed anything.
func (u *Uploads) Follow(ctx context.Context, v Verdict, takedown time.Time, mayStore func(mesh.ItemID) bool) (changed bool, err error) {
	var placed map[mesh.ItemID]bool
	if stored := slices.DeleteFunc(slices.Collect(maps.Keys(u.State())), func(id mesh.ItemID) bool { return !mayStore(id) }); len(stored) > 0 {
		if placed, err = v.Placed(ctx, stored); err != nil {
			return false, err
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	anyClosed := false
	for id, upload := range u.all {
		if placed[id] {
			delete(u.all, id)
			changed = true
			continue
		} else if !upload.Closed && upload.Since <= v.Audited && upload.mayHaveBytesOf(takedown, v.Now) {
			upload.Closed, changed = true, true
			u.all[id] = upload
		}
		anyClosed = anyClosed || upload.Closed
	}
	u.anyClosed.Store(anyClosed)
	return changed, nil
}

func (u Upload) mayHaveBytesOf(takedown, now time.Time) bool {
	if takedown.IsZero() {
		return false
	}
	return u.At.Before(takedown) || u.At.Before(takedown.Add(watchedFor)) && now.Sub(u.At) > listedWithin
}
