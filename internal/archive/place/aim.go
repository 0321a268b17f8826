package place

import (
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An aim is what a command wants for one item. It says nothing of the item's present
// copies, so it can be applied again to a newer version and a newer verdict.
type aim struct {
	// policy has the archive's number of copies. No release leaves fewer.
	policy health.Policy
	// upTo, unless it is 0, is a lower number at which the command stops adding.
	upTo int
	// leaving are holders that are to give up their copies.
	leaving []mesh.ProviderID
	// barred are providers that get no new copy.
	barred []mesh.ProviderID
	// lost are holders that the archive itself has found to lack the item.
	lost []mesh.ProviderID
	// at, unless nil, admits the providers of which one must end with a copy.
	at func(mesh.ProviderID) bool
	// optional marks upkeep, which the command does last and does not answer for.
	optional bool
	// mending marks the move of a misplaced copy.
	// It goes only to an ideal provider. If the command may not read the other copies, the old one stays as a surplus.
	mending bool
	// recorded means that leaving comes from the moves in the settings.
	recorded bool
	// trimming marks the release of a surplus. It adds no copy.
	trimming bool
}

// step returns an item's copies and what to do about them, given their proofs.
func (a aim) step(j *health.Judge, own *ownFindings, it catalog.Item, proved proofs) ([]plan.Copy, plan.Step) {
	copies := j.AppendCopies(make([]plan.Copy, 0, len(it.Holders)), it)
	arrived := a.at == nil
	for i := range copies {
		c := &copies[i]
		if slices.Contains(a.lost, c.Provider) {
			c.State = plan.Lost
		}
		c.State = own.amend(health.Placed{Item: it.ID, Provider: c.Provider}, c.State)
		if c.Leaving = slices.Contains(a.leaving, c.Provider); !c.Leaving && j.Health.SharedAddresses.Shares(c.Provider, a.leaving) {
			c.State = max(c.State, plan.Absent) // it may be the very file that is given up
		}
		proved.mark(c)
		arrived = arrived || !c.Unwanted() && a.at(c.Provider)
	}
	wanted := a.policy.Wanted(it)
	step := plan.Item(copies, wanted)
	isShard := wanted == 1 && a.policy.Coding.IsShard(it)
	if isShard {
		step = shardStep(copies)
	}
	if a.numberUnknown() {
		step.Release, step.Prove = nil, 0
	}
	if (a.trimming || a.mending) && a.numberUnknown() {
		step = plan.Step{}
	} else if a.trimming {
		step.Add = 0
	} else if a.upTo > 0 && a.upTo < a.policy.Copies && !isShard {
		step.Add = plan.Item(copies, min(wanted, a.upTo)).Add
	}
	if !arrived && len(copies) < catalog.MaxHolders {
		step = plan.Step{Add: max(step.Add, 1)}
	}
	return copies, step
}

// numberUnknown reports whether the item may be in a folder that wants more copies than the policy says. Nothing is then released.
func (a aim) numberUnknown() bool { return a.policy.More != nil && a.policy.More.Unknown }

// step is aim.step by a verdict and the command's own findings.
func (c *copier) step(a aim, h *health.Health, it catalog.Item, proved proofs) ([]plan.Copy, plan.Step) {
	j := c.judge.Load()
	if j == nil || j.Health != h || j.Policy.Patience != a.policy.Patience {
		j = h.Judge(a.policy)
		c.judge.Store(j)
	}
	copies, step := a.step(j, &c.verifier.own, it, proved)
	if c.onlyAdds {
		step.Release, step.Prove = nil, 0
	}
	return copies, step
}

// owes reports whether a command would fall short if it left an item with these copies.
func (a aim) owes(copies []plan.Copy, step plan.Step) bool {
	return !a.optional && (step.Add > 0 || slices.ContainsFunc(copies, func(c plan.Copy) bool { return c.Leaving }))
}

// ownFindings is what a command has learnt about copies, and no verdict shows yet.
// It is safe for concurrent use.
type ownFindings struct {
	mu sync.RWMutex
	// whole is true for a copy that was gone, and that the command has written or read
	// whole. It is false for one that the command could not read.
	whole map[health.Placed]bool
	// silent is the set of providers that have stopped answering, so that each costs only one time limit.
	silent sync.Map
}

func (f *ownFindings) note(c health.Placed, whole bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.whole == nil {
		f.whole = map[health.Placed]bool{}
	}
	f.whole[c] = whole
}

func (f *ownFindings) isSilent(p mesh.ProviderID) bool {
	_, silent := f.silent.Load(p)
	return silent
}

// amend corrects the state that a verdict gives a copy. A failed read is no proof of
// a loss, and a copy that is whole again is not good until a verdict agrees.
func (f *ownFindings) amend(c health.Placed, state plan.State) plan.State {
	f.mu.RLock()
	whole, known := f.whole[c]
	f.mu.RUnlock()
	switch {
	case known && whole && state > plan.Assigned:
		return plan.Unverified
	case known && !whole || state == plan.Good && f.isSilent(c.Provider):
		return max(state, plan.Failing)
	}
	return state
}
