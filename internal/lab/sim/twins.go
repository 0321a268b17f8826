package sim

import (
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// twins runs two machines with one key, each facing its own half of the mesh.
// Between them they sign two versions of batches, seals, votes and roots. All
// twins divide the mesh alike, and anew in each epoch of the storm.
func twins(p *process) {
	w := p.w
	other := w.spawn(p.id)
	other.liar = true
	for side, twin := range []*process{p, other} {
		twin.shuns = func(q *process) bool { return w.sideOf(q) != side }
	}
	// A fork is soon proved. Without one, twins show only in what they vote for.
	if w.chance(0.5) {
		other.submit = func(b *batch.Batch) {
			h := b.Header
			h.Catalog += 1 << 32
			other.submitAtCutoff(other.signBatch(h))
		}
	} else {
		p.submit = p.submitAtCutoff
	}
	for t := epochLength; t <= w.Storm; t += epochLength {
		w.at(t, w.reconnect)
	}
}

func (w *world) sideOf(q *process) int {
	if twins := w.byID[q.id]; len(twins) > 1 {
		if q == twins[0] {
			return 0
		}
		return 1
	}
	phase := mesh.Epoch(min(w.now, w.Storm) / epochLength)
	// Any cheap mix of the three will do, as long as it is repeatable.
	mixed := (w.Seed*31 + uint64(phase)*17 + 1) * (uint64(q.id)*2 + 1) * 0x9e3779b97f4a7c15
	return int(mixed >> 63)
}
