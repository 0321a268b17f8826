package audit

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAtMostThreeTimesAPlanArrivesInASlot(t *testing.T) {
	const providers, plan = 8, 7
	most := 0
	withRig(t, providers, 300, 1, func(r *rig) {
		var mu sync.Mutex
		arrived := map[[2]int]int{} // by provider and slot
		r.delay(func(batch.Target) time.Duration { return rigAnswer * 2 / 5 })
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			mu.Lock()
			defer mu.Unlock()
			arrived[[2]int{int(t.Provider), int(r.now().Sub(r.at(1, 0)) / r.schedule.SlotLength())}]++
			return outcomeIf(t.Item[9] < 20, mesh.BadData)
		}
		r.startAll()
		for range 6 {
			r.verdict()
		}
		mu.Lock()
		defer mu.Unlock()
		most = slices.Max(slices.Collect(maps.Values(arrived)))
	})
	if most > LoadFactor*plan || most <= 2*plan {
		t.Errorf("%d reads arrived in the fullest slot, for a plan of %d", most, plan)
	}
}
