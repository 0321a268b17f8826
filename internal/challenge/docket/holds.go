package docket

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A Hold is a job whose input, by the word of more than f auditors, no holder serves, or
// from rules 5 on a job that a verdict drew while its provider had such a hold. It
// convicts nobody, but none of its provider's jobs is paid until a re-run finds it right.
// Otherwise an item's only holder could sign any result, and keep it from being checked.
type Hold struct {
	Record job.Record
	Since  mesh.Epoch // under rules 4, moved on by each thin verdict
	Owed   bool       // the provider was a holder of the input when the hold began
	id     mesh.Hash  // of the job
}

// NewHold returns a hold on a job that begins in an epoch.
func NewHold(rec job.Record, since mesh.Epoch) Hold {
	return Hold{Record: rec, Since: since, id: rec.ID()}
}

// CompareHolds gives the order of State.Holds.
func CompareHolds(a, b Hold) int {
	return cmp.Or(cmp.Compare(a.Record.Provider, b.Record.Provider), bytes.Compare(a.id[:], b.id[:]))
}

// Hold returns the hold on one of a provider's jobs, or nil.
func (s *State) Hold(p mesh.ProviderID, id mesh.Hash) *Hold {
	i, found := slices.BinarySearchFunc(s.Holds, Hold{Record: job.Record{Job: job.Job{Provider: p}}, id: id}, CompareHolds)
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

// HeldModules returns the modules of the jobs that are held, or that the next verdict may draw, in no order.
func (s *State) HeldModules() []mesh.Hash {
	modules := map[mesh.Hash]bool{}
	for _, h := range s.Holds {
		modules[h.Record.Module] = true
	}
	for _, records := range s.Undrawn {
		for _, rec := range records {
			modules[rec.Module] = true
		}
	}
	return slices.Collect(maps.Keys(modules))
}

// Timely reports whether c may be made in an epoch after s. A claim about an old job
// may not, or anyone could bar its provider again and again. Under the revised rules a
// job is not old while it is held, can still count, or has lately counted. From rules 6 on it
// ages by the verdicts that were not thin, and not by the clock.
func (s *State) Timely(c *batch.Claim, epoch mesh.Epoch, charter *mesh.Charter) bool {
	first, soonest := max(epoch+1, Lifetime)-Lifetime, epoch
	if charter.Rules().AgesJobsByVerdicts {
		first, soonest = min(first, s.ClaimsFrom()), min(epoch, s.Paid.last()+1)
	}
	switch rec := c.Job; {
	case !c.Kind.OfJob():
		return true
	case rec.Due > epoch+1:
		return false
	case rec.Due >= first:
		return true
	case !charter.Rules().HoldsJobPay:
		return false
	default:
		id := rec.ID()
		return s.Holding(rec) || s.Paid.hasSince(ShortID(id), first) || soonest <= batch.LastEpoch(charter, rec) && s.Paid.Owes(id, rec.Due)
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

// SetHeldJobs notes how many of a provider's jobs are counted and not yet paid.
func (s *State) SetHeldJobs(p mesh.ProviderID, jobs uint32) {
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
	s.Undrawn.addTo(section)
}

func (s *State) readHold(r *wire.Reader) {
	since := mesh.Epoch(r.Uint())
	if records := job.ReadRecords(r, 1); len(records) == 1 {
		s.Holds = append(s.Holds, Hold{records[0], since, r.Bool(), records[0].ID()})
	} else {
		r.Failf("a hold has no record")
	}
}
