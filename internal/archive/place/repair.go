package place

import (
	"cmp"
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// TrialEvery is how many epochs apart repair offers extra copies to one provider. It runs
// after every verdict, and a provider may take copies only to lose them.
const TrialEvery = 12

// Repair brings every item to its number of copies, worst first. policy.Copies, if it is higher,
// becomes the archive's number. It goes by h, unless how can ask for newer verdicts.
// It then does the upkeep: recorded moves, trimming, mending and trial copies.
//
// If no other provider has room, it overwrites a lost or unavailable copy where it is.
func Repair(ctx context.Context, a *archive.Archive, h *health.Health, policy health.Policy, how transfer.Copying) (_ *Copied, err error) {
	if policy, err = AdoptPolicy(a, policy, how.DryRun); err != nil {
		return nil, err
	}
	if how.Verdict == nil {
		how.Verdict = func() *health.Health { return h }
	}
	c := newCopier(a, how)
	c.networks.looksUpAll = true
	return &c.report, c.repairAndKeepUp(ctx, goal{each: eachItem(a), aim: aim{policy: policy}}, 0)
}

// A Round is one look of the service at some items. Rounds that share Tasks may overlap.
type Round struct {
	// Tasks, unless nil, has what earlier rounds still have under way.
	Tasks *Tasks
	// Budget, unless nil, is what is left of MaxBytes.
	Budget *Budget
	Policy health.Policy
	Items  []mesh.ItemID
	// Upkeep adds what Repair does after its repairs. That goes by the same items, and those of recorded moves.
	Upkeep bool
	// With Upkeep, providers whose IDs are below FillBelow get extra copies up to their plan.Quota.
	FillBelow mesh.ProviderID
}

// RepairSome is Repair for some items. Its work does not depend on how many others there are.
// It starts no more of them once a later round of its kind does, and returns when those that it has started have ended.
func RepairSome(ctx context.Context, a *archive.Archive, r Round, how transfer.Copying) (*Copied, error) {
	c := newCopier(a, how)
	c.unattended, c.tasks, c.budget = true, cmp.Or(r.Tasks, c.tasks), cmp.Or(r.Budget, c.budget)
	c.superseded = c.tasks.newRound(r.Upkeep)
	defer c.tasks.removeAll(c)
	g := goal{aim: aim{policy: r.Policy}, each: func(visit func(catalog.Item) error) error {
		ids := slices.Clone(r.Items)
		if r.Upkeep {
			if err := EachMoving(a.Version, c.settings, func(_ mesh.ProviderID, id mesh.ItemID) { ids = append(ids, id) }); err != nil {
				return err
			}
		}
		return EachOf(a.Version, health.Distinct(ids), visit)
	}}
	if !r.Upkeep {
		return &c.report, c.reach(ctx, g)
	}
	keepUpNames(ctx, a, how)
	c.networks.looksUpAll = true
	return &c.report, c.repairAndKeepUp(ctx, g, r.FillBelow)
}

func (c *copier) repairAndKeepUp(ctx context.Context, g goal, fillBelow mesh.ProviderID) error {
	g.mend, g.tidy = true, true
	if err := c.reach(ctx, g); err != nil || c.DryRun {
		return err
	}
	if err := forgetFinishedMoves(c.archive); err != nil {
		return err
	}
	epoch := uint64(c.health.Load().Epoch)
	if err := c.offerTrials(ctx, g, func(p mesh.ProviderID) bool { return (epoch+uint64(p))%TrialEvery == 0 }); err != nil {
		return err
	}
	return c.fillNewcomers(ctx, g, fillBelow)
}
