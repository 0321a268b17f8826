package place

import (
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// trialCopies is how many copies a provider on trial gets: enough to be audited again.
const trialCopies = 16

// offerTrials gives a few copies to each provider that has failed, holds nothing, and answers
// again. With nothing to be audited on, it could never pass. The copies are beyond those wanted,
// so no item rests on them. due says whose turn it is.
func (c *copier) offerTrials(ctx context.Context, policy health.Policy, due func(mesh.ProviderID) bool) error {
	waiting := slices.DeleteFunc(slices.Clone(c.pool.onTrial), func(p mesh.ProviderID) bool { return !due(p) || c.pool.struckOut(p) })
	if c.DryRun || len(waiting) == 0 {
		return nil
	}
	if waiting = c.answering(ctx, waiting); len(waiting) == 0 {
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
		p := waiting[len(tasks)%len(waiting)] // in turn, so that a small catalog is shared
		it.Holders = slices.Clone(it.Holders)
		t := c.newTask(aim{policy: policy, at: func(id mesh.ProviderID) bool { return id == p }, optional: true}, it)
		capacity := c.provider(p).Capacity
		if it.Size == 0 || t.step.Add != 1 || !slices.ContainsFunc(t.copies, plan.Copy.CanCover) || capacity > 0 && bytes[p]+it.Size > capacity {
			return nil
		}
		t.only, bytes[p] = []mesh.ProviderID{p}, bytes[p]+it.Size
		tasks = append(tasks, t)
		if given[p]++; given[p] == trialCopies {
			waiting = slices.DeleteFunc(waiting, func(id mesh.ProviderID) bool { return id == p })
		}
		return nil
	})
	if err != nil && !errors.Is(err, enough) {
		return err
	}
	return c.round(ctx, tasks)
}
