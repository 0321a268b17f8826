package auditsim

import (
	"math"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const forever = time.Duration(math.MaxInt64)

// provider is how one provider answers the reads that reach it.
type provider struct {
	latency time.Duration
	// Its flaw lasts from from until to. A good provider has none.
	from, to time.Duration
	drops    float64 // share of requests
	shuns    set     // auditors that it never answers
	lost     mesh.ItemID
	onLost   mesh.Outcome
	metIn    mesh.Epoch // in which an honest challenge first met bad data for that copy
}

func (p *provider) good() bool { return p.from == p.to }

func (w *world) pickProviders() {
	for id := range providerCount {
		p := provider{latency: w.between(10*time.Millisecond, answerTime/5)}
		if id == providerCount-1 || w.chance(0.45) {
			w.providers = append(w.providers, p)
			continue
		}
		p.from, p.to = max(0, w.between(-w.start(2), w.start(epochs))), forever
		switch w.rand.IntN(6) {
		case 0:
			p.drops = 1
		case 1:
			p.drops, p.to = 1, p.from+w.between(time.Second, w.start(2))
		case 2:
			p.drops = 0.3
		case 3:
			p.drops = 0.15 * w.rand.Float64()
		case 4:
			p.shuns = set(w.rand.Uint64())
		default:
			p.lost, p.onLost = w.items[id].ID, []mesh.Outcome{mesh.BadData, mesh.NoAnswer}[w.rand.IntN(2)]
		}
		w.providers = append(w.providers, p)
		w.trace("provider %d: from %v to %v drops %.2f, shuns %b, lost one (%v)", id, p.from, p.to, p.drops, p.shuns, p.onLost)
	}
}

// serve returns what a read meets if it reaches the provider now.
func (w *world) serve(a mesh.AuditorID, t batch.Target) mesh.Outcome {
	switch p := &w.providers[t.Provider]; {
	case w.now < p.from || w.now >= p.to:
	case p.shuns.has(a) || w.chance(p.drops):
		return mesh.NoAnswer
	case t.Item == p.lost:
		return p.onLost
	}
	return mesh.Pass
}
