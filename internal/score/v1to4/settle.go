package v1to4

import (
	"bytes"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Settle decides an epoch's claims and admissions. It ignores entries that are not justified,
// and fails only if the catalog's files are damaged.
func Settle(in docket.Input) (*docket.Findings, error) {
	evidence := docket.Count(in)
	out := &evidence.Findings
	d := decider{Input: in, providers: out.Providers, next: &docket.State{Catalog: in.Plan.Catalog.Ref().Seq, Postponed: in.Postponed, Paid: evidence.Paid, PaidApart: in.Charter.Rules().PaysEachJobOnce}}
	if err := d.decide(evidence); err != nil {
		return nil, fmt.Errorf("settling the claims of epoch %d: %w", in.Plan.Epoch, err)
	}
	out.State = d.next
	summarize(in, out)
	holdJobPay(in, out)
	return out, nil
}

// summarize adds up the new state by provider, and counts jobs on record.
func summarize(in docket.Input, out *docket.Findings) {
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
			jobs[id] = uint8(min(in.Prev.JobsOnRecord(mesh.ProviderID(id))+int(p.Jobs), docket.NewcomerJobs))
		}
	}
	out.State.Jobs = bytes.TrimRight(jobs, "\x00")
}
