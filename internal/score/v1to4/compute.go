package v1to4

import (
	"cmp"
	"context"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
)

// Compute returns the verdict of an epoch. It gives up between its steps once ctx has ended.
func Compute(ctx context.Context, opened *epoch.Epoch) (*verdict.Table, error) {
	e := &scoring{Epoch: opened, rules: Versions[opened.Charter.Params.Rules].Paced(opened.Genesis)}
	if err := e.choosePlan(); err != nil {
		return nil, err
	}
	cases, err := e.Docket()
	if err != nil {
		return nil, err
	}
	last, err := e.Prev.ProviderRows()
	if err != nil {
		return nil, err
	}
	cases.Passed = func(p mesh.ProviderID) bool { return last[p].Standing.Passes() && last[p].Verified() }
	if e.rules.Revised {
		if cases.Postponed, err = e.postpone(cases.Prev.Postponed); err != nil {
			return nil, err
		}
	}
	settled, err := Settle(cases)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	hearing, err := e.hearing()
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}

	var losses auditedLosses
	if e.rules.Revised {
		if losses, err = e.auditedLosses(e.Prev, cases.Prev, settled.State); err != nil {
			return nil, err
		}
	}
	var rows epoch.Rows
	var findings []epoch.Finding
	if rows.Providers, findings, err = e.providerRows(e.Prev, last, settled, losses.bytes); err != nil {
		return nil, err
	}
	if rows.Auditors, err = e.AuditorRows(settled); err != nil {
		return nil, err
	}
	rows.AfterThin = e.Prev.Thin()
	e.rules.Grade(hearing, &rows, findings, e.Charter.Params.JobRewardPercent)
	if err := ctx.Err(); err != nil {
		return nil, err
	}

	e.Header.Plan, e.Header.Unallocated = e.usual.Catalog.Ref().Seq, rows.Unallocated
	sections := settled.State.Sections()
	sections[verdict.Providers] = verdict.ProviderSection(rows.Providers)
	sections[verdict.Names] = e.Names
	sections[verdict.Auditors] = verdict.AuditorSection(rows.Auditors)
	sections[verdict.ReleasedLosses] = losses.released
	sections[verdict.JobPaySection] = rows.JobPays.Section()
	totals := verdict.Totals{StorageShare: rows.StorageShare, JobShare: rows.JobShare}
	for i := range rows.Providers {
		due, err := owed(e.Newest, cases.Postponed, mesh.ProviderID(i))
		if err != nil {
			return nil, err
		}
		if totals.Add(&rows.Providers[i], due.Placements); rows.Providers[i].Standing.Passes() {
			totals.PassingCopies -= min(uint64(settled.Providers[i].Unavailable), totals.PassingCopies)
		}
	}
	sections[verdict.TotalsSection] = totals.Section()
	if e.rules.Waits {
		rows.Coverage.AddTo(sections)
		sections[verdict.AwaySection] = awaySection(hearing, e.Charter.Roster)
		sections[verdict.HeldSection] = verdict.NumberSection(rows.Held)
		sections[verdict.CopiesSection] = e.Copies
	}
	return verdict.NewTable(e.Header, sections), nil
}

// providerRows returns the last verdict's rows, brought up to date with the
// newest catalog and the docket, and what else those say about each provider.
func (e *scoring) providerRows(prev *verdict.Table, rows []verdict.ProviderRow, settled *docket.Findings, auditedLost []uint64) ([]verdict.ProviderRow, []epoch.Finding, error) {
	var err error
	providers := e.Newest.Catalog.Providers()
	rows = append(rows, make([]verdict.ProviderRow, len(providers)-len(rows))...) // IDs are never taken back.
	var known *catalog.Version                                                    // adopted before this verdict
	if e.rules.Revised {
		if known, err = epoch.VersionAt(e.Catalogs, prev.After.Catalog); err != nil {
			return nil, nil, err
		}
	}
	findings := make([]epoch.Finding, len(providers))
	for i := range providers {
		p, row, found := &providers[i], &rows[i], &settled.Providers[i]
		row.ID, row.Name, row.URL, row.Payee, row.Key = p.ID, p.Name, p.URL, p.Payee, p.Key
		row.Stock, row.RunsJobs = p.Kind == catalog.Stock, p.RunsJobs
		row.Jobs, row.BarredUntil = found.Jobs, found.OutUntil
		row.Lost, row.Suspect, row.ShutOutBy = found.Lost, found.Suspect, found.ShutOutBy

		// Bytes that the newest version adds were not audited yet, so are not paid.
		newest, errNewest := owed(e.Newest, settled.State.Postponed, p.ID)
		usual, errUsual := owed(e.usual, settled.State.Postponed, p.ID)
		if err := cmp.Or(errNewest, errUsual); err != nil {
			return nil, nil, err
		}
		due, audited := newest.Bytes, usual.Bytes
		intact := min(due-min(found.LostBytes, due), audited)
		if e.rules.Waits {
			// Those that it releases are paid while they are still audited. A release
			// also clears a loss, so that never comes to more than in the last epoch.
			intact = max(intact, min(row.PassingBytes, audited-min(found.LostBytes, audited)))
		}
		emptied := e.Newest.RunsOf(p.ID) == 0
		if e.rules.Revised {
			// New bytes do not make up for lost ones, and a release excuses no read that came before its adoption.
			intact = min(intact, audited-min(auditedLost[i], audited))
			if emptied && int(p.ID) < len(known.Providers()) {
				held, err := known.Holdings(p.ID, e.Header.Epoch)
				if err != nil {
					return nil, nil, err
				}
				emptied = held.Placements == 0
			}
		}
		undrawn := e.rules.Revised && newest.Placements > 0 && uint64(found.Lost)+uint64(found.Unavailable) >= newest.Placements
		findings[i] = epoch.Finding{Retired: p.Retired, Emptied: emptied, ShutOut: found.ShutOut, Undrawn: undrawn, IntactBytes: intact, JobPay: found.JobPay}
	}
	return rows, findings, nil
}
