package inspector

import (
	"context"
	"math/rand/v2"

	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/pauses"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// groups shows a view to the planner of pauses.
type groups struct {
	*view
	entries []Entry
	random  *rand.Rand
}

func (g groups) Draw(p mesh.ProviderID) (_ pauses.Group, found bool) {
	c, found := g.drawCopy(p, g.random)
	if !found {
		return pauses.Group{}, false
	}
	return g.GroupOf(pauses.Copy{Provider: p, Item: c.Item, Size: c.Size})
}

func (g groups) GroupOf(c pauses.Copy) (_ pauses.Group, found bool) {
	group, ids := pauses.Group{Name: c.Item, Need: 1}, []mesh.ItemID{c.Item}
	s, _, isShard, err := stripe.ShardOf(g.Version, c.Item, c.Size)
	if err != nil {
		return group, false
	} else if isShard {
		group.Name, group.Need, ids = s.Shards[0], s.Code.K, s.Shards
	}
	err = g.Find(ids, func(_ int, it catalog.Item) {
		for _, h := range it.Holders {
			held := pauses.Copy{Provider: h.Provider, Item: it.ID, Size: it.Size, Owed: g.owes(it.ID, h), Obeys: g.mayPause(h.Provider, g.entries)}
			group.Copies = append(group.Copies, held)
			found = found || held.Provider == c.Provider && held.Item == c.Item && held.Owed
		}
	})
	return group, found && err == nil
}

func (g groups) Copies(p mesh.ProviderID) uint64 {
	held, _ := g.Holdings(p, g.health.Epoch)
	return held.Placements
}

func (g groups) AllCopies() uint64 { return g.Totals().Placements }

func (g groups) Urgency(p mesh.ProviderID) rule.Urgency {
	if !g.isTested(p, g.entries) {
		return 0
	}
	return g.entries[p].Urgency(g.conditions(p))
}

func (v *view) pauseTask(planned *pauses.Pause, tester *inspect.Tester, random *rand.Rand) *task {
	copyOf := func(c pauses.Copy) inspect.Copy {
		return inspect.Copy{At: v.source(c.Provider), Item: c.Item, Size: c.Size}
	}
	t, pause := &task{test: rule.Pause, planned: planned}, inspect.Pause{Need: max(planned.Need, 1), Chunks: rule.Chunks}
	for _, s := range planned.Subjects {
		subject := inspect.Subject{Copy: copyOf(s.Copy)}
		subject.Control, _ = v.drawCopy(s.Provider, random)
		pause.Subjects = append(pause.Subjects, subject)
		t.providers, t.items = append(t.providers, s.Provider), append(t.items, s.Item)
	}
	for _, c := range planned.Others {
		pause.Others = append(pause.Others, copyOf(c))
	}
	t.connections = pause.Connections()
	t.run = func(ctx context.Context) []inspect.Result {
		if planned.Knock {
			return []inspect.Result{tester.Knock(ctx, pause.Subjects[0].Copy)}
		}
		pause.Closed = t.closed
		return tester.Pause(ctx, pause)
	}
	return t
}
