package place

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Release frees a provider of items, or of all that it holds if there are no IDs. Each item
// must keep one other copy that passes plan.Covered, or nothing is released. It may read
// those copies whole, and does not hold the folder meanwhile.
func Release(ctx context.Context, a *archive.Archive, provider string, ids []mesh.ItemID, how transfer.Copying) error {
	if err := a.Ready(); err != nil {
		return err
	}
	r := &release{copier: newCopier(a, how), proved: map[mesh.ItemID][]mesh.ProviderID{}}
	for pass := 0; ; pass++ {
		if err := r.gatherProofs(ctx, provider, ids); err != nil {
			return err
		}
		if err := r.signIfCovered(provider, ids); !errors.Is(err, errProofsOutdated) || pass == maxPasses {
			return err
		}
		if err := a.Close(); err != nil {
			return err
		}
	}
}

// errProofsOutdated means that an item has good copies, but no longer the one that was proved.
var errProofsOutdated = errors.New("other commands keep changing the catalog; run this one again")

// signIfCovered takes the folder, and releases the items if each passes the test now.
func (r *release) signIfCovered(provider string, ids []mesh.ItemID) error {
	a := r.archive
	p, items, err := a.HeldBy(provider, ids)
	if err != nil {
		return err
	}
	r.known = a.Version.Providers()
	h := r.askVerdict()
	for _, it := range items {
		switch copies, step := r.step(r.aim, h, it, r.proved[it.ID]); {
		case r.onlyAssigned(h, it) || plan.Covered(copies, 1):
		case step.Prove > 0:
			return errProofsOutdated
		default:
			return r.refusal(it, r.whyKept(h, copies, 1))
		}
	}
	return takeOff(a, p, items)
}

// ForceRelease is Release with no test. It can give up an item's last copy.
func ForceRelease(a *archive.Archive, provider string, ids []mesh.ItemID) error {
	p, items, err := a.HeldBy(provider, ids)
	if err != nil {
		return err
	}
	return takeOff(a, p, items)
}

func takeOff(a *archive.Archive, p mesh.ProviderID, items []catalog.Item) error {
	if err := noteLeaving(a, p); err != nil {
		return err
	}
	return a.EditItems(0, items, func(it *catalog.Item) bool {
		it.Holders = slices.DeleteFunc(it.Holders, func(h catalog.Holder) bool { return h.Provider == p })
		return true
	})
}

// A release is one run of Release.
type release struct {
	*copier
	from   catalog.Provider
	aim    aim
	proved map[mesh.ItemID][]mesh.ProviderID
}

// gatherProofs proves one other copy of each item. It reads nothing if the verdict already rules some item out.
func (r *release) gatherProofs(ctx context.Context, provider string, ids []mesh.ItemID) (err error) {
	h := r.askVerdict()
	if err := r.readNewest(); err != nil {
		return err
	}
	if r.from, err = r.archive.Provider(provider); err != nil {
		return err
	}
	r.aim = aim{policy: health.Policy{Copies: 1}, leaving: []mesh.ProviderID{r.from.ID}}
	var tasks []task
	_, err = r.archive.EachHeld(provider, ids, func(it catalog.Item) error {
		if r.onlyAssigned(h, it) {
			return nil
		}
		t := r.newTask(r.aim, it)
		if tasks = append(tasks, t); t.step.Prove == 0 {
			return r.refusal(it, r.whyKept(h, t.copies, 1))
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := r.findSettled(tasks); err != nil {
		return err
	}
	var mu sync.Mutex
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(transfer.LargeAtOnce)
	for _, t := range tasks {
		readers.Go(func() error {
			mu.Lock()
			known := r.proved[t.item.ID]
			mu.Unlock()
			proved, err := r.prove(ctx, r.aim, t.item, nil, known)
			if _, step := r.step(r.aim, h, t.item, proved); err != nil && len(step.Release) == 0 && ctx.Err() == nil {
				return r.refusal(t.item, err.Error())
			}
			mu.Lock()
			defer mu.Unlock()
			r.proved[t.item.ID] = proved
			return ctx.Err()
		})
	}
	return readers.Wait()
}

// onlyAssigned reports whether the provider still has time to get its copy. Releasing
// that takes back an assignment, and gives up no copy.
func (r *release) onlyAssigned(h *health.Health, it catalog.Item) bool {
	a := r.archive
	now := max(a.Epoch(), h.Epoch)
	if a.Genesis != nil { // a mesh that is founded anew has had epochs before its start
		now = max(now, a.Genesis.Schedule.First-1)
	}
	own, _ := it.Holder(r.from.ID)
	return own.Due > now
}

func (r *release) refusal(it catalog.Item, why string) error {
	return fmt.Errorf("%q must keep item %s: %s (--force releases it all the same)", r.from.Name, it.ID, why)
}
