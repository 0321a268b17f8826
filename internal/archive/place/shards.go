package place

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This package only moves shards, from one provider to another. Package rebuild replaces those that are gone.

// Stripes returns a judge of the stripes in the archive's version, by a verdict and the archive's own knowledge.
// Whoever signs by it must hold the folder, and have just asked for the verdict.
func Stripes(a *archive.Archive, h *health.Health) (*health.Stripes, error) {
	patience, errPatience := lastPatience(a)
	wishes, errSettings := readSettings(a.Version)
	m, errMembers := readMembers(a)
	if err := cmp.Or(errPatience, errSettings, errMembers, a.Version.KeepItems()); err != nil {
		return nil, err
	}
	judge := WithOwnKnowledge(a, h).Judge(health.Policy{Patience: patience})
	return &health.Stripes{
		Judge: judge, Store: a.Store, Version: a.Version, Homes: m.homes(a.Version.Providers()), Leaves: wishes.Leaves,
		Await: func(ids []stripe.ID) { noteAwaited(a, ids) }, Awaited: readAwaited(a),
	}, nil
}

// shardStep is the step for a shard. It gets a second copy only to move, and only while one of its own can be read.
func shardStep(copies []plan.Copy) plan.Step {
	if !slices.ContainsFunc(copies, func(c plan.Copy) bool { return c.Leaving }) {
		return plan.Step{}
	}
	step := plan.Item(copies, 1)
	if !slices.ContainsFunc(copies, func(c plan.Copy) bool { return !c.State.Gone() }) {
		step.Add = 0
	}
	return step
}

// besideStripe returns, if an item is a shard, the request that keeps its new copy apart from the stripe's other shards.
// listed gives the items as they are now.
func besideStripe(coding *health.Coding, it catalog.Item, listed func(mesh.ItemID) (catalog.Item, error)) *plan.ShardRequest {
	s, index, isShard := coding.StripeOf(it)
	if !isShard {
		return nil
	}
	r := &plan.ShardRequest{Code: s.Code}
	for i, id := range s.Shards {
		if other, unlisted := listed(id); unlisted == nil && i != index {
			r.Holders = append(r.Holders, archive.HolderIDs(other)...)
		}
	}
	return r
}

// A shardGuard keeps one change from giving a home two shards of a stripe.
type shardGuard struct {
	archive *archive.Archive
	coding  *health.Coding
	homes   func() health.Homes
	edited  map[mesh.ItemID]catalog.Item
}

// admits reports whether a provider may be listed for an item.
func (g *shardGuard) admits(it catalog.Item, p mesh.ProviderID) bool {
	r := besideStripe(g.coding, it, func(id mesh.ItemID) (catalog.Item, error) {
		if edited, found := g.edited[id]; found {
			return edited, nil
		}
		return g.archive.Listed(id)
	})
	return r == nil || !g.homes().Shares(p, r.Holders)
}
