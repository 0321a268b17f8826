package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAHoldEndsOnceMoreThanFAuditorsListAPartOfItsJobAsMissing(t *testing.T) {
	for _, how := range []struct {
		part              batch.JobPart
		dropped           bool
		listers, refuters int
		ends              bool
	}{
		{batch.JobInput, true, 4, 0, true},
		{batch.JobInput, true, 3, 0, false},
		{batch.JobInput, true, 4, 4, false},
		{batch.JobInput, false, 7, 0, false},
		{batch.JobModule, false, 4, 0, true},
		{batch.JobModule, false, 3, 0, false},
	} {
		c := newRevisedCourt(t)
		held := c.jobOn(1)
		claim := batch.ClaimOnJob(batch.Unserved, &held)
		c.vote(c.accuse(9, 1, claim), 2, 7, 0)
		c.carryJobs(0, held)
		if c.settle(); how.dropped {
			c.Version = c.Change(t, catalog.Draft{Drop: []mesh.ItemID{held.Input}})
		}
		for range Lifetime {
			c.settle()
		}
		c.vote(c.accuse(9, 1, claim), 2, 0, how.refuters)
		var body batch.Body
		body.SetMissing([]batch.Missing{{Job: ShortID(held.ID()), Part: how.part}})
		for author := range how.listers {
			for slot := range mesh.Slot(2) { // an auditor counts once
				h := batch.Header{Version: batch.V5, Epoch: c.epoch, Slot: 3 + slot, Author: mesh.AuditorID(author)}
				c.batches = append(c.batches, batch.Sign(c.Auditors[author], c.id, h, body))
			}
		}
		pay := c.settle().Providers[1].JobPay
		if pay.Forfeits != how.ends || len(c.state.Holds) == 0 != how.ends || c.settle().Providers[1].JobPay == nil != how.ends {
			t.Errorf("%+v: the verdict has %+v, and %d holds", how, pay, len(c.state.Holds))
		}
	}
}
