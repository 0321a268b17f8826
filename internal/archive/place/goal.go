package place

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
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
	// plan returns what an item lacks. It is as asked if the task needs no copy.
	plan func(*health.Health, catalog.Item) task
}

// reach makes copies until the newest signed version is as a goal asks, and signs what
// succeeded even if ctx ends. Other commands sign meanwhile, so that an upload proves
// nothing: each pass is followed by a new look at the catalog. Whatever is still short
// at the last look is in the report, as failed, deferred or outdated.
func reach(ctx context.Context, a *archive.Archive, g goal, how transfer.Copying) (*Copied, error) {
	c := newCopier(a, how)
	for pass := 0; ; pass++ {
		if g.prepare != nil {
			if err := g.prepare(); err != nil {
				return &c.report, err
			}
		}
		if again, err := c.pass(ctx, g, pass == maxPasses); err != nil || !again {
			return &c.report, err
		}
	}
}

// pass lists the items that are short, and works on them. It reports whether that
// has changed anything, so that they must be listed again.
func (c *copier) pass(ctx context.Context, g goal, giveUp bool) (again bool, err error) {
	if err := c.refresh(); err != nil {
		return false, err
	}
	plan, err := c.planner(g)
	if err != nil {
		return false, err
	}
	todo, short := newBacklog(c.archive.Dir), 0
	defer todo.close()
	err = g.each(func(it catalog.Item) error {
		if t := plan(it); t.need > 0 {
			short++
			return todo.add(it.ID, t.rank)
		}
		return nil
	})
	r := &c.report
	if err != nil || r.Failed.Count > 0 && short == r.Failed.Count+int(r.Deferred+r.Outdated) {
		return false, err // what the last pass failed at is not tried twice
	}
	r.Failed, r.Deferred, r.Outdated = archive.Listing[archive.Problem]{}, 0, 0
	if giveUp {
		return false, todo.each(func(id mesh.ItemID) error {
			r.Failed.Add(archive.Problem{What: id.String(), Why: "other commands keep changing the catalog; run this one again"})
			return nil
		})
	}
	before := c.uploads
	err = c.work(ctx, todo, plan)
	return c.uploads > before && !c.DryRun, err
}

// planner returns a goal's plan for this pass. Unless the verdict is late, it first
// finishes what late ones left undone.
func (c *copier) planner(g goal) (func(catalog.Item) task, error) {
	s := loadSuperseded(c.archive)
	if len(s) > 0 && !c.health.Late && !c.DryRun {
		if err := errors.Join(c.releaseSuperseded(g), c.archive.Close()); err != nil {
			return nil, err
		}
		if err := c.refresh(); err != nil {
			return nil, err
		}
		s = loadSuperseded(c.archive)
	}
	return func(it catalog.Item) task {
		t := g.plan(c.health, it)
		if c.health.Late || slices.ContainsFunc(t.replace, func(p mesh.ProviderID) bool { return s.unjudged(c.health, it, p) }) {
			t = s.addOnly(t)
		}
		return t
	}, nil
}

// latestHealth returns what is known of copies now. With no verdict, none is known to be bad.
func (c *copier) latestHealth() *health.Health {
	var h *health.Health
	if c.Verdict != nil {
		h = c.Verdict()
	}
	if h == nil {
		return health.Unaudited(c.archive)
	}
	now := *h
	now.Lost, now.Unavailable = maps.Clone(h.Lost), maps.Clone(h.Unavailable)
	maps.DeleteFunc(now.Unavailable, func(p health.Placed, _ mesh.Epoch) bool { return c.mended[p] })
	maps.DeleteFunc(now.Lost, func(p health.Placed, _ bool) bool { return c.mended[p] })
	return &now
}
