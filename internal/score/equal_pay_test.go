package score_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// A career is what befalls provider 0, beside a provider 1 that is always sound. Each epoch has a ledger of its own.
type career struct {
	*paidMesh
	rand                *rand.Rand
	off, empty, retired bool
	epochs              []*workedEpoch
}

type workedEpoch struct {
	ledger reward.Ledger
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
	item.Holders = []catalog.Holder{{Due: c.Last.Epoch + 3}}
	c.Change(c.t, catalog.Draft{NotBefore: c.Last.Epoch, Providers: []catalog.Provider{p}, Items: catalog.Sorted(item)})
}

// work closes an epoch, and enters it in every ledger. Those refuse shares that do not sum to one whole.
func (c *career) work(silent ...mesh.AuditorID) {
	c.Close(publishtest.Epoch{Silent: silent, Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
		if c.off && target.Provider == 0 {
			return mesh.NoAnswer
		}
		return mesh.Pass
	}})
	rows, err := c.Last.ProviderRows()
	held, heldErr := c.Last.HeldShares()
	now := &workedEpoch{off: c.off, waits: true}
	if err := errors.Join(err, heldErr, now.ledger.Add(c.Last.Epoch, c.Genesis.Charter, rows, held, nil, c.Last.Unallocated)); err != nil {
		c.t.Fatal(err)
	}
	for _, e := range c.epochs {
		e.ledger.Settle(c.Genesis.Charter, rows, nil)
	}
	now.row, c.epochs = rows[0], append(c.epochs, now)
	for _, e := range c.epochs {
		e.atRisk = e.atRisk || e.waits && c.off && rows[0].Runs > 0
		e.waits = e.waits && !rows[0].Verified()
	}
}

func TestAProviderIsPaidLikeItsEqualsForEachEpochThatItServedAndForNoOther(t *testing.T) {
	seeds := uint64(12)
	if testing.Short() {
		seeds = 4
	}
	budget, _ := reward.ParseAmount("1000")
	served := map[verdict.Standing]int{}
	for seed := range seeds {
		c := &career{paidMesh: newPaidMesh(t), rand: rand.New(rand.NewPCG(seed, 6))}
		for range 30 {
			if c.befall(); c.rand.IntN(4) == 0 {
				c.work(2, 3) // which leaves a pass unverified
			} else {
				c.work()
			}
		}
		c.off = false
		c.work()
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
	}
	if served[verdict.Passing] == 0 || served[verdict.Retired] == 0 {
		t.Errorf("the epochs served have only the standings %v", served)
	}
}
