package place

import (
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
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
func (c *copier) offerTrials(ctx context.Context, g goal, due func(mesh.ProviderID) bool) error {
	if c.DryRun {
		return nil
	}
	if err := c.refill(ctx, g, due); err != nil {
		return err
	}
	failed := slices.DeleteFunc(slices.Clone(c.pool.onTrial), func(p mesh.ProviderID) bool { return !due(p) })
	err := c.giveExtras(ctx, g, extras{failed, func(mesh.ProviderID, catalog.Item) bool { return true }, enoughForTrial})
	if err == nil && c.policy.Coding != nil { // refill cannot give back a shard, which has no other holder
		wiped := slices.DeleteFunc(slices.Clone(c.pool.unserving), func(p mesh.ProviderID) bool { return !due(p) })
		err = c.giveExtras(ctx, g, extras{wiped, func(_ mesh.ProviderID, it catalog.Item) bool { return c.policy.Coding.IsShard(it) }, enoughForTrial})
	}
	if err != nil || c.report.Shared == 0 {
		return err
	}
	spreads := func(p mesh.ProviderID, it catalog.Item) bool { return c.pool.wouldSpread(p, archive.HolderIDs(it)) }
	return c.giveExtras(ctx, g, extras{c.pool.unused, spreads, enoughForTrial})
}

// refill does the same for a failed provider that serves none of its listed copies, as after it has put in a new disk.
// Those stay listed for weeks, in case they return, and may take all its room. So it gets a few of them again.
func (c *copier) refill(ctx context.Context, g goal, due func(mesh.ProviderID) bool) error {
	waiting := slices.DeleteFunc(slices.Clone(c.pool.unserving), func(p mesh.ProviderID) bool { return !due(p) })
	waiting = slices.DeleteFunc(c.answering(ctx, waiting), func(p mesh.ProviderID) bool { return !c.tasks.mayFill(p, c) })
	if len(waiting) == 0 {
		return nil
	}
	var tasks []task
	given := map[mesh.ProviderID]int{}
	err := g.each(func(it catalog.Item) error {
		turn := slices.IndexFunc(it.Holders, func(h catalog.Holder) bool {
			return given[h.Provider] < trialCopies && slices.Contains(waiting, h.Provider)
		})
		if turn < 0 {
			return nil
		}
		p := it.Holders[turn].Provider
		it.Holders = slices.Clone(it.Holders)
		t := c.newTask(aim{policy: c.policy, optional: true}, it)
		if t.copies[turn].State == plan.Absent && !c.tasks.has(t.claim()) && slices.ContainsFunc(t.copies, plan.Copy.CanCover) {
			t.only, t.step = []mesh.ProviderID{p}, plan.Step{Add: 1}
			tasks = append(tasks, t)
			given[p]++
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.round(ctx, tasks)
}

// fillNewcomers gives extra copies to the providers below an ID that hold less than their quota. One
// that has never held any gets trialCopies. Items with no such copy yet go first, since there each saves a later repair.
func (c *copier) fillNewcomers(ctx context.Context, g goal, below mesh.ProviderID) error {
	if err := c.welcome(ctx, g); err != nil || below == 0 {
		return err
	}
	if err := c.refresh(ctx); err != nil {
		return err
	}
	totals, offers := c.archive.Totals(), c.pool.offers
	if len(c.pool.inUse) == 0 {
		return nil
	}
	wantedShare := min(float64(totals.Items)*float64(c.policy.Copies)/float64(totals.Placements), 1)
	mean := uint64(wantedShare * float64(totals.Bytes) / float64(len(c.pool.inUse)))
	enough := func(p mesh.ProviderID, got catalog.Holdings) bool {
		offer := offers[p]
		if offer.Held == 0 {
			return got.Placements >= trialCopies
		}
		halfFull := offer.Room != plan.Unlimited && offer.Held+2*got.Bytes >= offer.Room
		return halfFull || offer.Held+got.Bytes >= plan.Quota(mean, offer.Passed) || got.Placements >= trialCopies
	}
	filling := slices.DeleteFunc(slices.Clone(c.pool.inUse), func(p mesh.ProviderID) bool {
		return offers[p].NoMending || offers[p].Draining || enough(p, catalog.Holdings{})
	})
	to := slices.DeleteFunc(append(filling, c.pool.unused...), func(p mesh.ProviderID) bool { return p >= below })
	if err := c.giveExtras(ctx, g, extras{to, c.hasNoSurplus, enough}); err != nil {
		return err
	}
	return c.giveAnyFirstCopies(ctx, g, slices.DeleteFunc(slices.Clone(c.pool.unused), func(p mesh.ProviderID) bool { return p >= below }))
}

// welcome gives the providers that have just joined by invitation their first copies. No move is meant for them, so they need not wait.
func (c *copier) welcome(ctx context.Context, g goal) error {
	uninvited := func(p mesh.ProviderID) bool { return !c.members.invited[p] }
	invited := slices.DeleteFunc(slices.Clone(c.pool.unused), uninvited)
	if err := c.giveExtras(ctx, g, extras{invited, c.hasNoSurplus, enoughForTrial}); err != nil {
		return err
	}
	return c.giveAnyFirstCopies(ctx, g, invited)
}

// giveAnyFirstCopies is for those of some newcomers that still hold nothing, as happens in a small archive once every
// item has an extra copy. They get further ones, or they could never be audited or paid.
func (c *copier) giveAnyFirstCopies(ctx context.Context, g goal, newcomers []mesh.ProviderID) error {
	hasRoom := func(_ mesh.ProviderID, it catalog.Item) bool { return len(it.Holders) < plan.MaxCopies }
	return c.giveExtras(ctx, g, extras{newcomers, hasRoom, enoughForTrial})
}

func (c *copier) hasNoSurplus(_ mesh.ProviderID, it catalog.Item) bool {
	return len(it.Holders) <= c.policy.Wanted(it)
}

func enoughForTrial(_ mesh.ProviderID, got catalog.Holdings) bool {
	return got.Placements >= trialCopies
}

// extras says who is to get copies beyond those that items need.
type extras struct {
	to     []mesh.ProviderID
	suits  func(mesh.ProviderID, catalog.Item) bool
	enough func(p mesh.ProviderID, got catalog.Holdings) bool
}

// giveExtras gives copies of a goal's items to those of the providers that answer.
func (c *copier) giveExtras(ctx context.Context, g goal, e extras) error {
	waiting := c.answering(ctx, slices.DeleteFunc(slices.Clone(e.to), c.pool.struckOut))
	if len(waiting) == 0 {
		return nil
	}
	waiting = slices.DeleteFunc(waiting, func(p mesh.ProviderID) bool { return !c.tasks.mayFill(p, c) })
	if err := c.readNewest(); err != nil {
		return err
	}
	waiting = slices.DeleteFunc(waiting, func(p mesh.ProviderID) bool { // another round may just have filled it
		held, err := c.archive.Version.Holdings(p, catalog.Eventually)
		return err != nil || held.Bytes > c.pool.offers[p].Held
	})
	var tasks []task
	given, errEnough := map[mesh.ProviderID]catalog.Holdings{}, errors.New("every provider has enough")
	err := g.each(func(it catalog.Item) error {
		if len(waiting) == 0 {
			return errEnough
		}
		if len(it.Holders) == 0 { // there is no copy to fetch
			return nil
		}
		// A shard gets a second copy only for a provider that may have no other way to pass again.
		isShard := c.policy.Coding.IsShard(it)
		turn := slices.IndexFunc(waiting[:min(len(waiting), trialsInView)], func(p mesh.ProviderID) bool {
			return (!isShard || c.health.Load().Untested(p)) && e.suits(p, it) && !c.members.shareOwner(p, archive.HolderIDs(it))
		})
		if turn < 0 {
			return nil
		}
		p := waiting[turn]
		it.Holders = slices.Clone(it.Holders)
		t := c.newTask(aim{policy: c.policy, at: func(id mesh.ProviderID) bool { return id == p }, optional: true}, it)
		_, holds := it.Holder(p)
		got := catalog.Holdings{Placements: given[p].Placements + 1, Bytes: given[p].Bytes + it.Size}
		if it.Size == 0 || holds || c.tasks.has(t.claim()) || t.step.Add != 1 || !slices.ContainsFunc(t.copies, plan.Copy.CanCover) || got.Bytes > c.pool.offers[p].Room {
			return nil
		}
		if t.shard != nil {
			ofStripe := func(other task) bool { return other.only[0] == p && other.item.Size == it.Size } // as all its shards have
			if c.pool.homes.Shares(p, t.shard.Holders) || slices.ContainsFunc(tasks, ofStripe) {
				return nil
			}
		}
		t.only, given[p] = []mesh.ProviderID{p}, got
		tasks = append(tasks, t)
		waiting = slices.Delete(waiting, turn, turn+1)
		if !e.enough(p, got) {
			waiting = append(waiting, p) // in turn, so that a small catalog is shared
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return err
	}
	return c.round(ctx, tasks)
}
