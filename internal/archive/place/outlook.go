package place

import (
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A rehearsal reserves room as tasks would, until it ends.
type rehearsal struct {
	copier *copier
	tasks  []task
}

// finds reports whether all of a task's copies have a target, beside those of the tasks before it.
func (r *rehearsal) finds(t task) bool {
	t.tries = t.step.Add
	if t.chosen = r.copier.choose(t); len(t.chosen) < t.tries {
		r.copier.unreserve(t, t.chosen)
		return false
	}
	r.tasks = append(r.tasks, t)
	return true
}

func (r *rehearsal) end() {
	for _, t := range r.tasks {
		r.copier.unreserve(t, t.chosen)
	}
}

// An Outlook is what a repair would find, by the catalog and a verdict alone. It asks no provider, and changes nothing.
type Outlook struct {
	copier      *copier
	stuckExcess archive.Listing[archive.Problem]
}

// LookAhead returns the outlook for an archive's version.
func LookAhead(ctx context.Context, a *archive.Archive, j *health.Judge) (Outlook, error) {
	c := newPlanner(a, transfer.Copying{DryRun: true})
	c.health.Store(j.Health)
	c.policy = j.Policy
	if err := c.readWishes(); err != nil {
		return Outlook{}, err
	}
	c.networks.find(ctx, c.known)
	if err := c.fillPool(j.Health); err != nil {
		return Outlook{}, err
	}
	unknown, err := c.moveExcess()
	return Outlook{c, unknown}, err
}

// EachMoving visits the copies that moves, leavers and lower capacities are still to take away.
func (o Outlook) EachMoving(visit func(mesh.ProviderID, mesh.ItemID)) error {
	return EachMoving(o.copier.archive.Version, o.copier.settings, visit)
}

// Stuck lists the items that cannot get a copy or cannot move, with the reasons.
// It looks at some that are short of copies, and at the first archive.MaxListed that are to move.
func (o Outlook) Stuck(short []mesh.ItemID) (stuck archive.Listing[archive.Problem], err error) {
	c, room := o.copier, rehearsal{copier: o.copier}
	defer room.end()
	stuck = o.stuckExcess
	var moving archive.Listing[mesh.ItemID]
	if err := o.EachMoving(func(_ mesh.ProviderID, id mesh.ItemID) { moving.Add(id) }); err != nil {
		return stuck, err
	}
	err = EachOf(c.archive.Version, health.Distinct(append(moving.First, short...)), func(it catalog.Item) error {
		t := c.taskFor(goal{aim: aim{policy: c.policy}, tidy: true}, it)
		why := t.whyBlocked()
		if t.step.Add -= len(c.rewritable(t)); !room.finds(t) {
			why = errNoTarget.Error()
		}
		if why != "" {
			stuck.Add(c.problem(t, why))
		}
		return nil
	})
	return stuck, err
}

const whyNamesUnread = "the mesh has names that this folder has not read, and they may want more copies; run 'archive recover'"

// whyBlocked says why neither a new copy nor a verdict can end a recorded move, or returns "" if one may.
func (t task) whyBlocked() string {
	switch {
	case !t.aim.recorded || t.hasWork():
	case t.aim.numberUnknown():
		return whyNamesUnread
	case len(t.copies) == catalog.MaxHolders:
		return "too few of its copies are good, and it can list no more; release some"
	}
	return ""
}

// problem says why a task cannot be done, and for a recorded move whom that keeps waiting.
func (c *copier) problem(t task, why string) archive.Problem {
	if len(t.aim.barred) > 0 && why == errNoTarget.Error() {
		why += "; 'archive move' also tries those that were emptied in the last 7 days"
	}
	if t.aim.recorded {
		why = fmt.Sprintf("it cannot move off %q: %s", c.provider(t.aim.leaving[0]).Name, why)
	}
	return archive.Problem{What: t.item.ID.String(), Why: why}
}
