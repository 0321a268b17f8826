package attacks

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// caseProvider is a provider's conduct. It changes only between slots.
type caseProvider struct {
	id         mesh.ProviderID
	placements int
	runsJobs   bool   // and so has a key
	sizes      uint64 // if not 0, providers that share it have items of the same sizes
	itemBytes  uint64 // if not 0, the size of all its items but the tiny ones
	tiny       int    // how many of its first items have one KiB
	items      []catalog.Item

	drops     float64      // share of requests
	dropsFrom int          // the tick at which that begins
	shutsOut  int          // the seats below this get refusal, from slot shutFrom of each epoch
	shutFrom  int          //
	refusal   mesh.Outcome //
	losses    map[mesh.ItemID]*caseLoss
}

// caseLoss is a copy that is lost from some offset on.
type caseLoss struct {
	provider mesh.ProviderID
	item     mesh.ItemID
	from     uint64
	outcome  mesh.Outcome
	lost     int          // the tick at which it was lost
	hit      atomic.Int64 // 1 + the tick at which an honest challenge first met it, or 0
	listed   mesh.Epoch   // the first verdict that confirms it lost, or 0
	repaired mesh.Epoch   // the epoch at whose start it was repaired, or 0
}

func caseProviders(n int, like caseProvider) (providers []*caseProvider) {
	for range n {
		p := like
		providers = append(providers, &p)
	}
	return providers
}

// caseCatalog gives each provider its own items, of 4 KiB to 1 MiB spread evenly
// on a log scale. Most are far below the mean, and so are found only slowly.
func caseCatalog(r *rand.Rand, providers []*caseProvider) (listed []catalog.Provider, items []catalog.Item) {
	listed = catalogtest.Providers(len(providers))
	for id, p := range providers {
		p.id, p.losses = mesh.ProviderID(id), map[mesh.ItemID]*caseLoss{}
		if p.runsJobs {
			listed[id].RunsJobs, listed[id].Key = true, catalogtest.ProviderKey(p.id).Public().Sign
		}
		holders := []catalog.Holder{{Provider: p.id}}
		sizes := r
		if p.sizes != 0 {
			sizes = rand.New(rand.NewPCG(p.sizes, 0))
		}
		for n := range p.placements {
			itemID := mesh.Sum("case item", binary.BigEndian.AppendUint64(nil, r.Uint64()))
			size := cmp.Or(p.itemBytes, uint64(4096*math.Exp2(8*sizes.Float64())))
			if n < p.tiny {
				size = batch.ChunkBytes
			}
			p.items = append(p.items, catalog.Item{ID: mesh.ItemID(itemID), Size: size, Holders: holders})
		}
		items = append(items, p.items...)
	}
	slices.SortFunc(items, func(a, b catalog.Item) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return listed, items
}

// answer returns what an honest auditor's read meets, and the loss if it is one.
func (p *caseProvider) answer(a *caseAuditor, t batch.Target) (mesh.Outcome, *caseLoss) {
	if a.seat < p.shutsOut && a.m.tick%a.m.Genesis.Schedule.Slots >= p.shutFrom {
		return p.refusal, nil
	}
	if p.drops > 0 && a.m.tick >= p.dropsFrom && a.rand.Float64() < p.drops {
		return mesh.NoAnswer, nil
	}
	if loss := p.losses[t.Item]; loss != nil && a.m.tick >= loss.lost && loss.repaired == 0 && t.Offset+t.Length > loss.from {
		return loss.outcome, loss
	}
	return mesh.Pass, nil
}

// lose has a provider lose the last share of n copies that it never lost before.
// It stays silent on half of them, and gives bad data for the others.
func (m *caseMesh) lose(p *caseProvider, n int, share float64) (losses []*caseLoss) {
	for _, item := range p.items[len(p.losses):][:n] {
		loss := &caseLoss{
			provider: p.id, item: item.ID, from: uint64(float64(item.Size) * (1 - share)),
			outcome: []mesh.Outcome{mesh.NoAnswer, mesh.BadData}[m.rand.IntN(2)], lost: m.tick,
		}
		p.losses[item.ID], losses = loss, append(losses, loss)
	}
	return losses
}
