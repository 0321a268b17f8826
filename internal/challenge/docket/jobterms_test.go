package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// settleWith is settle, with the input changed by edit.
func (c *court) settleWith(edit func(*Input)) {
	in := c.input()
	edit(&in)
	found, err := Settle(in)
	if err == nil {
		c.state, err = Load(verdict.NewTable(verdict.Header{}, found.State.Sections()))
	}
	if err != nil {
		c.t.Fatal(err)
	}
	c.epoch, c.batches = c.epoch+1, nil
}

func TestALateRecordCountsIfItWasDueBeforeItsClientWasRemoved(t *testing.T) {
	for _, rules := range []uint64{6, 7} {
		checkLateRecordOfRemovedClient(t, newCourtUnder(t, rules))
	}
}

func newCourtUnder(t *testing.T, rules uint64) *court {
	c := newCourt(t)
	c.Genesis.Charter.Params.Rules = rules
	return c
}

func checkLateRecordOfRemovedClient(t *testing.T, c *court) {
	c.settle()
	before, next := c.record(1, "a"), *c.Genesis.Charter
	next.Archive[0]++
	c.settleWith(func(in *Input) { in.NextCharter = &next })
	after := c.record(2, "a")
	c.Genesis.Charter = &next
	for _, want := range []uint32{1, 0} {
		c.carryJobs(0, before, after)
		if !c.Genesis.Charter.Rules().EndsFormerClients { // Rules 6 believe no single auditor about a removed client.
			c.carryJobs(1, before, after)
		}
		if found := c.settle().Providers; found[1].Jobs != want || found[2].Jobs > 0 {
			t.Errorf("verdict %d counts %d jobs from before the removal, and %d from after", c.epoch-1, found[1].Jobs, found[2].Jobs)
		}
	}
	for range job.CountedWithin {
		c.settle()
	}
	if len(c.state.Former) > 0 {
		t.Error("the key is listed for good")
	}
}

// backdated returns how many jobs count, if so many auditors each carry twice a record that a removed key has backdated, under rules 6.
func backdated(t *testing.T, liars int) uint32 {
	c := newCourtUnder(t, 6)
	c.settle()
	rec, next := c.record(1, "a"), *c.Genesis.Charter
	next.Archive[0]++
	c.settleWith(func(in *Input) { in.NextCharter = &next })
	c.Genesis.Charter = &next
	for liar := range liars {
		c.carryJobs(liar, rec, rec)
	}
	return c.settle().Providers[1].Jobs
}

func TestARemovedKeyAndOneLiarGetNothingPaidUnderRules6(t *testing.T) {
	if jobs := backdated(t, 1); jobs > 0 {
		t.Errorf("%d jobs count", jobs)
	}
	for auditors := 4; auditors < 10; auditors++ {
		if needed := CarriersAfterRemoval(auditors); needed <= mesh.Faulty(auditors) || needed > job.Witnesses {
			t.Errorf("%d auditors need %d carriers", auditors, needed)
		}
	}
}

func TestThinVerdictsNeitherAgeAJobNorLetItBarTwice(t *testing.T) {
	for _, convicted := range []bool{false, true} {
		c := newRevisedCourt(t)
		rec := c.jobOn(1)
		claim := batch.ClaimOnJob(batch.WrongJob, &rec)
		if c.carryJobs(0, rec); convicted {
			c.vote(c.accuse(9, 1, claim), 2, 7, 0)
		}
		c.settle()
		for range 2 * job.CountedWithin {
			c.settleWith(func(in *Input) { in.AfterThin = true })
		}
		c.vote(c.accuse(9, 1, claim), 2, 7, 0)
		if barred := c.settle().Providers[1].OutUntil != 0; barred == convicted {
			t.Errorf("convicted before: %v; barred now: %v", convicted, barred)
		}
		if c.settle(); c.state.Timely(&claim, c.epoch, c.Genesis.Charter) {
			t.Error("the job can be claimed after two more verdicts that are not thin")
		}
	}
}

func TestAHoldEndsOnceItsDroppedInputIsMissingByMoreThanFVotesUnderRules6(t *testing.T) {
	for _, how := range []struct {
		dropped bool
		told    int
	}{{true, 4}, {true, 3}, {false, 7}} {
		c := newCourtUnder(t, 6)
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
		on := c.accuse(9, 1, claim)
		for author := range 7 {
			v := batch.Votes{Origin: on.Origin(), Confirmed: 1, Tag: batch.NewTag(batch.Seed(c.Auditors[author], c.id, c.epoch, 2), on.ID())}
			if author < how.told {
				v.Silent = 1
			}
			h := batch.Header{Version: batch.V3, Epoch: c.epoch, Slot: 2, Author: mesh.AuditorID(author)}
			c.batches = append(c.batches, batch.Sign(c.Auditors[author], c.id, h, batch.Body{Evidence: batch.Evidence{Votes: batch.NewVoteList([]batch.Votes{v})}}))
		}
		ends, pay := how.dropped && how.told > 3, c.settle().Providers[1].JobPay
		if pay.Forfeits != ends || len(c.state.Holds) == 0 != ends || c.settle().Providers[1].JobPay == nil != ends {
			t.Errorf("%+v: the verdict has %+v, and %d holds", how, pay, len(c.state.Holds))
		}
	}
}
