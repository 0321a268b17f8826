package place

import (
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// trialCopies is how many copies a provider on trial gets: enough to be audited again.
const trialCopies = 16

// trialsInView is for how many of the waiting providers each item is considered.
const trialsInView = 16

// offerTrials gives a few copies to each provider that has failed, holds nothing, and answers
// again. With nothing to be audited on, it could never pass. The copies are beyond those wanted,
// so no item rests on them. due says whose turn it is.
//
// A new provider gets them too, of items that it could mend. Mending waits until it has passed.
func (c *copier) offerTrials(ctx context.Context, policy health.Policy, due func(mesh.ProviderID) bool) error {
	if c.DryRun {
		return nil
	}
	failed := slices.DeleteFunc(slices.Clone(c.pool.onTrial), func(p mesh.ProviderID) bool { return !due(p) })
	err := c.giveTrials(ctx, policy, failed, func(mesh.ProviderID, []mesh.ProviderID) bool { return true })
	if err != nil || c.report.Shared == 0 {
		return err
	}
	return c.giveTrials(ctx, policy, c.pool.unused, c.pool.wouldSpread)
}

// giveTrials gives up to trialCopies to each of some providers, if it answers. suits says whether one may join an item's holders.
func (c *copier) giveTrials(ctx context.Context, policy health.Policy, to []mesh.ProviderID, suits func(mesh.ProviderID, []mesh.ProviderID) bool) error {
	waiting := c.answering(ctx, slices.DeleteFunc(slices.Clone(to), c.pool.struckOut))
	if len(waiting) == 0 {
		return nil
	}
	if err := c.readNewest(); err != nil {
		return err
	}
	var tasks []task
	given, bytes, enough := map[mesh.ProviderID]int{}, map[mesh.ProviderID]uint64{}, errors.New("every provider has enough")
	err := c.reader.Version.Items(func(it catalog.Item) error {
		if len(waiting) == 0 {
			return enough
		}
		holders := archive.HolderIDs(it)
		turn := slices.IndexFunc(waiting[:min(len(waiting), trialsInView)], func(p mesh.ProviderID) bool { return suits(p, holders) })
		if turn < 0 {
			return nil
		}
		p := waiting[turn]
		it.Holders = slices.Clone(it.Holders)
		t := c.newTask(aim{policy: policy, at: func(id mesh.ProviderID) bool { return id == p }, optional: true}, it)
		capacity := c.provider(p).Capacity
		if it.Size == 0 || t.step.Add != 1 || !slices.ContainsFunc(t.copies, plan.Copy.CanCover) || capacity > 0 && bytes[p]+it.Size > capacity {
			return nil
		}
		t.only, bytes[p] = []mesh.ProviderID{p}, bytes[p]+it.Size
		tasks = append(tasks, t)
		waiting = slices.Delete(waiting, turn, turn+1)
		if given[p]++; given[p] < trialCopies {
			waiting = append(waiting, p) // in turn, so that a small catalog is shared
		}
		return nil
	})
	if err != nil && !errors.Is(err, enough) {
		return err
	}
	return c.round(ctx, tasks)
}
