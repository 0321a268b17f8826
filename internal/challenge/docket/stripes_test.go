package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

func TestHeldPayIsNotForfeitedWhileTheInputLiesInAStripe(t *testing.T) {
	c := newRevisedCourt(t)
	held := c.jobOn(1)
	c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &held)), 2, 7, 0)
	c.vote(c.accuse(8, 1, c.claim(batch.Lost, 1)), 3, 7, 0)
	c.carryJobs(0, held)
	c.settle()
	converted := c.items[1]
	converted.Holders = nil
	d := catalog.Draft{Items: catalog.Sorted(converted), Charter: c.Genesis.Charter}
	stripe.PutLayout(&d, converted.ID, stripe.Layout{{Length: stripe.StoredSize(converted.Size)}})
	c.Version = c.Change(t, d)
	if pay := c.settle().Providers[1].JobPay; !holdsOneJob(pay) {
		t.Errorf("while auditors can still fetch the input, the verdict has %+v", pay)
	}
}
