package docket

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A Hold is a job whose input, by the word of more than f auditors, no holder serves. It
// convicts nobody, but none of its provider's jobs is paid until a re-run finds it right.
// Otherwise an item's only holder could sign any result, and keep it from being checked.
type Hold struct {
	Record job.Record
	Since  mesh.Epoch // moved on by each thin verdict
	Owed   bool       // the provider was a holder of the input when the hold began
	id     mesh.Hash  // of the job
}

func compareHolds(a, b Hold) int {
	return cmp.Or(cmp.Compare(a.Record.Provider, b.Record.Provider), bytes.Compare(a.id[:], b.id[:]))
}

// Hold returns the hold on one of a provider's jobs, or nil.
func (s *State) Hold(p mesh.ProviderID, id mesh.Hash) *Hold {
	i, found := slices.BinarySearchFunc(s.Holds, Hold{Record: job.Record{Job: job.Job{Provider: p}}, id: id}, compareHolds)
	if !found {
		return nil
	}
	return &s.Holds[i]
}

// Holding reports whether there is a hold on this very result.
func (s *State) Holding(rec *job.Record) bool {
	if len(s.Holds) == 0 {
		return false
	}
	h := s.Hold(rec.Provider, rec.ID())
	return h != nil && h.Record.Result == rec.Result
}

// Timely reports whether c may be made in an epoch after s. A claim about an old job
// may not, or anyone could bar its provider again and again. Under the revised rules a
// job is not old while it is held, can still count, or has lately counted.
func (s *State) Timely(c *batch.Claim, epoch mesh.Epoch, charter *mesh.Charter) bool {
	switch rec := c.Job; {
	case !c.Kind.OfJob():
		return true
	case rec.Due > epoch+1:
		return false
	case epoch < rec.Due+Lifetime:
		return true
	case !charter.Params.Revised():
		return false
	default:
		id := rec.ID()
		return s.Holding(rec) || s.Paid.hasSince(id, epoch+1-Lifetime) || epoch <= batch.LastEpoch(charter, rec) && s.Paid.owes(id, rec.Due)
	}
}

// Untimely returns the open claims of a new filing that are not Timely.
func (s *State) Untimely(f *Filing, charter *mesh.Charter) (mask uint32) {
	for i := range Members(f.Open) {
		if !s.Timely(&f.Claims[i], f.Epoch, charter) {
			mask |= 1 << i
		}
	}
	return mask
}

// applyHold is apply for a claim that holds or frees pay.
func (d *decider) applyHold(c *batch.Claim, stands bool) (relevant bool) {
	claimed := Hold{Record: *c.Job, Since: d.Plan.Epoch, id: c.Job.ID()}
	at, held := slices.BinarySearchFunc(d.next.Holds, claimed, compareHolds)
	if c.Kind == batch.RightJob {
		if relevant = d.Prev.Holding(c.Job); relevant && stands && held {
			d.next.Holds = slices.Delete(d.next.Holds, at, at+1)
		}
		return relevant
	}
	if relevant = d.Prev.Hold(c.Provider, claimed.id) == nil && int(c.Provider) < d.Plan.Providers(); relevant && stands && !held {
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
	d.next.Holds = slices.DeleteFunc(d.next.Holds, func(h Hold) bool { return !h.Owed && !listed[h.Record.Input] })
	return err
}

// settleHolds ends the holds of cheats, and those that have lasted as long as a cheat's
// bar. What they held is never paid, so withholding costs what a conviction would.
func (d *decider) settleHolds() error {
	if err := d.excuseHolds(); err != nil {
		return err
	}
	epoch, lasts := d.Plan.Epoch, max(mesh.Epoch(d.Charter.Params.CheatEpochs), 2*Lifetime)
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
	d.next.Holds = slices.DeleteFunc(d.next.Holds, func(h Hold) bool {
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
func (out *Findings) holdJobPay(in Input) {
	next, held := out.State, map[mesh.ProviderID]bool{}
	for _, h := range slices.Concat(in.Prev.Holds, next.Holds) {
		held[h.Record.Provider] = true
	}
	maps.DeleteFunc(next.HeldJobs, func(p mesh.ProviderID, _ uint32) bool { return !held[p] })
	for p := range held {
		found := &out.Providers[p]
		if found.Jobs > 0 && !next.Barred(p, in.Plan.Epoch) {
			next.holdJobs(p, uint32(min(uint64(next.HeldJobs[p])+uint64(found.Jobs), math.MaxInt32)))
		}
		found.JobPay = &verdict.JobPay{Jobs: next.HeldJobs[p], Forfeits: found.JobPay != nil}
	}
}

func (s *State) holdJobs(p mesh.ProviderID, jobs uint32) {
	if s.HeldJobs == nil {
		s.HeldJobs = map[mesh.ProviderID]uint32{}
	}
	s.HeldJobs[p] = jobs
}

// concernsHolds reports whether an open claim would hold or free pay.
func (f *Filing) concernsHolds() bool {
	for i := range Members(f.Open) {
		if f.Claims[i].Kind.OfHold() {
			return true
		}
	}
	return false
}

func (s *State) addHoldsTo(section *merkle.Builder) {
	for _, h := range s.Holds {
		var w wire.Writer
		w.Uint(rowVersion)
		w.Uint(uint64(h.Since))
		job.AppendRecords(&w, []job.Record{h.Record})
		w.Bool(h.Owed)
		section.Add(append(binary.BigEndian.AppendUint32([]byte{holdRow}, uint32(h.Record.Provider)), h.id[:]...), w.Buf)
	}
	for _, p := range slices.Sorted(maps.Keys(s.HeldJobs)) {
		section.Add(binary.BigEndian.AppendUint32([]byte{heldJobsRow}, uint32(p)), binary.AppendUvarint([]byte{rowVersion}, uint64(s.HeldJobs[p])))
	}
}

func (s *State) readHold(r *wire.Reader) {
	since := mesh.Epoch(r.Uint())
	if records := job.ReadRecords(r, 1); len(records) == 1 {
		s.Holds = append(s.Holds, Hold{records[0], since, r.Bool(), records[0].ID()})
	} else {
		r.Failf("a hold has no record")
	}
}
