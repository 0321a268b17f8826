package docket

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func newRevisedCourt(t *testing.T) *court {
	c := newCourt(t)
	c.Genesis.Charter.Params.Rules = mesh.DefaultParams().Rules
	return c
}

// jobOn returns the record of a job on item i, by its holder.
func (c *court) jobOn(i int) job.Record { return c.jobWithArg(i, "a") }

func (c *court) jobWithArg(i int, arg string) job.Record {
	j := c.record(c.items[i].Holders[0].Provider, arg).Job
	j.Input = c.items[i].ID
	rec := job.Sign(catalogtest.ProviderKey(j.Provider), c.id, j, job.Digest{})
	if err := rec.Countersign(c.Archive, c.id, c.epoch); err != nil {
		c.t.Fatal(err)
	}
	return rec
}

func holdsOneJob(pay *verdict.JobPay) bool { return pay != nil && *pay == verdict.JobPay{Jobs: 1} }

// placeOn makes providers the only holders of item i.
func (c *court) placeOn(t *testing.T, i int, holders ...catalog.Holder) {
	item := c.items[i]
	item.Holders = holders
	c.Version = c.Change(t, catalog.Draft{Items: catalog.Sorted(item)})
}

func TestAHoldEndsInPayOnceTheArchiveDropsAnInputThatWasAnothersToHold(t *testing.T) {
	c := newRevisedCourt(t)
	held := c.jobOn(1)
	c.placeOn(t, 1, catalog.Holder{Provider: 2})
	c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &held)), 2, 7, 0)
	c.carryJobs(0, held)
	pay := c.settle().Providers[1].JobPay
	c.Version = c.Change(t, catalog.Draft{Drop: []mesh.ItemID{held.Input}})
	if !holdsOneJob(pay) || !holdsOneJob(c.settle().Providers[1].JobPay) || c.settle().Providers[1].JobPay != nil {
		t.Errorf("%+v was held, and the state keeps %v", pay, c.state.HeldJobs)
	}
}

func TestAJobWhoseInputIsAlreadyDroppedIsNotHeld(t *testing.T) {
	c := newRevisedCourt(t)
	rec := c.jobOn(1)
	c.Version = c.Change(t, catalog.Draft{Drop: []mesh.ItemID{rec.Input}})
	c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &rec)), 2, 7, 0)
	c.carryJobs(0, rec)
	if pay := c.settle().Providers[1].JobPay; pay != nil {
		t.Errorf("%+v is held", pay)
	}
}

func TestOnlyARerunFreesAProviderThatWithheldItsOwnCopy(t *testing.T) {
	for _, how := range []struct {
		rules                 uint64
		releasedFirst, served bool
	}{{4, false, false}, {4, true, false}, {4, false, true}, {5, false, false}, {5, true, false}, {5, false, true}} {
		c := newCourt(t)
		c.Genesis.Charter.Params.Rules = how.rules
		held := c.jobOn(1)
		c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &held)), 2, 7, 0)
		c.carryJobs(0, held)
		if c.settle(); how.releasedFirst {
			c.placeOn(t, 1)
			c.settle()
		}
		c.Version = c.Change(t, catalog.Draft{Drop: []mesh.ItemID{held.Input}})
		if c.settle(); how.served {
			c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.RightJob, &held)), 2, 7, 0)
		}
		forfeited := false
		for range c.Genesis.Charter.Params.CheatEpochs + 2*Lifetime {
			pay := c.settle().Providers[1].JobPay
			forfeited = forfeited || pay != nil && pay.Forfeits
		}
		waits := !how.served && how.rules >= 5
		if forfeited != (!how.served && !waits) || len(c.state.Holds) > 0 != waits || len(c.state.HeldJobs) > 0 != waits {
			t.Errorf("%+v: forfeited is %v, and the state keeps %v", how, forfeited, c.state.HeldJobs)
		}
	}
}

func TestFAuditorsNeitherHoldNorFreePayAndOnlyRules4ForfeitItInTime(t *testing.T) {
	t.Run("rules 4", func(t *testing.T) { testHoldWithNoRerun(t, 4) })
	t.Run("rules 5", func(t *testing.T) { testHoldWithNoRerun(t, 5) })
}

