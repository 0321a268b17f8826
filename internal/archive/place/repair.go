package place

import (
	"context"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// trialEvery is how many epochs apart repair offers trial copies to one provider. It runs
// after every verdict, and a provider may take copies only to lose them.
const trialEvery = 12

// Repair brings every item to the archive's number of copies, worst first. policy.Copies, if
// it is higher, becomes that number. It goes by h, unless how can ask for newer verdicts.
//
// If no other provider has room, it overwrites a lost or unavailable copy where it is.
func Repair(ctx context.Context, a *archive.Archive, h *health.Health, policy health.Policy, how transfer.Copying) (_ *Copied, err error) {
	if policy.Copies, err = beginCopying(a, policy.Copies, how.DryRun); err != nil {
		return nil, err
	}
	if !how.DryRun {
		notePatience(a, policy.Patience)
	}
	if how.Verdict == nil {
		how.Verdict = func() *health.Health { return h }
	}
	_ = mendNames(ctx, a, h, policy, how) // what it leaves unmended fails below, like any other item
	c := newCopier(a, how)
	if err = c.reach(ctx, goal{each: eachItem(a), aim: aim{policy: policy}, mend: true}); err == nil {
		err = c.offerTrials(ctx, policy, func(p mesh.ProviderID) bool { return (uint64(h.Epoch)+uint64(p))%trialEvery == 0 })
	}
	return &c.report, err
}
