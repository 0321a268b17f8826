package v5

import (
	"cmp"
	"context"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
)

// Compute returns the verdict of an epoch. It gives up between its steps once ctx has ended.
func Compute(ctx context.Context, opened *epoch.Epoch) (*verdict.Table, error) {
	e := &scoring{Epoch: opened}
	if err := e.choosePlan(); err != nil {
		return nil, err
	}
	cases, err := e.Docket()
	if err != nil {
		return nil, err
	}
	if cases.Postponed, err = e.postpone(cases.Prev.Postponed); err != nil {
		return nil, err
	}
	if e.Charter.Params.Sixth() && e.Header.Next.Charter != e.Header.Terms.Charter {
		next, err := epoch.VersionAt(e.Catalogs, e.Header.Next.Catalog)
		if err != nil {
			return nil, err
		}
		cases.NextCharter = next.Charter()
	}
	settled, err := Settle(cases)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	hearing, err := e.hearing()
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	losses, err := e.auditedLosses(e.Prev, cases.Prev, settled.State)
	if err != nil {
		return nil, err
	}

	rows := epoch.Rows{AfterThin: e.Prev.Thin()}
	var findings []epoch.Finding
	if rows.Providers, findings, err = e.providerRows(settled, losses.bytes); err != nil {
		return nil, err
	}
	if rows.Auditors, err = e.AuditorRows(settled); err != nil {
		return nil, err
	}
	e.rules().Grade(hearing, &rows, findings, e.Charter.Params.JobRewardPercent)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if e.Charter.Params.Sixth() {
		withholding, err := e.stopJobs(&rows, settled.State)
		if err != nil {
			return nil, err
		}
		settled.State.Revocable = takeBack(&rows, e.Header.Epoch, cases.Prev.Revocable, settled.State, withholding)
	}

	sections, err := e.sections(&rows, settled)
	if err != nil {
		return nil, err
	}
	sections[verdict.ReleasedLosses] = losses.released
	sections[verdict.AwaySection] = awaySection(hearing, e.Charter.Roster)
	e.Header.Plan, e.Header.Unallocated = e.usual.Catalog.Ref().Seq, rows.Unallocated
	return verdict.NewTable(e.Header, sections), nil
}

// sections returns the sections that hold the graded rows and the docket.
func (e *scoring) sections(rows *epoch.Rows, settled *docket.Findings) (map[verdict.SectionName]*merkle.Map, error) {
	sections := settled.State.Sections()
	var err error
	if sections[verdict.LargeLossSection], err = e.markLargeLosses(rows.Providers, settled); err != nil {
		return nil, err
	}
	sections[verdict.Providers] = verdict.ProviderSection(rows.Providers)
	sections[verdict.Names] = e.Names
	sections[verdict.CopiesSection] = e.Copies
	sections[verdict.Auditors] = verdict.AuditorSection(rows.Auditors)
	sections[verdict.HeldSection] = verdict.NumberSection(rows.Held)
	sections[verdict.JobPaySection] = rows.JobPays.Section()
	rows.Coverage.AddTo(sections)

	var errTotals, errPassed error
	sections[verdict.TotalsSection], errTotals = e.totals(rows, settled)
	sections[verdict.PassedSection], errPassed = passedSection(e.Prev, rows.Providers)
	return sections, cmp.Or(errTotals, errPassed)
}

func (e *scoring) totals(rows *epoch.Rows, settled *docket.Findings) (*merkle.Map, error) {
	totals := verdict.Totals{StorageShare: rows.StorageShare, JobShare: rows.JobShare}
	for i := range rows.Providers {
		due, err := owed(e.Newest, settled.State.Postponed, mesh.ProviderID(i))
		if err != nil {
			return nil, err
		}
		totals.Add(&rows.Providers[i], due.Placements)
		if rows.Providers[i].Standing.Passes() {
			totals.PassingCopies -= min(uint64(settled.Providers[i].Unavailable), totals.PassingCopies)
		}
	}
	return totals.Section(), nil
}

// passedSection adds one for each verified pass to the last verdict's counts, and takes one off for each verified failure.
func passedSection(prev *verdict.Table, rows []verdict.ProviderRow) (*merkle.Map, error) {
	last, err := prev.PassedEpochs()
	if err != nil {
		return nil, err
	}
	passed := make([]uint64, len(rows))
	copy(passed, last)
	for p := range rows {
		switch row := &rows[p]; {
		case row.Verified() && row.Standing.Passes():
			passed[p]++
		case row.Verified() && row.Standing.Failed() && passed[p] > 0:
			passed[p]--
		}
	}
	return verdict.PassedEpochsSection(passed), nil
}
