package score

import (
	"cmp"
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// Catalogs gives versions of the catalog by number, as a *catalog.Store does.
type Catalogs interface {
	At(seq uint64) (*catalog.Version, error)
	Header(seq uint64) (*catalog.Header, error)
}

// Input is all that a verdict depends on.
type Input struct {
	Genesis  *mesh.Genesis
	Prev     *verdict.Table // verdict.Origin before the first epoch
	Set      *inputs.Set
	Catalogs Catalogs

	// These may be nil, and change only the time taken. Vouchers spares checking
	// signatures again, and a Draft that follows Prev reading batches again.
	Vouchers *docket.Vouchers
	Draft    *Draft
}

// Compute returns the verdict of an epoch. No valid input set makes it fail:
// an error means a version of the catalog that is missing or damaged, rules that
// this build does not know (ErrUnknownRules), or a set for another epoch.
func Compute(in Input) (*verdict.Table, error) { return ComputeUntil(context.Background(), in) }

// ComputeUntil is Compute, but gives up between its steps once ctx has ended. The
// set that was agreed then waits less for a wrong guess.
func ComputeUntil(ctx context.Context, in Input) (*verdict.Table, error) {
	t, err := compute(ctx, in)
	if err != nil {
		return nil, fmt.Errorf("computing verdict %d: %w", in.Set.Epoch, err)
	}
	return t, nil
}

func compute(ctx context.Context, in Input) (*verdict.Table, error) {
	e, err := openEpoch(in)
	if err != nil {
		return nil, err
	}
	cases := docket.Input{Mesh: e.header.Mesh, Charter: e.charter, Plan: e.newest, InForce: e.terms, Versions: e.catalogs, Drawn: e.plans, Batches: e.batches, Vouchers: in.Vouchers}
	if d := e.draft; d != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		cases.Prev, cases.Tags = d.state, d.tags
	} else if cases.Prev, err = docket.Load(in.Prev); err != nil {
		return nil, err
	}
	last, err := in.Prev.ProviderRows()
	if err != nil {
		return nil, err
	}
	cases.AfterThin = in.Prev.Thin()
	cases.Passed = func(p mesh.ProviderID) bool { return last[p].Standing.Passes() && last[p].Verified() }
	if e.rules.Revised {
		if cases.Postponed, err = e.postpone(cases.Prev.Postponed); err != nil {
			return nil, err
		}
	}
	settled, err := docket.Settle(cases)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	hearing, err := e.hearing(in.Genesis.Schedule.Slots)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}

	var losses auditedLosses
	if e.rules.Revised {
		if losses, err = e.auditedLosses(in.Prev, cases.Prev, settled.State); err != nil {
			return nil, err
		}
	}
	var rows Rows
	var findings []Finding
	if rows.Providers, findings, err = e.providerRows(in.Prev, last, settled, losses.bytes); err != nil {
		return nil, err
	}
	if rows.Auditors, err = auditorRows(in, e.charter.Roster, settled); err != nil {
		return nil, err
	}
	rows.AfterThin = in.Prev.Thin()
	e.rules.Grade(hearing, &rows, findings, e.charter.Params.JobRewardPercent)
	if err := ctx.Err(); err != nil {
		return nil, err
	}

	e.header.Plan, e.header.Unallocated = e.usual.Catalog.Ref().Seq, rows.Unallocated
	sections := settled.State.Sections()
	sections[verdict.Providers] = verdict.ProviderSection(rows.Providers)
	sections[verdict.Names] = verdict.NameSection(rows.Providers, in.Prev)
	sections[verdict.Auditors] = verdict.AuditorSection(rows.Auditors)
	sections[verdict.ReleasedLosses] = losses.released
	sections[verdict.JobPaySection] = rows.JobPays.Section()
	totals := verdict.Totals{StorageShare: rows.StorageShare, JobShare: rows.JobShare}
	for i := range rows.Providers {
		due, err := owed(e.newest, cases.Postponed, mesh.ProviderID(i))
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
		sections[verdict.AwaySection] = hearing.awaySection(e.charter.Roster)
		sections[verdict.HeldSection] = verdict.NumberSection(rows.Held)
		if sections[verdict.CopiesSection], err = e.copies(in.Prev); err != nil {
			return nil, err
		}
	}
	return verdict.NewTable(e.header, sections), nil
}

