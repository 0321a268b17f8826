package docket

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Input is all that an epoch's findings depend on.
type Input struct {
	Mesh    mesh.Hash
	Charter *mesh.Charter
	// Plan is the epoch's plan under the newest adopted catalog version, so
	// that nothing released is held against a provider.
	Plan *challenge.Plan
	// Only the revised rules read the next three: the version of the epoch's terms,
	// those from it on, and the postponements that outlast the epoch.
	InForce   challenge.Catalog
	Versions  Versions
	Postponed verdict.Postponed
	// Passed reports whether the last verdict verified a provider's pass. It is asked of those with copies on trial.
	Passed func(mesh.ProviderID) bool
	// AfterThin says that the last verdict was thin.
	AfterThin bool
	// Drawn has the plan of each version that a batch names. Its author knew no other.
	Drawn map[uint64]*challenge.Plan
	Prev  *State
	// Batches are those that count, in any order: at most one for an author
	// and slot, and none by an author that signed two.
	Batches []*batch.Batch
	// These may be nil, and change only the time taken.
	Vouchers *Vouchers
	Tags     *Tags
}

// Findings are what an epoch's evidence shows.
type Findings struct {
	State     *State
	Providers []ProviderFindings // by ID
	Idle      []bool             // by seat: shown to have reported work that it did not do
}

// ProviderFindings sums up the evidence on one provider.
type ProviderFindings struct {
	ShutOut     bool   // by more than f auditors
	ShutOutBy   uint32 // auditors that report it
	Lost        uint32 // copies
	Suspect     uint32 // copies, with the unavailable
	Unavailable uint32 // copies
	Jobs        uint32 // recorded in this epoch
	LostBytes   uint64 // with those unavailable, or on trial
	// JobPay is nil unless its pay for jobs is held or forfeited. Scoring works out the Share.
	JobPay   *verdict.JobPay
	OutUntil mesh.Epoch // the last epoch without jobs, or 0 if it may have them in the next
}

// Settle counts an epoch's evidence. It ignores entries that are not justified,
// and fails only if the catalog's files are damaged.
func Settle(in Input) (*Findings, error) {
	in.Batches = slices.Clone(in.Batches)
	slices.SortFunc(in.Batches, func(a, b *batch.Batch) int {
		return cmp.Or(cmp.Compare(a.Author, b.Author), cmp.Compare(a.Slot, b.Slot))
	})
	authors := byAuthor(in.Charter.Roster, in.Batches)
	out := &Findings{Providers: make([]ProviderFindings, in.Plan.Providers()), Idle: findIdle(in, authors)}
	countShutOuts(authors, out.Providers)
	paid := countJobs(in, authors, out.Providers)

	d := decider{Input: in, providers: out.Providers, next: &State{Catalog: in.Plan.Catalog.Ref().Seq, Postponed: in.Postponed, Paid: paid, PaidApart: in.Charter.Params.Revised()}}
	if err := d.decide(authors); err != nil {
		return nil, fmt.Errorf("settling the claims of epoch %d: %w", in.Plan.Epoch, err)
	}
	out.State = d.next
	out.summarize(in)
	out.holdJobPay(in)
	return out, nil
}

// byAuthor splits batches, sorted by author, by seat.
func byAuthor(roster mesh.Roster, batches []*batch.Batch) [][]*batch.Batch {
	authors := make([][]*batch.Batch, len(roster))
	for _, b := range batches {
		if seat, ok := roster.Seat(b.Author); ok {
			authors[seat] = append(authors[seat], b)
		}
	}
	return authors
}

// summarize adds up the new state by provider, and counts jobs on record.
func (out *Findings) summarize(in Input) {
	for _, row := range out.State.Placements {
		if p := &out.Providers[row.Provider]; row.Lost {
			p.Lost++
			p.LostBytes += row.Size
		} else if row.Unavailable {
			p.Suspect, p.Unavailable, p.LostBytes = p.Suspect+1, p.Unavailable+1, p.LostBytes+row.Size
		} else {
			p.Suspect++
		}
	}
	for _, row := range out.State.Trials {
		out.Providers[row.Provider].LostBytes += row.Size
	}
	for _, row := range out.State.WrongJobs {
		if id := int(row.Record.Provider); id < len(out.Providers) && row.OutUntil > in.Plan.Epoch {
			out.Providers[id].OutUntil = max(out.Providers[id].OutUntil, row.OutUntil)
		}
	}
	jobs := make([]uint8, len(out.Providers))
	for id, p := range out.Providers {
		if p.OutUntil == 0 { // a cheat comes back as a newcomer
			jobs[id] = uint8(min(in.Prev.JobsOnRecord(mesh.ProviderID(id))+int(p.Jobs), NewcomerJobs))
		}
	}
	out.State.Jobs = bytes.TrimRight(jobs, "\x00")
}
