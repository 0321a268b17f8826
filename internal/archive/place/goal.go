package place

import (
	"context"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxPasses is how often a command starts over because others undo or add to its work.
const maxPasses = 10

// A goal is the state in which a command is to leave the catalog.
type goal struct {
	// prepare, unless nil, runs before each look at the catalog.
	prepare func() error
	// each visits the items of the archive's version that the command answers for.
	each func(visit func(catalog.Item) error) error
	aim  aim
	// mend lets the command move copies that could lie better than they do.
	mend bool
	// tidy lets it carry on recorded moves, and trim surplus copies.
	tidy bool
	// checked, unless nil, hears after each look at the catalog which items were short of copies.
	checked func(short []mesh.ItemID)
}

// reach works until the newest signed version is as a goal asks, and signs what
// succeeded even if ctx ends. Other commands sign meanwhile, so that an upload proves
// nothing: each pass is followed by a new look at the catalog. Whatever is still short
// at the last look is in the report, as failed, deferred or outdated.
func (c *copier) reach(ctx context.Context, g goal) error {
	for pass := 0; ; pass++ {
		if g.prepare != nil {
			if err := g.prepare(); err != nil {
				return err
			}
		}
		if again, err := c.pass(ctx, g, pass == maxPasses); err != nil || !again {
			return err
		}
	}
}

// pass lists the items that need work, and works on them. It reports whether that
// has changed anything, so that they must be listed again.
func (c *copier) pass(ctx context.Context, g goal, giveUp bool) (again bool, err error) {
	if err := c.refresh(ctx); err != nil {
		return false, err
	}
	g.aim.policy.Copies = max(g.aim.policy.Copies, c.settings.Copies) // another command may have raised it
	g.aim.policy.More, g.aim.policy.Coding = Exceptions(c.archive), health.CodingOf(c.archive.Version)
	c.policy = g.aim.policy
	var blocked archive.Listing[archive.Problem]
	if g.tidy {
		if blocked, err = c.moveExcess(); err != nil {
			return false, err
		}
	}
	var shortIDs []mesh.ItemID
	allCopies, allBytes := c.uploads, c.uploaded
	todo, short, r := newBacklog(c.archive.Dir), 0, &c.report
	defer todo.close()
	r.Shared, r.AtNewcomers = 0, 0
	err = g.each(func(it catalog.Item) error {
		t := c.taskFor(g, it)
		if (t.owed || t.hasWork()) && c.tasks.has(t.claim()) {
			return nil // an earlier round answers for it
		}
		if g.mend {
			r.countSpread(c.pool.spread(plan.Holders(t.copies, plan.Copy.Stays), g.aim.policy.Wanted(it)))
		}
		if why := t.whyBlocked(); why != "" {
			blocked.Add(c.problem(t, why))
		}
		if t.owed {
			if short++; short <= maxShortNoted+1 {
				shortIDs = append(shortIDs, it.ID)
			}
		}
		if t.owed || t.hasWork() && !giveUp {
			allCopies, allBytes = allCopies+uint64(t.step.Add), allBytes+uint64(t.step.Add)*it.Size
			return todo.add(it.ID, t.rank())
		}
		return nil
	})
	if err == nil && g.checked != nil {
		g.checked(shortIDs)
	}
	if r.Stuck.Count == 0 {
		r.Stuck = blocked
	}
	if err != nil || r.Failed.Count > 0 && short == r.Failed.Count+int(r.Deferred+r.Outdated+r.Elsewhere) && (!c.chooseAgain || giveUp) {
		return false, err // what the last pass failed at is not tried twice
	}
	r.Failed, r.failed, r.Deferred, r.Outdated, r.Elsewhere = archive.Listing[archive.Problem]{}, nil, 0, 0, 0
	if giveUp {
		return false, todo.each(func(id mesh.ItemID) error {
			r.Fail(id, archive.Problem{What: id.String(), Why: "other commands keep changing the catalog; run this one again"})
			return nil
		})
	}
	c.changed, c.chooseAgain, c.awaiting, r.Stuck = false, false, 0, blocked
	if c.MaxBytes == 0 {
		c.archive.Expect(allCopies, allBytes)
		defer c.archive.Expect(0, 0)
	}
	err = c.work(ctx, todo, g)
	return (c.changed || c.chooseAgain) && !c.DryRun && !c.superseded(), err
}

// taskFor returns the work that a goal has for an item, which may be none. Upkeep waits while the item is short of copies.
func (c *copier) taskFor(g goal, it catalog.Item) task {
	t := c.newTask(g.aim, it)
	if leaving := leavingBy(c.settings, it); g.tidy && !t.owed && len(leaving) > 0 {
		return c.moveTask(it, leaving)
	}
	if !g.mend || t.hasWork() || slices.ContainsFunc(t.copies, func(c plan.Copy) bool { return c.Stays() && c.State != plan.Good }) {
		return t
	}
	staying, wanted := plan.Holders(t.copies, plan.Copy.Stays), g.aim.policy.Wanted(it)
	if wanted == 1 && g.aim.policy.Coding.IsShard(it) {
		return t
	}
	if g.tidy {
		if spared := c.pool.surplus(staying, wanted, c.TrimAll); len(spared) > 0 {
			return c.newTask(aim{policy: g.aim.policy, leaving: spared, optional: true, trimming: true}, it)
		}
	}
	if c.pool.spread(staying, wanted) == (plan.Spread{}) { // the wanted copies lie well, whatever a surplus does
		return t
	}
	request := plan.Request{Size: it.Size, Staying: staying, Barred: archive.HolderIDs(it)}
	old, misplaced := c.pool.misplaced(request, wanted)
	if !misplaced {
		return t
	}
	policy := g.aim.policy
	policy.Copies = len(request.Staying) // so that a surplus is kept
	return c.newTask(aim{policy: policy, leaving: []mesh.ProviderID{old}, optional: true, mending: true}, it)
}

// moveTask returns the work of an item's recorded moves. The archive's own moves do not refill a provider
// that it has just emptied. A volunteer is not kept waiting for that.
func (c *copier) moveTask(it catalog.Item, leaving []mesh.ProviderID) task {
	a := aim{policy: c.policy, leaving: leaving, optional: true, recorded: true}
	if !slices.ContainsFunc(leaving, func(p mesh.ProviderID) bool { return c.members.leaving[p] || c.over[p] > 0 }) {
		a.barred = c.pool.emptied
	}
	return c.newTask(a, it)
}

// leavingBy returns the holders that recorded moves take an item from.
func leavingBy(s *settings.Settings, it catalog.Item) (leaving []mesh.ProviderID) {
	for _, h := range it.Holders {
		if s.Leaves(h.Provider, it.ID) {
			leaving = append(leaving, h.Provider)
		}
	}
	return leaving
}

// rank puts the items with fewest good copies first, and upkeep last.
func (t task) rank() health.Rank {
	if !t.owed {
		return health.Rank{math.MaxInt}
	}
	return health.NeedOf(t.item, t.copies, t.step.Add).Rank()
}

// eachItem returns a function that visits the items of whichever version is then the newest.
func eachItem(a *archive.Archive) func(visit func(catalog.Item) error) error {
	return func(visit func(catalog.Item) error) error { return a.Version.Items(visit) }
}
