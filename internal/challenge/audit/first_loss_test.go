package audit

import (
	"slices"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// One run leaves an auditor two reads a slot, and no other auditor is likely to meet these two copies.
func TestAFirstLossIsInTimeAlthoughItsControlIsLostToo(t *testing.T) {
	onTightRig(t, func(r *rig) {
		var mu sync.Mutex
		var silent []mesh.ItemID
		asked := map[batch.Target]bool{}
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			mu.Lock()
			defer mu.Unlock()
			if seat == 0 && len(silent) < 2 && r.now().After(r.at(2, 5)) && !asked[t] && !slices.Contains(silent, t.Item) { // a spot check repeats a read
				silent = append(silent, t.Item)
			}
			asked[t] = true
			return outcomeIf(slices.Contains(silent, t.Item), mesh.NoAnswer)
		}
		r.startAll()
		r.verdict()
		r.verdict()
		mu.Lock()
		defer mu.Unlock()
		if r.state.Loss(0, silent[0]) == nil {
			r.t.Errorf("the verdict has %+v", r.state.Placements)
		}
	})
}
