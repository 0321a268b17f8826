package judge

import (
	"cmp"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
)

// providerRows returns the last verdict's rows, brought up to date with the newest catalog and
// the docket, and what else those say about each provider. AuditedLost is auditedLosses.bytes.
func (e *scoring) providerRows(settled *docket.Findings, auditedLost []uint64) ([]verdict.ProviderRow, []epoch.Finding, error) {
	providers, last := e.Newest.Catalog.Providers(), e.Prev.Section(verdict.Providers)
	rows, findings := make([]verdict.ProviderRow, len(providers)), make([]epoch.Finding, len(providers))
	for i := range providers {
		p, row, found := &providers[i], &rows[i], &settled.Providers[i]
		if i < last.Len() {
			if err := row.DecodeNumbers(last.At(i).Value); err != nil {
				return nil, nil, err
			}
			row.ForgetInspection()
		}
		row.ID, row.Name, row.URL, row.Payee, row.Key = p.ID, p.Name, p.URL, p.Payee, p.Key
		row.Stock, row.RunsJobs = p.Kind == catalog.Stock, p.RunsJobs
		row.Jobs, row.BarredUntil = found.Jobs, found.OutUntil
		row.Lost, row.Suspect, row.ShutOutBy = found.Lost, found.Suspect, found.ShutOutBy

		due, errDue := owed(e.Newest, settled.State.Postponed, p.ID)
		audited, errAudited := owed(e.usual, settled.State.Postponed, p.ID)
		emptied, errEmptied := e.emptied(p.ID)
		if err := cmp.Or(errDue, errAudited, errEmptied); err != nil {
			return nil, nil, err
		}
		// Bytes that the newest version adds were not audited yet, so are not paid.
		intact := min(less(due.Bytes, found.LostBytes), audited.Bytes)
		// Those that it releases are paid while they are still audited. A release
		// also clears a loss, so that never comes to more than in the last epoch.
		intact = max(intact, min(row.PassingBytes, less(audited.Bytes, found.LostBytes)))
		// New bytes do not make up for lost ones.
		intact = min(intact, less(audited.Bytes, auditedLost[i]))
		if e.rules.PaysDrawnBytes {
			// What was drawn from is paid, whatever the last epoch earned and whatever the archive has signed since.
			drawn, err := e.drawnBytes(p.ID, audited.Bytes)
			if err != nil {
				return nil, nil, err
			}
			intact = max(intact, less(drawn, auditedLost[i]))
		}
		if settled.State.Unlisted[p.ID] != 0 { // Auditors may have skipped any of its copies.
			intact = 0
		}
		leaving := e.rules.PaysLeavers && p.Retired && e.usual.RunsOf(p.ID) > 0
		findings[i] = epoch.Finding{
			Retired: p.Retired && !leaving, Leaving: leaving, Emptied: emptied, ShutOut: found.ShutOut, IntactBytes: intact, JobPay: found.JobPay,
			Undrawn: due.Placements > 0 && uint64(found.Lost)+uint64(found.Unavailable) >= due.Placements,
		}
	}
	return rows, findings, nil
}

// drawnBytes returns how many of p's audited bytes the auditors drew from. They pass over
// the copies that the last verdict released, unless it released them all.
func (e *scoring) drawnBytes(p mesh.ProviderID, audited uint64) (uint64, error) {
	if audited == 0 || !e.AdoptedBefore.ReleasedSince(p, e.usual.Catalog.Ref().Seq) {
		return audited, nil
	}
	kept, err := e.AdoptedBefore.Holdings(p, e.Header.Epoch)
	if kept.Placements == 0 {
		return audited, err
	}
	return min(audited, kept.Bytes), err
}

// less subtracts, and stops at 0.
func less(from, amount uint64) uint64 { return from - min(amount, from) }

// emptied reports whether nothing is due from p, both now and in the version that the last
// verdict adopted. So a release excuses no read that came before its adoption.
func (e *scoring) emptied(p mesh.ProviderID) (bool, error) {
	if e.Newest.RunsOf(p) > 0 {
		return false, nil
	}
	if int(p) >= len(e.AdoptedBefore.Providers()) {
		return true, nil
	}
	held, err := e.AdoptedBefore.Holdings(p, e.Header.Epoch)
	return held.Placements == 0, err
}
