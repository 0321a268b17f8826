package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A daemon refuses a withdrawn input while the catalog in force still lists its copy, so auditors hold its jobs on that input.
func TestAHoldersHoldEndsInPayOnceTheRootWithdrawsItsInput(t *testing.T) {
	c := newRevisedCourt(t)
	held := c.jobOn(1)
	c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &held)), 2, 7, 0)
	c.carryJobs(0, held)
	if pay := c.settle().Providers[1].JobPay; !holdsOneJob(pay) || !c.state.Holds[0].Owed {
		t.Fatalf("the verdict has %+v, and the holds are %+v", pay, c.state.Holds)
	}
	d := catalog.Draft{Drop: []mesh.ItemID{held.Input}, Charter: c.Genesis.Charter}
	withdrawal.Put(&d, 0, withdrawal.Notice{Reason: "consent revoked", Items: d.Drop})
	c.Version = c.Change(t, d)
	if pay := c.settle().Providers[1].JobPay; len(c.state.Holds) > 0 || !holdsOneJob(pay) {
		t.Fatalf("the verdict has %+v, and %d holds are left", pay, len(c.state.Holds))
	}
	if pay := c.settle().Providers[1].JobPay; pay != nil {
		t.Errorf("the next verdict has %+v", pay)
	}
}
