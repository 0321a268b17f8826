package place

import (
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// Repair makes the copies that the repair list asks for, worst first, and
// releases a copy that is gone for each one made, unless h is late. If no other provider has room
// it overwrites a lost or unavailable copy where it is, and auditors then clear the loss.
func Repair(ctx context.Context, a *archive.Archive, h *health.Health, policy health.Policy, how transfer.Copying) (*Copied, error) {
	if err := beginCopying(a, how); err != nil {
		return nil, err
	}
	if !how.DryRun {
		NotePolicy(a, policy)
	}
	how.Targets, how.Verdict = nil, func() *health.Health { return h }
	_ = mendNames(ctx, a, h, policy, how) // what it leaves unmended fails below, like any other item
	return reach(ctx, a, goal{each: eachItem(a), plan: func(h *health.Health, it catalog.Item) task {
		return repairTask(h, h.Assess(it, policy), a.Version.Providers())
	}}, how)
}

// patienceFile has the patience of the last repair, so that Place gives up on no provider sooner.
const patienceFile = "patience.json"

// NotePolicy tells later commands by which policy the archive is being repaired.
func NotePolicy(a *archive.Archive, policy health.Policy) {
	if was, err := lastPatience(a); err != nil || was != max(policy.Patience, health.DefaultPatience) {
		_ = a.WriteNote(patienceFile, policy.Patience) // a full disk must not stop a repair here
	}
}

func lastPatience(a *archive.Archive) (epochs uint32, err error) {
	_, err = a.ReadNote(patienceFile, &epochs)
	return max(epochs, health.DefaultPatience), err // one hasty repair is no standing order
}

func repairTask(h *health.Health, need health.Need, providers []catalog.Provider) task {
	if need.Missing == 0 {
		return task{}
	}
	t := task{item: need.Item, need: need.Missing, rank: need.Rank(), replace: slices.Concat(need.Failed, need.Lost)}
	for _, p := range archive.HolderIDs(need.Item) {
		// Every byte read is verified, so a failing holder is worth a try when it is
		// the last hope. So is a lost copy, which may lack only what another has.
		lost := slices.Contains(need.Lost, p)
		if lost || !h.Serves(health.Placed{Item: need.Item.ID, Provider: p}) {
			t.doubtful = append(t.doubtful, p)
		}
		// One that has lost all its copies is asked nothing, so it cannot pass until it has some back.
		if (lost || slices.Contains(need.Failed, p)) && (h.Usable(p) || h.Untested(p)) && providers[p].Kind == catalog.Daemon {
			t.rewrite = append(t.rewrite, p)
		}
	}
	return t
}
