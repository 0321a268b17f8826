package inspector

import (
	"context"
	"math/rand/v2"

	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/pauses"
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
	planned   *pauses.Pause // nil for other tests
	// reported says that a reader has asked for it. The provider could have done that itself.
	reported bool
	// connections is about how many it opens. A pause tells closed, unless that is nil, of those that it needs no longer.
	connections int
	closed      func(connections int)
	run         func(context.Context) []inspect.Result
}

func (t *task) observation(i int, r inspect.Result) rule.Observation {
	return rule.Observation{
		Test: t.test, Outcome: r.Outcome, Awake: r.Awake, Asked: r.Asked, Served: r.Served, Took: r.Took, Skipped: r.Skipped, Stalled: r.Stalled,
		Foreseen: t.reported || t.planned != nil && t.planned.Subjects[i].Repeated, Item: t.items[i], Witness: t.witness,
	}
}

// task returns any test but a pause. It returns nil if the provider has no copy for it, or the mesh no witness.
// length is that of a download, or 0 for the usual one.
func (v *view) task(tester *inspect.Tester, p mesh.ProviderID, test rule.Test, length uint64, entries []Entry, random *rand.Rand) *task {
	c, found := v.drawCopy(p, random)
	_, _, c.Shard, _ = stripe.ShardOf(v.Version, c.Item, c.Size) // after an error it is read as a whole copy is
	t := &task{test: test, providers: []mesh.ProviderID{p}, items: []mesh.ItemID{c.Item}, connections: 1}
	var run func(context.Context) inspect.Result
	switch {
	case !found:
	case test == rule.Download:
		run = func(ctx context.Context) inspect.Result { return tester.Download(ctx, c, length) }
	case test == rule.Hash:
		found = c.Size >= leastHashed && takesOrders(&v.Providers()[p])
		run = func(ctx context.Context) inspect.Result { return tester.Hash(ctx, c) }
	default:
		t.witness, found = v.drawWitness(p, entries, random)
		run = func(ctx context.Context) inspect.Result { return tester.Witness(ctx, c, v.source(t.witness), length) }
	}
	if !found {
		return nil
	}
	t.run = func(ctx context.Context) []inspect.Result { return []inspect.Result{run(ctx)} }
	return t
}
