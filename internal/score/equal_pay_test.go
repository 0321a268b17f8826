package score_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/score"
	"github.com/auditmesh/auditmesh/internal/score/arith"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// A career is what befalls provider 0, beside a provider 1 that is always sound. Each epoch has a ledger of its own.
type career struct {
	*paidMesh
	rand                *rand.Rand
	off, empty, retired bool
	due                 mesh.Epoch // of its item
	epochs              []*workedEpoch
	storms              int
}

type workedEpoch struct {
	ledger reward.Ledger
	pay    *reward.Epoch
	row    verdict.ProviderRow
	off    bool
	// waits is set until a verified row or a retirement settles the epoch. An outage in that time may cost its pay.
	waits, atRisk bool
}

// befall makes one random thing happen, or nothing.
func (c *career) befall() {
	p := c.Version.Providers()[0]
	switch event := c.rand.IntN(9); {
	case event < 2:
		c.off = !c.off
	case event == 2:
		p.URL = fmt.Sprintf("http://moved-%d.example:7500", c.Last.Epoch)
		c.Change(c.t, catalog.Draft{Providers: []catalog.Provider{p}})
	case event < 5 && c.empty:
		c.admit()
	case event < 5:
		c.empty, c.retired = true, event == 3
		p.Retired = c.retired
		c.Change(c.t, catalog.Draft{Providers: []catalog.Provider{p}, Drop: []mesh.ItemID{c.items[0].ID}})
	}
}

// admit gives the provider its item back.
func (c *career) admit() {
	p, item := c.Version.Providers()[0], c.items[0]
	c.empty, c.retired, p.Retired = false, false, false
	c.due = c.Last.Epoch + 3
	item.Holders = []catalog.Holder{{Due: c.due}}
	c.Change(c.t, catalog.Draft{NotBefore: c.Last.Epoch, Providers: []catalog.Provider{p}, Items: catalog.Sorted(item)})
}

// work closes an epoch.
func (c *career) work(silent ...mesh.AuditorID) {
	c.Close(publishtest.Epoch{Silent: silent, Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
		if c.off && target.Provider == 0 {
			return mesh.NoAnswer
		}
		return mesh.Pass
	}})
	c.enter()
}

// workAfterABreak closes an epoch in whose first two slots no auditor asks anything.
func (c *career) workAfterABreak() {
	c.Close(publishtest.Epoch{Outcome: func(_ mesh.AuditorID, slot mesh.Slot, target batch.Target) mesh.Outcome {
		switch {
		case slot < 2:
			return mesh.NotAsked
		case c.off && target.Provider == 0:
			return mesh.NoAnswer
		}
		return mesh.Pass
	}})
	c.enter()
}

// storm has a sound provider return late, go unheard for an epoch, and then be audited again. It may leave or die meanwhile.
func (c *career) storm() {
	c.storms++
	c.Close(afterABreak(0))
	c.enter()
	if p := c.Version.Providers()[0]; c.rand.IntN(3) > 0 {
		c.empty, c.retired, p.Retired = true, true, true
		c.Change(c.t, catalog.Draft{Providers: []catalog.Provider{p}, Drop: []mesh.ItemID{c.items[0].ID}})
	}
	c.work(1, 2, 3)
	if late, unheard := c.epochs[len(c.epochs)-2].row, c.epochs[len(c.epochs)-1].row; !late.Disputed || late.Accusers != late.Reporters || unheard.Reporters > 1 {
		c.t.Errorf("a storm gave the rows %+v and %+v", late, unheard)
	}
	if c.off = c.rand.IntN(4) == 0; !c.off {
		c.work()
		return
	}
	// Auditors that come back from a break ask a silent provider's runs a second time, which Epoch.Outcome cannot say.
	c.Close(publishtest.Epoch{Results: func(_ mesh.AuditorID, slot mesh.Slot, runs int) []batch.Result {
		results := make([]batch.Result, runs)
		for run := range results {
			if run >= runs/2 {
				results[run] = batch.Passed
			} else if slot == 0 || slot == 9 {
				results[run] = batch.Result{End: mesh.NoAnswer}
			}
		}
		return results
	}})
	c.enter()
}

