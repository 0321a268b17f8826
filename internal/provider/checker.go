package provider

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// scanRest is how many times as long as a check of the whole store took, the daemon
	// waits before the next one that no new trouble calls for.
	scanRest = 20
	// relistAfter is how long a list of what the provider should hold is used, if
	// the catalog has changed but nothing shows that the list has.
	relistAfter = 24 * time.Hour
	// looksPerSlot is how often the daemon asks itself what reads have found wrong.
	looksPerSlot = 8
)

// Verdicts is a daemon's view of the mesh. Its methods are called on one goroutine.
type Verdicts interface {
	// Latest returns what the newest verdict says, and fixes that verdict for the
	// other methods. It reports false if that does not list the provider.
	Latest(ctx context.Context) (Duty, bool)
	// Placements returns the provider's ID, and all that it should hold in the catalog's order.
	Placements(ctx context.Context) (mesh.ProviderID, []catalog.Placement, error)
	// Notify asks the auditors to fetch the daemon's statement, if the mesh's rules take one.
	Notify(ctx context.Context) error
}

// Duty sums up what a verdict expects of a provider.
type Duty struct {
	Epoch   mesh.Epoch // of the verdict, or 0 before the first
	Catalog uint64     // the newest version that it adopts
	Copies  uint64     // placed on the provider
	// Postponed is the latest epoch to which the verdict puts off any provider's assigned copies.
	Postponed mesh.Epoch
}

// checker finds the copies that the daemon does not serve.
type checker struct {
	server   *Server
	verdicts Verdicts
	schedule mesh.Schedule
	log      *slog.Logger

	provider mesh.ProviderID
	placed   map[mesh.ItemID]placement
	listed   Duty // under which placed was got
	listedAt time.Time
	lastDue  mesh.Epoch // of placed; until then the archive may bring a copy's date forward
	nextScan time.Time
	failing  map[mesh.ItemID]bool // the copies that failed their last check

	returns
	notices
}

// placement is a copy, with its place among the provider's.
type placement struct {
	catalog.Placement
	place uint64
}

// CheckCopies compares the store with what it should hold until ctx ends, and keeps the daemon's statement of the
// copies that it does not serve. It checks once an epoch, and at once if a read fails.
//
// It does not ask why a copy fails: the statement is true of a dead disk, and of one that is only unplugged.
// While the store itself is missing, the daemon adds nothing to the statement, and fails its challenges.
func (s *Server) CheckCopies(ctx context.Context, verdicts Verdicts, schedule mesh.Schedule, log *slog.Logger) {
	c := s.newChecker(verdicts, schedule, log)
	for ctx.Err() == nil {
		pause := c.pause()
		if err := c.step(ctx); err != nil && ctx.Err() == nil {
			log.Warn("cannot check the copies, or tell the auditors which are not served", "error", err)
			pause = schedule.SlotLength()
		}
		wait.For(ctx, pause)
	}
}

func (c *checker) pause() time.Duration {
	return min(c.schedule.SlotLength()/looksPerSlot, 5*time.Second)
}

func (s *Server) newChecker(verdicts Verdicts, schedule mesh.Schedule, log *slog.Logger) *checker {
	return &checker{server: s, verdicts: verdicts, schedule: schedule, log: log, failing: map[mesh.ItemID]bool{}, returns: newReturns()}
}

func (c *checker) step(ctx context.Context) error {
	c.readReturns(ctx) // this needs no auditor
	_, _, begun := c.schedule.At(time.Now())
	duty, ok := c.verdicts.Latest(ctx)
	if !begun && duty.Epoch == 0 || !ok {
		return nil
	}
	maps.DeleteFunc(c.failing, func(id mesh.ItemID, _ bool) bool { return !c.server.unproved.has(id) }) // an upload has replaced it
	suspects := slices.DeleteFunc(c.server.Suspects(), func(id mesh.ItemID) bool { return c.failing[id] })
	unknown := slices.ContainsFunc(suspects, func(id mesh.ItemID) bool { _, placed := c.placed[id]; return !placed })
	if c.placed == nil && duty.Epoch == 0 && !unknown {
		return nil // before the first verdict a list takes the whole catalog
	}
	// Only a verdict shows that a copy is due. The clock may be fast, and a late verdict postpones it.
	dueBy := max(duty.Epoch+1, c.schedule.First)
	if c.mayHaveChanged(duty, dueBy) || unknown && duty.Catalog != c.listed.Catalog {
		if err := c.list(ctx, duty); err != nil {
			return err
		}
	}
	if own := &c.server.own; own.missedAt.Load() != nil && c.holdsAll(ctx, dueBy) {
		own.missedAt.Store(nil) // a store that was begun here has been filled, as on a new machine
	}
	if fresh := c.check(ctx, slices.Values(suspects), dueBy); fresh || !time.Now().Before(c.nextScan) {
		began := time.Now()
		c.check(ctx, maps.Keys(c.placed), dueBy)
		c.nextScan = began.Add(max(c.schedule.EpochLength(), scanRest*time.Since(began)))
	}
	c.lookForReturns(ctx, dueBy)
	if duty.Catalog != c.listed.Catalog && len(c.unserved(dueBy)) > 0 { // a statement needs the places in the newest version
		if err := c.list(ctx, duty); err != nil {
			return err
		}
	}
	return c.state(ctx, duty.Epoch, dueBy)
}

