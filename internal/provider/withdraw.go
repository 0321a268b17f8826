package provider

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

const (
	// leastWithdrawal is how many copies a withdrawal waits for, while more are being read.
	// A shorter one takes as much of an auditor's room.
	leastWithdrawal = 16
	// proofBytes of a copy are checked at a time, so that a disk which hangs is noticed.
	proofBytes = 8 << 20
)

// lookForReturns checks the lost copies that reads have found to be back, and one other. If any is
// back it checks them all, so that none waits for the next check of the whole store.
func (a *admitter) lookForReturns(ctx context.Context, dueBy mesh.Epoch) {
	began, before, some := time.Now(), len(a.lost), a.server.withheld.takeSeen()
	if began.After(a.nextLook) {
		for id := range a.lost { // any one
			some[id] = true
			break
		}
	}
	if len(some) == 0 {
		return
	}
	a.check(ctx, maps.Keys(some), dueBy)
	if len(a.lost) < before && began.After(a.nextLook) {
		a.check(ctx, maps.Keys(a.lost), dueBy)
	}
	if began.After(a.nextLook) {
		a.nextLook = began.Add(scanRest * time.Since(began))
	}
}

// readReturns reads the withheld copies that may be back, for about a pause at most.
// It reports whether it ran out of time.
func (a *admitter) readReturns(ctx context.Context) (unread bool) {
	waiting, now := a.server.withheld.waiting(), time.Now()
	until := now.Add(a.pause())
	maps.DeleteFunc(a.proved, func(id mesh.ItemID, _ uint64) bool { _, waits := waiting[id]; return !waits })
	maps.DeleteFunc(a.retryAt, func(_ mesh.ItemID, at time.Time) bool { return at.Before(now) })
	// A copy that has been begun goes first, so that some are finished early.
	for _, id := range slices.Concat(slices.Collect(maps.Keys(a.proved)), slices.Collect(maps.Keys(waiting))) {
		if _, failed := a.retryAt[id]; failed || a.lost[id] || a.server.withheld.isWhole(id) {
			continue
		}
		if time.Now().After(until) {
			return true
		}
		a.readOn(ctx, id, waiting[id], until)
	}
	return len(a.proved) > 0
}

// readOn checks more of a withheld copy, up to its end or for as long as there is time.
// At the end it returns the copy to service.
func (a *admitter) readOn(ctx context.Context, id mesh.ItemID, size uint64, until time.Time) {
	for a.proved[id] < size {
		r := content.Range{Offset: a.proved[id], Length: min(proofBytes, size-a.proved[id])}
		if !a.server.readsRight(ctx, id, size, r) {
			a.retryAt[id] = time.Now().Add(a.schedule.SlotLength())
			delete(a.proved, id)
			return
		}
		if a.proved[id] += r.Length; a.proved[id] < size && time.Now().After(until) {
			return
		}
	}
	a.server.withheld.foundWhole(id)
	delete(a.proved, id)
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

// withdraw tells the auditors of the copies that are listed as lost and have since been
// read whole. It hands over each copy once in an epoch.
func (a *admitter) withdraw(ctx context.Context, epoch mesh.Epoch, unread bool) error {
	var ready []mesh.ItemID
	for id := range a.marked {
		if a.server.withheld.isWhole(id) && a.withdrawnIn[id] != epoch {
			ready = append(ready, id)
		}
	}
	if len(ready) == 0 || unread && len(ready) < leastWithdrawal {
		return nil
	}
	unproved := a.checkAddress(ctx)
	if unproved != nil { // auditors read a copy whose loss they confirmed before it passes, so that word needs no proof
		ready = slices.DeleteFunc(ready, func(id mesh.ItemID) bool { return a.ownWord[id] || errors.Is(unproved, errAnotherDaemon) })
	}
	if len(ready) == 0 {
		return unproved
	}
	a.log.Info("lost copies are back; telling the auditors", "copies", len(ready), "epoch", epoch)
	a.server.noteStatement(epoch, ready, true)
	if err := a.verdicts.Withdraw(ctx, ready); err != nil {
		return err
	}
	for _, id := range ready {
		a.withdrawnIn[id] = epoch
	}
	return nil
}
