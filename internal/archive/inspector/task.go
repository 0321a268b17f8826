package inspector

import (
	"context"
	"math/rand/v2"

	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A task is one test that is ready to run. Only a pause has several subjects.
type task struct {
	test      rule.Test
	providers []mesh.ProviderID
	items     []mesh.ItemID
	witness   mesh.ProviderID
	// connections is about how many it opens. A pause tells closed, unless that is nil, of those that it needs no longer.
	connections int
	closed      func(connections int)
	run         func(context.Context) []inspect.Result
}

func (t *task) observation(i int, r inspect.Result) rule.Observation {
	return rule.Observation{Test: t.test, Outcome: r.Outcome, Asked: r.Asked, Served: r.Served, Skipped: r.Skipped, Took: r.Took, Item: t.items[i], Witness: t.witness}
}

func (p *pause) task(tester *inspect.Tester) *task {
	t := &task{test: rule.Pause, providers: p.providers, connections: p.Connections()}
	for _, subject := range p.Subjects {
		t.items = append(t.items, subject.Item)
	}
	t.run = func(ctx context.Context) []inspect.Result {
		p.Closed = t.closed
		return tester.Pause(ctx, p.Pause)
	}
	return t
}

// task returns any test but a pause. It returns nil if the provider has no copy for it, or the mesh no witness.
func (v *view) task(tester *inspect.Tester, p mesh.ProviderID, test rule.Test, entries []Entry, random *rand.Rand) *task {
	c, found := v.drawCopy(p, random)
	_, _, c.Shard, _ = stripe.ShardOf(v.Version, c.Item, c.Size) // after an error it is read as a whole copy is
	t := &task{test: test, providers: []mesh.ProviderID{p}, items: []mesh.ItemID{c.Item}, connections: 1}
	var run func(context.Context) inspect.Result
	switch {
	case !found:
	case test == rule.Download:
		run = func(ctx context.Context) inspect.Result { return tester.Download(ctx, c, 0) }
	case test == rule.Hash:
		found = c.Size >= leastHashed && takesOrders(&v.Providers()[p])
		run = func(ctx context.Context) inspect.Result { return tester.Hash(ctx, c) }
	default:
		t.witness, found = v.drawWitness(p, entries, random)
		run = func(ctx context.Context) inspect.Result { return tester.Witness(ctx, c, v.source(t.witness), 0) }
	}
	if !found {
		return nil
	}
	t.run = func(ctx context.Context) []inspect.Result { return []inspect.Result{run(ctx)} }
	return t
}