// copies returns the section that counts each provider's placements, which is the
// last verdict's unless this one adopts a change.
func (e *epoch) copies(prev *verdict.Table) (*merkle.Map, error) {
	if last := prev.Section(verdict.CopiesSection); last != nil && prev.After.Catalog == e.header.After.Catalog {
		return last, nil
	}
	copies := make([]uint64, e.newest.Providers())
	for p := range copies {
		held, err := e.newest.Catalog.Holdings(mesh.ProviderID(p), catalog.Eventually)
		if err != nil {
			return nil, err
		}
		copies[p] = held.Placements
	}
	return verdict.NumberSection(copies), nil
}

// providerRows returns the last verdict's rows, brought up to date with the
// newest catalog and the docket, and what else those say about each provider.
func (e *epoch) providerRows(prev *verdict.Table, rows []verdict.ProviderRow, settled *docket.Findings, auditedLost []uint64) ([]verdict.ProviderRow, []Finding, error) {
	var err error
	providers := e.newest.Catalog.Providers()
	rows = append(rows, make([]verdict.ProviderRow, len(providers)-len(rows))...) // IDs are never taken back.
	var known *catalog.Version                                                    // adopted before this verdict
	if e.rules.Revised {
		if known, err = versionAt(e.catalogs, prev.After.Catalog); err != nil {
			return nil, nil, err
		}
	}
	findings := make([]Finding, len(providers))
	for i := range providers {
		p, row, found := &providers[i], &rows[i], &settled.Providers[i]
		row.ID, row.Name, row.URL, row.Payee, row.Key = p.ID, p.Name, p.URL, p.Payee, p.Key
		row.Stock, row.RunsJobs = p.Kind == catalog.Stock, p.RunsJobs
		row.Jobs, row.BarredUntil = found.Jobs, found.OutUntil
		row.Lost, row.Suspect, row.ShutOutBy = found.Lost, found.Suspect, found.ShutOutBy

		// Bytes that the newest version adds were not audited yet, so are not paid.
		newest, errNewest := owed(e.newest, settled.State.Postponed, p.ID)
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
		emptied := e.newest.RunsOf(p.ID) == 0
		if e.rules.Revised {
			// New bytes do not make up for lost ones, and a release excuses no read that came before its adoption.
			intact = min(intact, audited-min(auditedLost[i], audited))
			if emptied && int(p.ID) < len(known.Providers()) {
				held, err := known.Holdings(p.ID, e.header.Epoch)
				if err != nil {
					return nil, nil, err
				}
				emptied = held.Placements == 0
			}
		}
		undrawn := e.rules.Revised && newest.Placements > 0 && uint64(found.Lost)+uint64(found.Unavailable) >= newest.Placements
		findings[i] = Finding{Retired: p.Retired, Emptied: emptied, ShutOut: found.ShutOut, Undrawn: undrawn, IntactBytes: intact, JobPay: found.JobPay}
	}
	return rows, findings, nil
}

// auditorRows returns a row for each seat, with its last trust and what is
// proved against it. A newcomer starts with full trust, which gives it no more
// weight than anyone else.
func auditorRows(in Input, roster mesh.Roster, settled *docket.Findings) ([]verdict.AuditorRow, error) {
	rows := make([]verdict.AuditorRow, len(roster))
	for seat, a := range roster {
		row := verdict.AuditorRow{ID: a.ID, Name: a.Name, Trust: unit}
		old, err := verdict.FindAuditor(in.Prev, a.ID)
		if err != nil {
			return nil, err
		}
		if old != nil {
			row.Trust, row.ForkedAt = old.Trust, old.ForkedAt
		}
		if in.Set.Fork(a.ID) != nil {
			row.Doubt, row.ForkedAt = verdict.Forked, in.Set.Epoch
		} else if settled.Idle[seat] {
			row.Doubt = verdict.Idle
		}
		rows[seat] = row
	}
	return rows, nil
}
