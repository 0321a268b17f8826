package judge

import (
	"context"
	"maps"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// scoring is one epoch on its way to a verdict. Each stage fills in some fields, which later ones read.
type scoring struct {
	*epoch.Epoch
	rules Rules

	usual     *challenge.Plan // the one that most auditors followed
	unplanned bool            // too few reported to show that auditors followed any plan

	cases   docket.Input
	settled *docket.Findings
	stated  []verdict.PlacementRow // the copies of this epoch's statements, released ones too
	hearing *tally.Hearing
	// forgotten has the providers whose absences the verdict has no room for. Their passed epochs begin again.
	forgotten map[mesh.ProviderID]bool

	rows     epoch.Rows
	findings []epoch.Finding // by provider

	sections map[verdict.SectionName]*merkle.Map // of the verdict; any stage may add its own
}

// stages returns the steps that make a verdict under some rules, in order.
func stages(r rules.Row) []func(*scoring) error {
	list := []func(*scoring) error{
		(*scoring).choosePlan,
		(*scoring).openDocket,
		(*scoring).settleClaims,
		(*scoring).countResults,
	}
	if r.TakesStatements {
		list = append(list, (*scoring).listSkipped)
	}
	list = append(list, (*scoring).fillRows, (*scoring).grade)
	if r.ListsCountedJobs {
		list = append(list, (*scoring).listCountedJobs)
	}
	if r.PaysFormerPayees {
		list = append(list, (*scoring).payFormerPayees)
	}
	if r.TakesBackJobPay {
		list = append(list, (*scoring).takeBackJobPay)
	}
	list = append(list, (*scoring).writeAuditSections)
	if r.TakesInspections {
		list = append(list, (*scoring).applyInspections)
	}
	return append(list, (*scoring).writeSections)
}

// Compute returns the verdict of an epoch. It gives up between its stages once ctx has ended.
func Compute(ctx context.Context, opened *epoch.Epoch) (*verdict.Table, error) {
	e := &scoring{Epoch: opened, rules: For(opened.Genesis), sections: map[verdict.SectionName]*merkle.Map{}}
	e.rules.Row = opened.Charter.Rules()
	for _, stage := range stages(e.rules.Row) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if err := stage(e); err != nil {
			return nil, err
		}
	}
	e.Header.Plan, e.Header.Unallocated = e.usual.Catalog.Ref().Seq, e.rows.Unallocated
	return e.Table(e.sections), nil
}

// openDocket gathers what the claims are decided on.
func (e *scoring) openDocket() (err error) {
	if e.cases, err = e.Docket(); err != nil {
		return err
	}
	if e.cases.Postponed, err = e.postpone(e.cases.Prev.Postponed); err != nil {
		return err
	}
	if e.rules.KeepsFormerClients && e.Header.Next.Charter != e.Header.Terms.Charter {
		next, err := epoch.VersionAt(e.Catalogs, e.Header.Next.Catalog)
		if err != nil {
			return err
		}
		e.cases.NextCharter = next.Charter()
	}
	return nil
}

func (e *scoring) settleClaims() (err error) {
	e.settled, err = Settle(e.cases)
	return err
}

// fillRows readies the rows and findings for grading.
func (e *scoring) fillRows() error {
	losses, err := e.auditedLosses(e.Prev, e.cases.Prev, e.settled.State)
	if err != nil {
		return err
	}
	e.sections[verdict.ReleasedLosses] = losses.released
	e.rows.AfterThin = e.Prev.Thin()
	if e.rows.Providers, e.findings, err = e.providerRows(e.settled, losses.bytes); err != nil {
		return err
	}
	e.rows.Auditors, err = e.AuditorRows(e.settled)
	return err
}

func (e *scoring) grade() error {
	e.rules.Grade(e.hearing, &e.rows, e.findings, e.Charter.Params.JobRewardPercent)
	return nil
}

// writeAuditSections adds the sections that go by the auditors' reports alone.
func (e *scoring) writeAuditSections() (err error) {
	maps.Copy(e.sections, e.settled.State.SectionsLike(e.Like))
	if e.sections[verdict.LargeLossSection], err = e.markLargeLosses(e.rows.Providers, e.settled); err != nil {
		return err
	}
	e.sections[verdict.PassedSection], err = passedSection(e.Prev, e.rows.Providers, e.forgotten)
	return err
}

// writeSections adds the sections that hold the finished rows.
func (e *scoring) writeSections() (err error) {
	rows, settled, sections := &e.rows, e.settled, e.sections
	sections[verdict.AwaySection] = awaySection(e.hearing, e.Charter.Roster)
	sections[verdict.Providers] = verdict.ProviderSectionLike(rows.Providers, e.Like.Section(verdict.Providers))
	sections[verdict.Names] = e.Names
	sections[verdict.CopiesSection] = e.Copies
	sections[verdict.Auditors] = verdict.AuditorSection(rows.Auditors)
	sections[verdict.HeldSection] = verdict.NumberSection(rows.Held)
	sections[verdict.JobPaySection] = rows.JobPays.Section()
	if rows.Seen != nil {
		sections[verdict.SeenSection] = rows.Seen.Section()
		sections[verdict.EarnedSection] = verdict.EarnedSectionOf(rows.Earned, e.Like.Section(verdict.EarnedSection))
	}
	rows.Coverage.AddTo(sections)

	sections[verdict.TotalsSection], err = e.totals(rows, settled)
	return err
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
func passedSection(prev *verdict.Table, rows []verdict.ProviderRow, forgotten map[mesh.ProviderID]bool) (*merkle.Map, error) {
	passed, err := prev.PassedEpochs()
	if err != nil {
		return nil, err
	}
	passed = append(passed, make([]uint64, max(0, len(rows)-len(passed)))...)[:len(rows)]
	for p := range rows {
		switch row := &rows[p]; {
		case forgotten[row.ID]:
			passed[p] = 0
		case row.Verified() && row.Standing.Passes():
			passed[p]++
		case row.Verified() && row.Standing.Failed() && passed[p] > 0:
			passed[p]--
		}
	}
	return verdict.PassedEpochsSection(passed), nil
}
