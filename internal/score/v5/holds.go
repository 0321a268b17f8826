package v5

import (
	"maps"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// applyHold is apply for a claim that holds or frees pay.
func (d *decider) applyHold(c *batch.Claim, stands bool) (relevant bool) {
	claimed := docket.NewHold(*c.Job, d.Plan.Epoch)
	at, held := slices.BinarySearchFunc(d.next.Holds, claimed, docket.CompareHolds)
	if c.Kind == batch.RightJob {
		if relevant = d.Prev.Holding(c.Job); relevant && stands && held {
			d.next.Holds = slices.Delete(d.next.Holds, at, at+1)
		}
		return relevant
	}
	if relevant = d.Prev.Hold(c.Provider, c.Job.ID()) == nil && int(c.Provider) < d.Plan.Providers(); relevant && stands && !held {
		d.next.Holds = slices.Insert(d.next.Holds, at, claimed)
	}
	return relevant
}

// carryHolds begins with the last verdict's holds. A thin verdict does not count towards
// their time, since too few auditors may have been at work to free them.
func (d *decider) carryHolds() {
	d.next.Holds = slices.Clone(d.Prev.Holds)
	if d.AfterThin {
		for i := range d.next.Holds {
			d.next.Holds[i].Since++
		}
	}
}

// excuseHolds ends, at no cost, the holds whose inputs were for others to serve and have been dropped,
// since nobody need keep those. A drop excuses no provider that had failed to serve its own copy:
// a cheat could destroy the only one, and wait for the archive to give the item up.
func (d *decider) excuseHolds() error {
	inputs, listed := make([]mesh.ItemID, len(d.next.Holds)), map[mesh.ItemID]bool{}
	for i, h := range d.next.Holds {
		inputs[i] = h.Record.Input
	}
	err := d.Plan.Catalog.Find(inputs, func(i int, item catalog.Item) {
		listed[item.ID] = true
		if h := &d.next.Holds[i]; !d.Prev.Holding(&h.Record) {
			_, h.Owed = item.Holder(h.Record.Provider)
		}
	})
	d.next.Holds = slices.DeleteFunc(d.next.Holds, func(h docket.Hold) bool { return !h.Owed && !listed[h.Record.Input] })
	return err
}

// settleHolds ends the holds of cheats, and those that have lasted as long as a cheat's
// bar. What they held is never paid, so withholding costs what a conviction would.
func (d *decider) settleHolds() error {
	if err := d.excuseHolds(); err != nil {
		return err
	}
	epoch, lasts := d.Plan.Epoch, max(mesh.Epoch(d.Charter.Params.CheatEpochs), 2*docket.Lifetime)
	d.next.HeldJobs = maps.Clone(d.Prev.HeldJobs)
	forfeit := func(p mesh.ProviderID) {
		if d.next.HeldJobs[p] > 0 {
			d.providers[p].JobPay = &verdict.JobPay{Forfeits: true}
			delete(d.next.HeldJobs, p)
		}
	}
	for p := range d.Prev.HeldJobs {
		if d.next.Barred(p, epoch) {
			forfeit(p)
		}
	}
	d.next.Holds = slices.DeleteFunc(d.next.Holds, func(h docket.Hold) bool {
		over := epoch > h.Since+lasts || d.next.Barred(h.Record.Provider, epoch)
		if over {
			forfeit(h.Record.Provider)
		}
		return over
	})
	return nil
}

// holdJobPay holds the pay for the epoch's jobs of providers with a hold, and frees that of the others.
// That waits one verdict more, in which an input that is served at last can still convict its provider.
func holdJobPay(in docket.Input, out *docket.Findings) {
	next, held := out.State, map[mesh.ProviderID]bool{}
	for _, h := range slices.Concat(in.Prev.Holds, next.Holds) {
		held[h.Record.Provider] = true
	}
	maps.DeleteFunc(next.HeldJobs, func(p mesh.ProviderID, _ uint32) bool { return !held[p] })
	for p := range held {
		found := &out.Providers[p]
		if found.Jobs > 0 && !next.Barred(p, in.Plan.Epoch) {
			next.SetHeldJobs(p, uint32(min(uint64(next.HeldJobs[p])+uint64(found.Jobs), math.MaxInt32)))
		}
		found.JobPay = &verdict.JobPay{Jobs: next.HeldJobs[p], Forfeits: found.JobPay != nil}
	}
}
