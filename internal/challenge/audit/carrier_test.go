package audit

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAProviderThatOwnsUpAgainIsNotFailedForItsCarriersFork(t *testing.T) {
	const forker, honest = 3, 4
	withAdmissions(t, 2, 100, 29, func(r *rig) {
		var gone []mesh.ItemID
		for i := range 14 {
			gone = append(gone, r.items[2*i].ID)
		}
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(r.now().After(r.at(1, 2)) && slices.Contains(gone, t.Item), mesh.BadData)
		}
		tips := make([]exam.Tips, len(r.runners))
		r.adjust = func(seat int, c *Config) {
			c.Tips = &tips[seat]
			c.Publish = func(b *batch.Batch) error {
				err := r.publish(b)
				if seat == forker && b.Epoch == 1 { // all hear it, and the verdict lacks it
					r.mu.Lock()
					defer r.mu.Unlock()
					delete(r.published, b.Origin())
				}
				return err
			}
		}
		ownUp := func(carrier int, epoch mesh.Epoch) {
			admission := batch.Admission{Epoch: epoch, Items: gone}
			admission.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
			if err := tips[carrier].Admit(admission, len(tips)); err != nil {
				r.t.Fatal(err)
			}
		}
		r.startAll()
		ownUp(forker, 1)
		if r.verdict(); len(r.lostItems()) > 0 || r.rows[0].Standing.Failed() {
			r.t.Fatalf("the first verdict has %d losses, and the row %+v", len(r.lostItems()), r.rows[0])
		}
		ownUp(honest, 2)
		if r.verdict(); len(r.lostItems()) != len(gone) || r.rows[0].Standing.Failed() {
			r.t.Errorf("the second verdict has %d losses, and the row %+v", len(r.lostItems()), r.rows[0])
		}
	})
}