func testHoldWithNoRerun(t *testing.T, rules uint64) {
	c := newCourt(t)
	c.Genesis.Charter.Params.Rules = rules
	held, slandered := c.jobOn(1), c.jobOn(2)
	c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &held)), 2, 4, 3)
	c.vote(c.accuse(8, 1, batch.ClaimOnJob(batch.Unserved, &slandered)), 3, 3, 0)
	c.carryJobs(0, held, slandered)
	if found := c.settle().Providers; !holdsOneJob(found[1].JobPay) || found[2].JobPay != nil || found[1].OutUntil != 0 {
		t.Fatalf("the findings are %+v", found[1:3])
	}
	for key := range c.state.Sections()[verdict.Cases].All() {
		if key[0] != catalogRow && key[0] != jobsRow {
			t.Errorf("row %x is in the section where earlier releases refuse it", key)
		}
	}
	forfeited := false
	for range c.Genesis.Charter.Params.CheatEpochs + 2*Lifetime {
		c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.RightJob, &held)), 2, 3, 0)
		pay := c.settle().Providers[1].JobPay
		if forfeited = forfeited || pay != nil && pay.Forfeits; !forfeited && !holdsOneJob(pay) {
			t.Fatalf("verdict %d has %+v", c.epoch-1, pay)
		}
	}
	if forfeited != (rules == 4) || len(c.state.Holds)+len(c.state.HeldJobs) > 0 == forfeited {
		t.Errorf("the state keeps %v and %v", c.state.Holds, c.state.HeldJobs)
	}
}

func TestNoJobThatCountedLongAgoHoldsPayOrBarsAgain(t *testing.T) {
	c := newRevisedCourt(t)
	c.Genesis.Charter.Params.CheatEpochs = 1
	old, uncounted := c.jobOn(1), c.jobOn(2)
	c.carryJobs(0, old)
	for range Lifetime {
		c.settle()
	}
	bars := 0
	for range 2 * job.CountedWithin {
		c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &old)), 2, 7, 0)
		c.vote(c.accuse(8, 1, batch.ClaimOnJob(batch.WrongJob, &uncounted)), 3, 7, 0)
		if c.settle().Providers[2].OutUntil != 0 {
			bars++
		}
		if len(c.state.Holds) > 0 {
			t.Fatalf("verdict %d holds a job of epoch 1", c.epoch-1)
		}
	}
	if bars != 1 {
		t.Errorf("one wrong result gave %d bars", bars)
	}
}

func TestDroppingItsInputDoesNotEndAHoldersHold(t *testing.T) {
	c := newRevisedCourt(t)
	held := c.jobOn(1)
	c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &held)), 2, 7, 0)
	c.carryJobs(0, held)
	c.settle()
	c.Version = c.Change(t, catalog.Draft{Drop: []mesh.ItemID{held.Input}})
	for range 3 {
		c.settle()
	}
	if _, listed, err := c.Version.Item(held.Input); err != nil || listed || !holdsOneJob(c.settle().Providers[1].JobPay) {
		t.Fatalf("the hold has ended, or the item is still listed: %v", err)
	}
}

func TestHeldPayIsForfeitedOnceTheArchiveGivesUpAnInputThatItsHolderLost(t *testing.T) {
	c := newRevisedCourt(t)
	held := c.jobOn(1)
	c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &held)), 2, 7, 0)
	c.vote(c.accuse(8, 1, c.claim(batch.Lost, 1)), 3, 7, 0)
	c.carryJobs(0, held)
	for range 3 {
		if pay := c.settle().Providers[1].JobPay; !holdsOneJob(pay) {
			t.Fatalf("while the copy may be restored, the verdict has %+v", pay)
		}
	}
	c.Version = c.Change(t, catalog.Draft{Drop: []mesh.ItemID{held.Input}})
	if pay := c.settle().Providers[1].JobPay; pay == nil || !pay.Forfeits || c.settle().Providers[1].JobPay != nil {
		t.Errorf("the verdict has %+v, and the state keeps %v", pay, c.state.HeldJobs)
	}
}

func TestARetiredProviderForfeitsHeldPayIfNobodyHoldsTheInput(t *testing.T) {
	c := newRevisedCourt(t)
	held := c.jobOn(1)
	c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &held)), 2, 7, 0)
	c.carryJobs(0, held)
	c.settle()
	var dropped []mesh.ItemID
	for _, item := range c.items {
		if _, holds := item.Holder(held.Provider); holds {
			dropped = append(dropped, item.ID)
		}
	}
	c.Version = c.Change(t, catalog.Draft{Drop: dropped})
	if pay := c.settle().Providers[1].JobPay; !holdsOneJob(pay) {
		t.Fatalf("while it can still serve the input, the verdict has %+v", pay)
	}
	retired := c.Version.Providers()[1]
	retired.Retired = true
	c.Version = c.Change(t, catalog.Draft{Providers: []catalog.Provider{retired}})
	if pay := c.settle().Providers[1].JobPay; pay == nil || !pay.Forfeits || len(c.state.Holds)+len(c.state.HeldJobs) > 0 {
		t.Errorf("the verdict has %+v, and the state keeps %v", pay, c.state.HeldJobs)
	}
}

