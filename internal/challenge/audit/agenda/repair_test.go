package agenda

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAClaimThatARepairOvertookPutsNoAccuserLast(t *testing.T) {
	for _, repaired := range []bool{false, true} {
		c := newCourt(t)
		a := c.agenda()
		c.hear(a, c.accuse(1, 0, c.claim(batch.Lost, testProviders)))
		refuted := c.due(a)[0]
		if a.Conclude(refuted, Refute); repaired {
			w := batch.Admission{Epoch: c.epoch, Catalog: batch.Withdrawal, Items: []mesh.ItemID{c.items[0].ID}}
			w.Sign(catalogtest.ProviderKey(0), c.Genesis.ID())
			c.hear(a, c.sign(2, 0, batch.Body{Admissions: batch.NewAdmissionList(w)}))
		}
		if last := a.screenedOut(refuted); last == repaired {
			t.Errorf("repaired is %v, and the accuser goes last: %v", repaired, last)
		}
	}
}
