package audit

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestACopyThatOnlyRelaysDenyIsUnavailableUntilItsDaemonAdmitsTheLoss(t *testing.T) {
	for _, itemsEach := range []int{1, 30} {
		withAdmissions(t, 4, itemsEach, 4, func(r *rig) {
			denied := r.items[0].ID
			r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Item == denied, mesh.BadData) }
			r.adjust = func(_ int, c *Config) { c.Transport.(*prober).relayed = true }
			r.startAll()
			for range 6 {
				r.verdict()
				if row := r.state.Loss(0, denied); row != nil && row.Lost || row == nil && r.table.Epoch > 2 {
					r.t.Fatalf("with %d copies, verdict %d has %+v", itemsEach, r.table.Epoch, row)
				}
			}
			r.ownUp([]mesh.ItemID{denied})
			r.verdict()
			if row := r.state.Loss(0, denied); row == nil || !row.Lost {
				r.t.Errorf("with %d copies, the admitted one is %+v", itemsEach, row)
			}
		})
	}
}
