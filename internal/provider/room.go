package provider

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/singleflight"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/bucketstore"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// The catalog does not show what released copies and unlisted uploads still take. So the daemon
// counts its own files, and refuses an upload that would take them over the capacity.

// countFor is how long a count of the store is used, with uploads added to it. Other programs change the store too.
const countFor = time.Hour

// uploads counts the uploads in flight and the room that they were promised.
type uploads struct {
	counting singleflight.Group

	mu       sync.Mutex
	running  int
	promised uint64 // on the disk of the scratch files
	growth   uint64 // of the store, if all succeed

	used      uint64 // by the store; uploads that ended during the count may be in it twice
	added     uint64 // by all uploads so far
	refused   uint64 // the need of the last upload, if the disk had no room for it
	countedAt time.Time
	recountAt time.Time // the earliest, for an upload that does not fit
}

// room is what one upload was promised.
type room struct {
	need, growth uint64
	drafts       uint64 // what unfinished assignments took at the time, beside their own room
	fetched      bool   // package pull limits how many of those run, so they take no upload's place
	filled       bool   // the upload was stored
}

// footprint returns the bytes that an item takes, with its tree file.
func footprint(size uint64) uint64 { return size + content.TreeSize(size) }

// capacityFor returns the lesser of the daemon's own bound and the one that a sender names, or 0 for none.
func (s *Server) capacityFor(listed uint64) uint64 {
	if listed == 0 && s.config.Offered != nil {
		listed = s.config.Offered()
	}
	if own := s.config.Capacity; listed == 0 || own > 0 && own < listed {
		return own
	}
	return listed
}

// reserve promises an upload its room, which uploads.end must take back.
// Replacing a copy takes no more of the capacity, so a full provider can be repaired.
func (s *Server) reserve(ctx context.Context, in incoming) (*room, error) {
	store, u := s.config.Store, &s.uploads
	id, size, capacity := in.id, in.size, s.capacityFor(in.capacity)
	if _, remote := store.(*bucketstore.Bucket); remote {
		if _, _, _, err := minio.OptimalPartInfo(int64(size), 0); err != nil {
			return nil, fault.Refuse(http.StatusInsufficientStorage, "a bucket takes no object of %d bytes", size)
		}
	}
	r := &room{need: footprint(size) - in.kept, growth: footprint(size), fetched: in.fetched}
	if s.pulls != nil {
		r.drafts = s.pulls.IdleBytes()
	}
	if capacity > 0 {
		r.growth -= min(r.growth, footprint(store.OwnSize(ctx, id)))
		if u.needsCount(r, capacity) {
			if err := u.count(ctx, store); err != nil {
				return nil, err
			}
		}
	}
	free, err := durable.FreeBytes(store.Scratch())
	if err != nil {
		return nil, err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case !in.fetched && u.running == upload.MaxAtOnce:
		return nil, fault.Refuse(http.StatusServiceUnavailable, "%d uploads are already running", upload.MaxAtOnce)
	case free < s.config.MinFree || free-s.config.MinFree < u.promised+r.need:
		u.refused = r.need
		return nil, fault.Refuse(http.StatusInsufficientStorage, "no room for %d more bytes", r.need)
	case capacity > 0 && !u.fits(r, capacity):
		return nil, fault.Refuse(http.StatusInsufficientStorage, "no room for %d more bytes: the provider offers %d, and holds %d", r.growth, capacity, u.used+u.growth+r.drafts)
	}
	if !r.fetched {
		u.running++
	}
	u.refused = 0
	u.promised += r.need
	u.growth += r.growth
	return r, nil
}

func (u *uploads) fits(r *room, capacity uint64) bool {
	return r.growth == 0 || u.used+u.growth+r.drafts+r.growth <= capacity
}

// needsCount reports whether the count is old, or would refuse an upload that prune may have made room for.
func (u *uploads) needsCount(r *room, capacity uint64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return time.Since(u.countedAt) > countFor || !u.fits(r, capacity) && time.Now().After(u.recountAt)
}

// count measures the store. That may take long, so it goes on if ctx ends, for the next upload.
func (u *uploads) count(ctx context.Context, store storage.Store) error {
	counted := u.counting.DoChan("", func() (any, error) {
		u.mu.Lock()
		began, before := time.Now(), u.added
		u.mu.Unlock()
		used, err := store.Usage(context.WithoutCancel(ctx))
		if err != nil {
			return nil, fault.Unavailable("cannot count what the store holds: %v", err)
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		u.used, u.countedAt, u.recountAt = used+u.added-before, time.Now(), time.Now().Add(scanRest*time.Since(began))
		return nil, nil
	})
	select {
	case r := <-counted:
		return r.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (u *uploads) end(r *room) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !r.fetched {
		u.running--
	}
	u.promised -= r.need
	u.growth -= r.growth
	if r.filled {
		u.used += r.growth
		u.added += r.growth
	}
}
