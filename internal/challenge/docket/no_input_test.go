package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A job with no input must not pass for one whose input the archive has dropped.
func TestOnlyARerunEndsTheHoldOnAJobWithNoInput(t *testing.T) {
	c := newRevisedCourt(t)
	j := c.jobOn(1).Job
	j.Input, j.InputSize, j.Tagged, j.Features = mesh.ItemID{}, 0, true, job.HasManifest
	held := job.Sign(catalogtest.ProviderKey(j.Provider), c.id, j, job.Digest{})
	if err := held.Countersign(c.Archive, c.id, c.epoch); err != nil {
		t.Fatal(err)
	}
	c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &held)), 2, 7, 0)
	for range 3 {
		if pay := c.settle().Providers[1].JobPay; pay == nil || !c.state.Holding(&held) {
			t.Fatalf("the verdict has %+v", pay)
		}
	}
	c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.RightJob, &held)), 2, 7, 0)
	if c.settle(); len(c.state.Holds) > 0 {
		t.Error("a re-run did not end the hold")
	}
}