// settledIn reports whether the provider is in service, and passed its last epoch.
func (c *career) settledIn() bool {
	if len(c.epochs) == 0 || c.off || c.empty {
		return false
	}
	row := &c.epochs[len(c.epochs)-1].row
	return row.Verified() && row.Standing.Passes() && c.Last.Epoch > c.due
}

// enter enters the last epoch in every ledger. Those refuse shares that do not sum to one whole.
func (c *career) enter() {
	pay := c.lastEpoch()
	rows, now := pay.Rows, &workedEpoch{off: c.off, waits: true, pay: pay}
	if err := now.ledger.Add(pay); err != nil {
		c.t.Fatal(err)
	}
	for _, e := range c.epochs {
		e.ledger.Settle(pay)
	}
	now.row, c.epochs = rows[0], append(c.epochs, now)
	for _, e := range c.epochs {
		e.atRisk = e.atRisk || e.waits && c.off && rows[0].Runs > 0
		e.waits = e.waits && !rows[0].Verified()
	}
}

// careers plays seeded careers under some rules. In a quarter of their epochs, trouble leaves a pass unverified.
func careers(t *testing.T, rules uint64, trouble func(*career), check func(seed uint64, c *career)) {
	seeds := uint64(12)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds + seeds/3 { // The further seeds have storms.
		c := &career{paidMesh: newPaidMeshUnder(t, rules), rand: rand.New(rand.NewPCG(seed, 6))}
		for range 30 {
			if seed >= seeds && c.settledIn() {
				c.storm()
			}
			c.befall()
			if c.rand.IntN(4) == 0 {
				trouble(c)
			} else {
				c.work()
			}
		}
		if seed >= seeds && c.storms == 0 {
			t.Errorf("seed %d had no storm", seed)
		}
		c.off = false
		c.work()
		check(seed, c)
	}
}

// No later outage puts an epoch's pay at risk, and none of it waits. A storm's late return is paid for the three of its four challenges that passed.
func TestAProviderIsPaidLikeItsEqualsForEachEpochThatItServedAndForNoOther(t *testing.T) {
	shown := map[string]int{}
	trouble := func(c *career) {
		if c.rand.IntN(2) == 0 {
			c.work(2, 3)
		} else {
			c.workAfterABreak()
		}
	}
	careers(t, score.NewestRules, trouble, func(seed uint64, c *career) {
		for i, e := range c.epochs {
			own, other := e.row.Share, e.pay.Rows[1].Share
			want := other
			switch {
			case e.off || e.row.Challenges == 0:
				want = 0
			case e.row.Disputed:
				want = other * 3 / 4
			}
			if arith.Distance(own, want) > 1 || (other == 0) != (e.pay.Seen.Count() == 0) || slices.Max(e.pay.Held) > 0 || e.ledger.Waiting() {
				t.Errorf("seed %d: epoch %d pays %d beside %d for the row %+v", seed, i+1, own, other, e.row)
			}
			if own > 0 {
				shown[e.row.Standing.String()]++
				shown[fmt.Sprint("verified: ", e.row.Verified())]++
			}
		}
	})
	if shown["passing"] == 0 || shown["retired"] == 0 || shown["failed-rate"] == 0 || shown["verified: false"] == 0 {
		t.Errorf("the paid rows were only %v", shown)
	}
}

func TestUnderRules6AProviderIsPaidLikeItsEqualsOnceItsHeldPayIsSettled(t *testing.T) {
	budget, _ := reward.ParseAmount("1000")
	served := map[verdict.Standing]int{}
	careers(t, holdingRules, func(c *career) { c.work(2, 3) }, func(seed uint64, c *career) {
		for i, e := range c.epochs {
			payout, err := e.ledger.Split(budget)
			if err != nil || e.ledger.Waiting() {
				t.Fatalf("seed %d: epoch %d is not settled: %v", seed, i+1, err)
			}
			paid := payout.Payments
			if earned := !e.off && e.row.Challenges > 0; !earned && len(paid) != 1 || earned && !e.atRisk && (len(paid) != 2 || paid[0].Amount != paid[1].Amount) {
				t.Errorf("seed %d: epoch %d pays %v for the row %+v", seed, i+1, paid, e.row)
			} else if earned {
				served[e.row.Standing]++
			}
		}
	})
	if served[verdict.Passing] == 0 || served[verdict.Retired] == 0 {
		t.Errorf("the epochs served have only the standings %v", served)
	}
}
