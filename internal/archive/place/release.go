package place

import (
	"cmp"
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
// must keep one other copy that passes plan.Covered, or nothing is released. That holds for an assigned copy
// too, which may have arrived. It has those other copies verified whole, and does not hold the folder meanwhile.
func Release(ctx context.Context, a *archive.Archive, provider string, ids []mesh.ItemID, how transfer.Copying) error {
	if err := a.Ready(); err != nil {
		return err
	}
	r := &release{copier: newCopier(a, how), proved: map[mesh.ItemID]proofs{}}
	for pass := 0; ; pass++ {
		if err := r.gatherProofs(ctx, provider, ids); err != nil {
			return err
		}
		if err := r.lookAgain(ctx); err != nil {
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

// errProofsOutdated means that an item has good copies, but that the proofs no longer cover it.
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
		case plan.Covered(copies, 1):
		case step.Prove > 0:
			return errProofsOutdated
		default:
			return r.refusal(it, r.whyKept(h, it.ID, copies, 1))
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
	proved map[mesh.ItemID]proofs
}

// plan returns a task for each item, by the newest version and verdict.
func (r *release) plan(ctx context.Context, provider string, ids []mesh.ItemID) (tasks []task, err error) {
	if err := r.readNewest(); err != nil {
		return nil, err
	}
	if r.from, err = r.archive.Provider(provider); err != nil {
		return nil, err
	}
	r.aim = aim{policy: health.Policy{Copies: 1}, leaving: []mesh.ProviderID{r.from.ID}}
	_, err = r.archive.EachHeld(provider, ids, func(it catalog.Item) error { tasks = append(tasks, task{item: it}); return nil })
	if err != nil {
		return nil, err
	}
	r.askVerdict()
	r.networks.find(ctx, r.known) // which finds the aliases too
	holders := map[mesh.ProviderID]bool{}
	for _, t := range tasks {
		for _, holder := range t.item.Holders {
			holders[holder.Provider] = true
		}
	}
	if err := r.identifyStores(ctx, holders); err != nil {
		return nil, err
	}
	for i, t := range tasks {
		tasks[i] = r.newTask(r.aim, t.item)
	}
	return tasks, nil
}

// gatherProofs proves one other copy of each item. It reads no copy whole if the verdict already rules some item out.
func (r *release) gatherProofs(ctx context.Context, provider string, ids []mesh.ItemID) error {
	tasks, err := r.plan(ctx, provider, ids)
	cleared := false
	for _, t := range tasks {
		cleared = t.step.Prove == 0 && r.verifier.recheckDamage(ctx, t) || cleared
	}
	if cleared {
		tasks, err = r.plan(ctx, provider, ids)
	}
	if err != nil {
		return err
	}
	for _, t := range tasks {
		if t.step.Prove == 0 {
			return r.refusal(t.item, r.whyKept(t.by, t.item.ID, t.copies, 1))
		}
	}
	if err := r.findAudited(tasks); err != nil {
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
			proved, err := r.prove(ctx, t, known)
			if _, step := r.step(r.aim, t.by, t.item, proved); err != nil && len(step.Release) == 0 && ctx.Err() == nil {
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

// lookAgain challenges each copy that was verified, since that may be hours ago. A daemon refuses one in which any reader has met damage since.
func (r *release) lookAgain(ctx context.Context) error {
	var challenges errgroup.Group
	challenges.SetLimit(probesAtOnce)
	for id, proved := range r.proved {
		challenges.Go(func() error {
			it, listed, err := r.reader.Version.Item(id)
			for _, holder := range slices.Compact(slices.Concat(proved.read, proved.checked)) {
				if listed && it.Size > 0 && !r.verifier.own.isSilent(holder) && r.verifier.challenge(ctx, it, holder) != nil {
					r.verifier.own.note(health.Placed{Item: id, Provider: holder}, false)
				}
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	return challenges.Wait()
}

func (r *release) refusal(it catalog.Item, why string) error {
	return fmt.Errorf("%q must keep item %s: %s (--force releases it all the same)", r.from.Name, it.ID, why)
}
