package proof

import (
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Verifier checks proofs under one trusted verdict.
type Verifier struct {
	Header *verdict.Header
	Scope  batch.Scope // of the verdict's epoch
}

// Verify returns the answer to q, or an error if the proof does not settle it.
func (v Verifier) Verify(q Question, proof []byte) (*Answer, error) {
	r := wire.NewReader("proof", proof)
	r.Version(version)
	encoded, attached := r.Bytes(MaxBytes), r.Bytes(MaxBytes)
	if len(attached) > 0 && !slices.Contains([]Kind{Item, Observation, Run, Record, Layout, Stripe, Location, Read}, q.Kind) {
		r.Failf("it has an attachment that the question does not call for")
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	table, err := v.Header.VerifyExcerpt(encoded)
	if err != nil {
		return nil, err
	}
	a := &Answer{Question: q}
	switch q.Kind {
	case Provider:
		a.Provider, err = verdict.FindProvider(table, q.Provider)
	case Name:
		a.Provider, err = findNamed(table, q.Name)
	case Auditor:
		a.Auditor, err = verdict.FindAuditor(table, q.Auditor)
	case Item:
		a.Item, err = v.item(table, q.Item, attached)
		a.Nearest = catalog.NearestItem(attached)
	case Layout, Stripe, Location, Read:
		err = v.located(a, table, attached)
	case Record:
		a.Record, err = catalog.VerifyRecord(v.Header.After.Catalog.Root, q.Record, attached)
		a.RecordProof = attached
	case WrongJobs:
		a.WrongJobs, err = findWrongJobs(table, q.Provider)
	case CountedJobs:
		a.CountedJobs, err = verdict.FindCountedJobs(table, q.Provider)
	case Totals:
		a.Totals, err = verdict.FindTotals(table)
	case Coverage:
		a.Coverage, err = verdict.FindCoverage(table)
	case Account:
		if a.Account, err = verdict.FindAccount(v.Header, table, q.Provider); err == nil {
			a.Postponed, err = verdict.FindPostponed(table, verdict.AllPostponed)
		}
	case Observation:
		if a.Provider, err = verdict.FindProvider(table, q.Provider); err == nil {
			a.Report, err = v.report(q, a.Provider, attached)
		}
	case Run:
		a.Report, err = v.report(q, nil, attached)
	default:
		err = fmt.Errorf("no question is of kind %.40q", q.Kind)
	}
	if err != nil {
		return nil, err
	}
	return a, nil
}

var errNoRow = errors.New("the verdict lists a provider that has no row")

func findNamed(table verdict.Reader, name string) (*verdict.ProviderRow, error) {
	id, err := verdict.FindName(table, name)
	if id == nil {
		return nil, err
	}
	row, err := verdict.FindProvider(table, *id)
	if row == nil && err == nil {
		err = errNoRow
	}
	return row, err
}

func findWrongJobs(table verdict.Reader, p mesh.ProviderID) (jobs []verdict.WrongJobRow, err error) {
	rows, err := table.Find(wrongJobsOf(p))
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		job, err := verdict.DecodeWrongJobRow(row.Value)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, job)
	}
	return jobs, nil
}

func (v Verifier) item(table verdict.Reader, id mesh.ItemID, listing []byte) (*ItemVerdict, error) {
	item, found, err := catalog.VerifyItem(v.Header.After.Catalog.Root, id, listing)
	if !found {
		return nil, err
	}
	return v.judge(table, item)
}

// judge returns the verdict on each copy of a listed item.
func (v Verifier) judge(table verdict.Reader, item catalog.Item) (*ItemVerdict, error) {
	findings, err := findPlacements(table, item.ID)
	if err != nil {
		return nil, err
	}
	it := &ItemVerdict{ID: item.ID, Size: item.Size, Holders: make([]Holder, len(item.Holders))}
	for i, placed := range item.Holders {
		row, err := verdict.FindProvider(table, placed.Provider)
		if err != nil {
			return nil, err
		}
		if row == nil {
			return nil, errNoRow
		}
		h := &it.Holders[i]
		h.Provider, h.Due, h.Finding = *row, placed.Due, findings[placed.Provider]
		if h.Due > 0 {
			postponed, err := verdict.FindPostponed(table, verdict.PostponedQuery(h.Due))
			if err != nil {
				return nil, err
			}
			h.Due = postponed.Due(h.Due)
		}
		large, err := verdict.FindLargeLosses(table, verdict.LargeLossQuery(placed.Provider))
		if err != nil {
			return nil, err
		}
		h.LargeLoss = large[placed.Provider]
		h.Status = h.status(v.Header.Epoch)
	}
	return it, nil
}

func findPlacements(table verdict.Reader, id mesh.ItemID) (map[mesh.ProviderID]*verdict.PlacementRow, error) {
	rows, err := verdict.FindFindings(table, id[:])
	if err != nil {
		return nil, err
	}
	findings := map[mesh.ProviderID]*verdict.PlacementRow{}
	for i := range rows {
		findings[rows[i].Provider] = &rows[i]
	}
	return findings, nil
}

// entries returns the input set's entry for q's slot, and the auditor's batches up to it.
func (v Verifier) entries(q Question, proof []byte) (entry inputs.Entry, series []*batch.Batch, err error) {
	r, parts := wire.NewReader("batch proofs", proof), make([][]byte, q.Slot+1)
	for slot := range parts {
		parts[slot] = r.Bytes(MaxBytes)
	}
	if err := r.Close(); err != nil {
		return entry, nil, err
	}
	for slot, part := range parts {
		if entry, err = inputs.VerifyEntry(v.Scope, v.Header.Inputs, q.Auditor, mesh.Slot(slot), part); err != nil {
			return entry, nil, err
		}
		if entry.Batch != nil {
			series = append(series, entry.Batch)
		}
	}
	return entry, series, nil
}

// report returns nil if the input set has nothing from the auditor for the slot.
func (v Verifier) report(q Question, row *verdict.ProviderRow, proof []byte) (*Report, error) {
	entry, series, err := v.entries(q, proof)
	if err != nil || entry == (inputs.Entry{}) {
		return nil, err
	}
	r := &Report{Auditor: q.Auditor, Slot: q.Slot, Forked: entry.Fork != nil, Runs: []RunResult{}}
	if r.Forked {
		return r, nil
	}
	b := entry.Batch
	r.Batch, r.Catalog, r.OtherPlan = b.ID(), b.Catalog, b.Catalog != v.Header.Plan
	var first, count uint32
	if q.Kind == Run {
		first, count = q.Run, 1
	} else if row != nil && !r.OtherPlan {
		first, count = row.FirstRun, min(row.Runs, batch.MaxRuns)
	}
	for i, result := range batch.ReadLast(series, int(first), int(count)) {
		r.Runs = append(r.Runs, RunResult{first + uint32(i), result.Passes, result.End})
	}
	return r, nil
}
