package provider

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// proofBytes of a copy are checked at a time, so that a disk which hangs is noticed.
const proofBytes = 8 << 20

// returns is how far a checker is with the copies that may be back.
type returns struct {
	nextLook time.Time
	proved   map[mesh.ItemID]uint64    // how much of an unproved copy has been found right so far
	retryAt  map[mesh.ItemID]time.Time // for one whose reading failed
}

func newReturns() returns {
	return returns{proved: map[mesh.ItemID]uint64{}, retryAt: map[mesh.ItemID]time.Time{}}
}

// startOver forgets how much of a copy has been read.
func (r *returns) startOver(id mesh.ItemID) {
	delete(r.proved, id)
	delete(r.retryAt, id)
}

// lookForReturns checks the failing copies that reads have found to be back, and one other. If any is
// back it checks them all, so that none waits for the next check of the whole store.
func (c *checker) lookForReturns(ctx context.Context, dueBy mesh.Epoch) {
	began, before, some := time.Now(), len(c.failing), c.server.unproved.takeSeen()
	if began.After(c.nextLook) {
		for id := range c.failing { // any one
			some[id] = true
			break
		}
	}
	if len(some) == 0 {
		return
	}
	c.check(ctx, maps.Keys(some), dueBy)
	if len(c.failing) < before && began.After(c.nextLook) {
		c.check(ctx, maps.Keys(c.failing), dueBy)
	}
	if began.After(c.nextLook) {
		c.nextLook = began.Add(scanRest * time.Since(began))
	}
}

// readReturns reads the unproved copies that may be back, for about a pause at most.
func (c *checker) readReturns(ctx context.Context) {
	unproved := &c.server.unproved
	waiting, now := unproved.sizes(), time.Now()
	until := now.Add(c.pause())
	maps.DeleteFunc(c.proved, func(id mesh.ItemID, _ uint64) bool { _, waits := waiting[id]; return !waits })
	maps.DeleteFunc(c.retryAt, func(_ mesh.ItemID, at time.Time) bool { return at.Before(now) })
	// A copy that has been begun goes first, so that some are finished early.
	for _, id := range slices.Concat(slices.Collect(maps.Keys(c.proved)), slices.Collect(maps.Keys(waiting))) {
		if _, failed := c.retryAt[id]; failed || c.failing[id] || !unproved.has(id) {
			continue
		}
		if time.Now().After(until) {
			return
		}
		c.readOn(ctx, id, waiting[id], until)
	}
}

// readOn checks more of an unproved copy, up to its end or for as long as there is time.
// At the end it returns the copy to service.
func (c *checker) readOn(ctx context.Context, id mesh.ItemID, size uint64, until time.Time) {
	for c.proved[id] < size {
		r := content.Range{Offset: c.proved[id], Length: min(proofBytes, size-c.proved[id])}
		if !c.server.readsRight(ctx, id, size, r) {
			c.retryAt[id] = time.Now().Add(c.schedule.SlotLength())
			delete(c.proved, id)
			return
		}
		c.proved[id] += r.Length
		if c.proved[id] < size && time.Now().After(until) {
			return
		}
	}
	c.server.unproved.foundWhole(id)
	delete(c.proved, id)
}

// readsRight reports whether a range of a copy is right. It notes any damage that it meets.
func (s *Server) readsRight(ctx context.Context, id mesh.ItemID, size uint64, r content.Range) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	found, err := storage.OrGiveUp(ctx, func() (uint64, error) {
		if err := s.hungUnder(ctx, id); err != nil {
			return 0, err
		}
		found, err := storage.Look(ctx, s.config.Store.Open, id, r)
		return found, s.noteTrouble(ctx, id, r, err)
	})
	return err == nil && found == size
}
