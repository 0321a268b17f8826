package judge

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// settleStages returns the steps that decide an epoch's claims under some rules, in order.
func settleStages(r rules.Row) (list []func(*decider) error) {
	if r.AgesJobsByVerdicts {
		list = append(list, (*decider).carryJobTerms)
	}
	list = append(list, (*decider).keepJobCases, (*decider).decideClaims, (*decider).decideJobs)
	if r.LengthensBars {
		list = append(list, (*decider).lengthenBars)
	}
	return append(list, (*decider).decideCopies)
}

// Settle decides an epoch's claims and admissions. It ignores entries that are not justified,
// and fails only if the catalog's files are damaged.
func Settle(in docket.Input) (*docket.Findings, error) {
	evidence := docket.Count(in)
	out := &evidence.Findings
	out.State = &docket.State{Catalog: in.Plan.Catalog.Ref().Seq, Postponed: in.Postponed, Paid: evidence.Paid, PaidApart: true}
	d := &decider{
		Input: in, evidence: evidence, providers: out.Providers, next: out.State,
		restored: map[*verdict.PlacementRow]bool{}, withdrawn: map[*verdict.PlacementRow]bool{},
	}
	for _, stage := range settleStages(in.Charter.Rules()) {
		if err := stage(d); err != nil {
			return nil, fmt.Errorf("settling the claims of epoch %d: %w", in.Plan.Epoch, err)
		}
	}
	summarize(in, out)
	holdJobPay(in, out)
	return out, nil
}

// carryJobTerms moves on what the state knows of thin verdicts and of removed clients.
func (d *decider) carryJobTerms() error {
	heard := d.Prev.Heard()
	if !d.AfterThin {
		heard[0], heard[1] = heard[1], d.Plan.Epoch-1
	}
	d.next.SetHeard(heard)
	d.next.Former = d.Prev.Former.Then(d.Plan.Epoch, d.Charter, cmp.Or(d.NextCharter, d.Charter))
	return nil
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
