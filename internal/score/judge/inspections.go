package judge

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

// applyInspections is the stage that enters the archive's convictions and limits on downloads in the rows.
//
// It reads the version that this verdict adopts, so a conviction does not wait two epochs to come into force. It runs
// after all grading, and the next verdict starts from the rows without it. So a pardon leaves no trace in a score.
func (e *scoring) applyInspections() error {
	providers := e.Newest.Catalog.Providers()
	for i := range providers {
		if providers[i].Fields.IsZero() {
			continue
		}
		row := &e.rows.Providers[i]
		penalize(row, &providers[i], less(row.Share, e.rows.JobShares[i]))
		taken := row.Inspection.Forfeit + row.Inspection.Cut
		e.rows.StorageShare, e.rows.Unallocated = e.rows.StorageShare-taken, e.rows.Unallocated+taken
	}
	return nil
}

// penalize changes a row whose share has so much for storage. Pay for jobs stays, since the jobs were done.
func penalize(row *verdict.ProviderRow, p *catalog.Provider, storage uint64) {
	conviction, convicted := p.Conviction()
	limit, limited := p.DownloadLimit()
	if !convicted && !limited {
		return
	}
	found := verdict.Inspection{
		AuditStanding: row.Standing, AuditDisputed: row.Disputed, AuditUnverified: row.Unverified, AuditPassingBytes: row.PassingBytes,
	}
	standing := verdict.FailedDownloads
	if limited {
		found.LimitedSince, found.CutPercent = limit.Since, 100-limit.PayPercent
		found.Cut = storage - arith.MulDiv(storage, uint64(limit.PayPercent), 100)
	}
	if convicted {
		found.Failed, found.LastPassed, found.Forfeit = conviction.Failed, conviction.LastPassed, storage-found.Cut
		standing = verdict.FailedInspection
	}
	row.Inspection, row.Share = found, row.Share-found.Cut-found.Forfeit
	if (convicted || limit.PayPercent == 0) && row.Standing != verdict.Retired {
		row.Standing, row.Disputed, row.Unverified, row.PassingBytes = standing, false, false, 0
	}
}
