package audit

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestDamageThatIsReportedBeforeAuditorsReachTheProviderIsMarked(t *testing.T) {
	for _, epochs := range []int{1, 6} {
		reportWhileOff(t, epochs)
	}
}

// reportWhileOff keeps the provider off for so many verdicts after the report.
func reportWhileOff(t *testing.T, epochs int) {
	withRig(t, 4, 6, 12, func(r *rig) {
		item := r.items[0]
		damaged := batch.Target{Provider: item.Holders[0].Provider, Item: item.ID, Size: item.Size}.Around(0, 2) // no challenge or sweep reads just this
		var back atomic.Bool
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			if t.Provider == damaged.Provider && !back.Load() {
				return mesh.NoAnswer
			}
			return outcomeIf(t == damaged, mesh.BadData)
		}
		r.startAll()
		r.verdict()
		time.Sleep(3 * r.schedule.SlotLength())
		must(0, r.runners[3].config.Tips.Damaged(docket.ClaimOn(batch.Lost, damaged)))
		for range epochs {
			r.verdict()
		}
		back.Store(true)
		for range 3 {
			r.verdict()
		}
		if row := r.state.Loss(damaged.Provider, item.ID); row == nil || !row.Lost {
			r.t.Errorf("after %d epochs off, the copy has the row %+v", epochs, row)
		}
	})
}
