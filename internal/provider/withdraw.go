package provider

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// leftToVotes is how many copies that are back the auditors restore in an epoch. That brings
	// their pay back sooner than a withdrawal does.
	leftToVotes = 16
	// proofBytes of a copy are checked at a time, so that a disk which hangs is noticed.
	proofBytes = 8 << 20
)

// lookForReturns checks one lost copy, and all of them if that is back, so that a withdrawal
// need not wait for the next check of the whole store.
func (a *admitter) lookForReturns(ctx context.Context, dueBy mesh.Epoch) {
	began := time.Now()
	if len(a.lost) <= leftToVotes || began.Before(a.nextLook) {
		return
	}
	for id := range a.lost { // any one
		if a.check(ctx, slices.Values([]mesh.ItemID{id}), dueBy); !a.lost[id] {
			a.check(ctx, maps.Keys(a.lost), dueBy)
		}
		break
	}
	a.nextLook = began.Add(scanRest * time.Since(began))
}

// withdraw takes back the admissions of copies that are whole again, if there are many.
// It reads for at most about a pause at a time, and hands over each copy once in an epoch.
func (a *admitter) withdraw(ctx context.Context, epoch mesh.Epoch) error {
	maps.DeleteFunc(a.whole, func(id mesh.ItemID, _ mesh.Epoch) bool { return a.lost[id] || !a.marked[id] })
	maps.DeleteFunc(a.proved, func(id mesh.ItemID, _ uint64) bool { return a.lost[id] || !a.marked[id] })
	var back, ready []mesh.ItemID
	for _, id := range a.withdrawable {
		if _, placed := a.placed[id]; placed && a.marked[id] && !a.lost[id] {
			back = append(back, id)
		}
	}
	if len(back) <= leftToVotes {
		return nil
	}
	unread, until := false, time.Now().Add(a.pause())
	for _, id := range back {
		handedIn, whole := a.whole[id]
		if !whole && a.unsure[id] != epoch {
			if unread = time.Now().After(until); unread {
				continue
			}
			a.readOn(ctx, id, epoch, until)
			_, whole = a.whole[id]
			unread = a.proved[id] > 0
		}
		if whole && handedIn != epoch {
			ready = append(ready, id)
		}
	}
	maps.DeleteFunc(a.unsure, func(_ mesh.ItemID, in mesh.Epoch) bool { return in != epoch })
	if len(ready) == 0 || unread && len(ready) < leftToVotes {
		return nil
	}
	a.log.Info("lost copies are back; telling the auditors", "copies", len(ready), "epoch", epoch)
	if err := a.verdicts.Withdraw(ctx, ready); err != nil {
		return err
	}
	for _, id := range ready {
		a.whole[id] = epoch
	}
	return nil
}

// readOn checks more of a copy that is back, up to its end or for as long as there is time.
func (a *admitter) readOn(ctx context.Context, id mesh.ItemID, epoch mesh.Epoch, until time.Time) {
	for size := a.placed[id].Size; a.proved[id] < size; {
		r := content.Range{Offset: a.proved[id], Length: min(proofBytes, size-a.proved[id])}
		if !a.server.readsRight(ctx, id, size, r) {
			a.unsure[id] = epoch
			delete(a.proved, id)
			return
		}
		if a.proved[id] += r.Length; a.proved[id] < size && time.Now().After(until) {
			return
		}
	}
	a.whole[id] = 0
	delete(a.proved, id)
}

// readsRight reports whether a range of a copy is right. It notes any damage that it meets.
func (s *Server) readsRight(ctx context.Context, id mesh.ItemID, size uint64, r content.Range) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	found, err := orGiveUp(ctx, func() (uint64, error) {
		found, err := look(ctx, s.config.Store.open, id, r)
		return found, s.noteTrouble(ctx, id, r, err)
	})
	return err == nil && found == size
}