// mayHaveChanged reports whether the list of the provider's copies should be fetched again.
func (c *checker) mayHaveChanged(duty Duty, dueBy mesh.Epoch) bool {
	if c.placed == nil || c.lastDue > 0 && duty.Postponed > c.listed.Postponed {
		return true
	}
	return duty.Catalog != c.listed.Catalog && (c.lastDue > dueBy || duty.Copies != c.listed.Copies || time.Since(c.listedAt) > relistAfter)
}

func (c *checker) list(ctx context.Context, duty Duty) error {
	provider, placements, err := c.verdicts.Placements(ctx)
	if err != nil {
		return err
	}
	c.provider, c.placed, c.listed, c.listedAt = provider, make(map[mesh.ItemID]placement, len(placements)), duty, time.Now()
	c.lastDue = 0
	for place, p := range placements {
		c.placed[p.Item], c.lastDue = placement{p, uint64(place)}, max(c.lastDue, p.Due)
	}
	c.server.placedCopies.Store(int64(len(c.placed)))
	placed := func(id mesh.ItemID) bool { _, listed := c.placed[id]; return listed }
	c.server.forgetUnplaced(ctx, placed)
	c.server.unproved.keep(placed)
	maps.DeleteFunc(c.failing, func(id mesh.ItemID, _ bool) bool { return !placed(id) })
	return nil
}

// holdsAll reports whether the store has every copy that is due, whichever store it is.
func (c *checker) holdsAll(ctx context.Context, epoch mesh.Epoch) bool {
	for id, p := range c.placed {
		if p.Due <= epoch {
			_, release, err := c.server.config.Store.Open(ctx, id, content.Range{Length: min(p.Size, 1)})
			if err != nil {
				return false
			}
			release()
		}
	}
	return true
}

// check looks at those of the items that are due, and reports whether any has begun to fail.
// What it finds counts only if the store proves itself both before and after.
func (c *checker) check(ctx context.Context, items iter.Seq[mesh.ItemID], epoch mesh.Epoch) (fresh bool) {
	var due []mesh.ItemID
	for id := range items {
		if p, placed := c.placed[id]; placed && p.Due <= epoch && p.Size > 0 {
			due = append(due, id)
		} else {
			delete(c.failing, id) // it may have been postponed, or assigned anew
		}
	}
	if len(due) == 0 || !c.storeIsThere(ctx) {
		return false
	}
	failures := map[mesh.ItemID]error{}
	for _, id := range due {
		switch err := c.server.CheckCopy(ctx, id, c.placed[id].Size); {
		case ctx.Err() != nil:
			return false
		case err == nil:
			delete(c.failing, id)
		case !errors.Is(err, errUndecided):
			failures[id] = err
		}
	}
	if len(failures) == 0 || !c.storeIsThere(ctx) {
		return false
	}
	for id, err := range failures {
		fresh, c.failing[id] = fresh || !c.failing[id], true
		damaged := errors.Is(err, content.ErrMismatch) || errors.Is(err, errBadRange)
		c.server.unproved.add(id, c.placed[id].Size, damaged)
		c.startOver(id)
	}
	return fresh
}

func (c *checker) storeIsThere(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	_, err := storage.OrGiveUp(ctx, func() (any, error) { return nil, c.server.identify(ctx) })
	return err == nil
}

// errUndecided marks a failure that says nothing yet of whether a copy will be served.
var errUndecided = fault.Unavailable("the daemon is still looking at the copy")
