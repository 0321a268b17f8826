package judge

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// applyHold is apply for a claim that holds or frees pay.
func (d *decider) applyHold(c *batch.Claim, stands bool) (relevant bool) {
	if c.Kind == batch.RightJob {
		at, held := slices.BinarySearchFunc(d.next.Holds, docket.NewHold(*c.Job, 0), docket.CompareHolds)
		if relevant = d.Prev.Holding(c.Job); relevant && stands && held {
			d.next.Holds = slices.Delete(d.next.Holds, at, at+1)
		}
		return relevant
	}
	if relevant = d.Prev.Hold(c.Provider, c.Job.ID()) == nil && int(c.Provider) < d.Plan.Providers(); relevant && stands {
		d.addHold(c.Job)
	}
	return relevant
}

// addHold holds a job, unless it is held already.
func (d *decider) addHold(rec *job.Record) {
	hold := docket.NewHold(*rec, d.Plan.Epoch)
	if at, held := slices.BinarySearchFunc(d.next.Holds, hold, docket.CompareHolds); !held {
		d.next.Holds = slices.Insert(d.next.Holds, at, hold)
	}
}

// providersOf returns the providers that have a hold in any of the lists.
func providersOf(lists ...[]docket.Hold) map[mesh.ProviderID]bool {
	providers := map[mesh.ProviderID]bool{}
	for _, h := range slices.Concat(lists...) {
		providers[h.Record.Provider] = true
	}
	return providers
}

// heldInputs counts the holders of each held input that the catalog lists, and a layout in stripes as one more. It sets Owed in the new holds.
func (d *decider) heldInputs() (holders map[mesh.ItemID]int, err error) {
	inputs := make([]mesh.ItemID, len(d.next.Holds))
	for i, h := range d.next.Holds {
		inputs[i] = h.Record.Input
	}
	holders = map[mesh.ItemID]int{}
	var errLayouts error
	err = d.Plan.Catalog.Find(inputs, func(i int, item catalog.Item) {
		layouts, err := stripe.Layouts(d.Plan.Catalog, item.ID, item.Size)
		holders[item.ID], errLayouts = len(item.Holders)+len(layouts), cmp.Or(errLayouts, err)
		if h := &d.next.Holds[i]; !d.Prev.Holding(&h.Record) {
			_, h.Owed = item.Holder(h.Record.Provider)
		}
	})
	return holders, cmp.Or(err, errLayouts)
}

// withdrawnInputs returns the held inputs that the root has taken down.
func (d *decider) withdrawnInputs(holders map[mesh.ItemID]int) (withdrawn map[mesh.ItemID]bool, err error) {
	withdrawn = map[mesh.ItemID]bool{}
	for _, h := range d.next.Holds {
		if _, listed := holders[h.Record.Input]; h.Owed && !listed {
			if withdrawn[h.Record.Input], err = withdrawal.Has(d.Plan.Catalog, h.Record.Input); err != nil {
				return nil, err
			}
		}
	}
	return withdrawn, nil
}

// settleHolds ends the holds for which no re-run is needed or possible. Time alone ends none,
// since an honest provider on a slow line and a cheat that stalls look alike for any length of it.
func (d *decider) settleHolds(missing map[heldPart]bool) error {
	holders, err := d.heldInputs()
	if err != nil {
		return err
	}
	withdrawn, err := d.withdrawnInputs(holders)
	if err != nil {
		return err
	}
	d.next.HeldJobs = maps.Clone(d.Prev.HeldJobs)
	for p := range d.Prev.HeldJobs {
		if d.next.Barred(p, d.Plan.Epoch) {
			d.forfeit(p)
		}
	}
	d.next.Holds = slices.DeleteFunc(d.next.Holds, func(h docket.Hold) bool {
		copies, listed := holders[h.Record.Input]
		switch p := h.Record.Provider; {
		case !h.Owed && !listed && h.Record.HasInput():
			// The input was for others to serve, and they need not keep it. A drop excuses no
			// holder: a cheat could destroy the only copy, and wait for the archive to give it up.
			return true
		case withdrawn[h.Record.Input]: // Its holder is forbidden to serve it.
			return true
		case d.next.Barred(p, d.Plan.Epoch), missing[partOf(&h.Record, batch.JobModule)],
			h.Owed && copies == 0 && (d.cannotServe(&h.Record) || missing[partOf(&h.Record, batch.JobInput)]):
			d.forfeit(p)
			return true
		}
		return false
	})
	return nil
}

// cannotServe reports whether a job's provider has lost its copy of the input, or has left the mesh.
func (d *decider) cannotServe(rec *job.Record) bool {
	loss := d.Prev.Loss(rec.Provider, rec.Input)
	return loss != nil && loss.Lost || d.Plan.Catalog.Providers()[rec.Provider].Retired
}

// forfeit notes that the pay which earlier verdicts held for a provider is never paid.
func (d *decider) forfeit(p mesh.ProviderID) {
	if d.next.HeldJobs[p] > 0 {
		d.providers[p].JobPay = &verdict.JobPay{Forfeits: true}
		delete(d.next.HeldJobs, p)
	}
}

// holdJobPay holds the pay for the epoch's jobs of providers with a hold, and frees that of the others.
// That waits one verdict more, in which an input that is served at last can still convict its provider.
func holdJobPay(in docket.Input, out *docket.Findings) {
	next, held := out.State, providersOf(in.Prev.Holds, out.State.Holds)
	maps.DeleteFunc(next.HeldJobs, func(p mesh.ProviderID, _ uint32) bool { return !held[p] })
	for p := range held {
		found := &out.Providers[p]
		if found.Jobs > 0 && !next.Barred(p, in.Plan.Epoch) {
			next.SetHeldJobs(p, uint32(min(uint64(next.HeldJobs[p])+uint64(found.Jobs), math.MaxInt32)))
		}
		found.JobPay = &verdict.JobPay{Jobs: next.HeldJobs[p], Forfeits: found.JobPay != nil}
	}
}