// A provider's first job is held. It goes on taking jobs, and auditors find held ones right at random times.
func TestHeldPayIsFreedOnlyAndAlwaysOnceEveryDrawnJobIsRerun(t *testing.T) {
	for seed := range uint64(5) {
		c, r := newRevisedCourt(t), rand.New(rand.NewPCG(seed, 0))
		first := c.jobOn(1)
		c.carryJobs(0, first)
		c.settle()
		c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &first)), 2, 7, 0)
		var firstAdded []job.Record
		for jobs := 0; ; {
			added := make([]job.Record, 1+r.IntN(4))
			for i := range added {
				added[i] = c.jobWithArg(1, fmt.Sprint(jobs+i))
			}
			c.carryJobs(0, append(added, c.jobWithArg(2, fmt.Sprint(jobs)))...)
			before := c.state.Holds
			unjudged := before
			if len(before) > 0 && r.IntN(2) == 0 {
				c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.RightJob, &before[0].Record)), 2, 7, 0)
				unjudged = before[1:]
			}
			found := c.settle().Providers
			if slices.ContainsFunc(unjudged, func(h Hold) bool { return !c.state.Holding(&h.Record) }) || found[2].JobPay != nil {
				t.Fatalf("seed %d: a hold ended with no re-run, or another provider's pay is held", seed)
			}
			if jobs == 0 {
				firstAdded = added
			} else if jobs == len(firstAdded) && !c.holdsAny(firstAdded) {
				t.Fatalf("seed %d: no job of the first verdict is drawn", seed)
			}
			jobs += len(added)
			pay := found[1].JobPay
			if pay == nil && len(before)+len(c.state.Holds) == 0 {
				break
			}
			if pay == nil || *pay != (verdict.JobPay{Jobs: uint32(jobs)}) || c.epoch > 100 {
				t.Fatalf("seed %d: after %d jobs, verdict %d has %+v", seed, jobs, c.epoch-1, pay)
			}
		}
	}
}

func TestALiarCannotSteerTheDrawOfHeldJobsBySigningItsBatchAnew(t *testing.T) {
	const liar = 0
	c := newRevisedCourt(t)
	first := c.jobOn(1)
	c.carryJobs(1, first)
	c.settle()
	c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &first)), 2, 7, 0)
	jobs := make([]job.Record, 20)
	for i := range jobs {
		jobs[i] = c.jobWithArg(1, fmt.Sprint(i))
	}
	c.carryJobs(1, jobs...)
	c.settle()
	c.carryJobs(1)
	var want []Hold
	for i := range jobs {
		try := *c
		try.carryJobs(liar, jobs[i], c.jobWithArg(2, fmt.Sprint(i)))
		try.settle()
		if i == 0 {
			want = try.state.Holds
		}
		if len(want) < 2 || slices.CompareFunc(try.state.Holds, want, CompareHolds) != 0 {
			t.Fatalf("version %d of the liar's batch changes the %d holds", i, len(want))
		}
	}
}

func (c *court) holdsAny(records []job.Record) bool {
	return slices.ContainsFunc(records, func(rec job.Record) bool { return c.state.Holding(&rec) })
}

// Half of a cheat's results are wrong, and only a liar has their records. It signs last: it computes
// the verdict, and leaves out each record that would be held. Two fair draws catch three cheats in four.
func TestALiarThatAloneHasRecordsCannotLeaveOutThoseThatAreDrawn(t *testing.T) {
	const liar, runs, each = 0, 40, 10
	start := newRevisedCourt(t)
	caught := 0
	for run := range runs {
		first := start.jobWithArg(1, fmt.Sprint("first", run))
		start.carryJobs(1, first)
		start.settle() // so that each run has other seeds
		c := *start
		c.vote(c.accuse(9, 1, batch.ClaimOnJob(batch.Unserved, &first)), 2, 7, 0)
		var right, wrong []job.Record
		for i := range each {
			right = append(right, c.jobWithArg(1, fmt.Sprint("right", i)))
			wrong = append(wrong, c.jobWithArg(1, fmt.Sprint("wrong", i)))
		}
		c.carryJobs(1, right...)
		for {
			try := c
			try.carryJobs(liar, wrong...)
			try.settle()
			if !try.holdsAny(wrong) {
				c = try
				break
			}
			wrong = slices.DeleteFunc(wrong, func(rec job.Record) bool { return try.state.Holding(&rec) })
		}
		c.carryJobs(1)
		c.carryJobs(2)
		c.settle()
		if c.holdsAny(wrong) {
			caught++
		}
	}
	t.Logf("a wrong result is held in %d of %d runs", caught, runs)
	if caught <= runs/2 {
		t.Error("cheating pays")
	}
}
