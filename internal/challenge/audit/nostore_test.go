package audit

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestTheOnlyCopyOfADaemonWithNoStoreIsNotLost(t *testing.T) {
	withRig(t, 4, 1, 10, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Provider == 0, mesh.BadData) }
		r.adjust = func(_ int, c *Config) { c.Transport.(*prober).noStore = true }
		r.startAll()
		for range 4 {
			r.verdict()
			for _, row := range r.state.Placements {
				if row.Confirmers > 0 {
					r.t.Fatalf("verdict %d has %+v", r.table.Epoch, row)
				}
			}
			r.expectFailed(0)
		}
	})
}
