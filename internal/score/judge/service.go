package judge

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
)

// This file has what rules 6 and later do for a provider that leaves or comes back. Only rules 6 need heldPay and showStanding.

// resume readies the last verdict's row for judging.
func resume(row *verdict.ProviderRow, found epoch.Finding) {
	if row.Standing != verdict.Retired || found.Retired {
		return
	}
	switch row.Disputed, row.Unverified = false, false; {
	case row.PassingBytes > 0:
		row.Standing = verdict.Passing // It was leaving, and still earned.
	case row.FailedEpochs == 0:
		row.Score = 0 // It is admitted again, and starts as a newcomer.
	}
}

// forgetOutage drops the score that failures left, from a judged row that no longer shows them.
// A verified pass does that in any case, but an unverified one is paid by the score too.
func forgetOutage(row *verdict.ProviderRow, f int) {
	switch {
	case row.Verified():
	case row.FailedEpochs == 0:
		row.Score = 0
	case row.Standing.Passes(), int(row.Reporters) > f && int(row.Accusers) <= f:
		row.Score = unit
	}
}

// A heldPay is what a provider's last row says of its held pay.
type heldPay struct {
	open bool // pay may be held
	// unvouched means that a retired row with too few reporters may forfeit it, since no report is known to speak for it.
	unvouched bool
}

func heldPayAfter(last *verdict.ProviderRow, f int) heldPay {
	open, vouched := !last.Verified(), int(last.Reporters) > f && last.Accusers < last.Reporters
	return heldPay{open: open, unvouched: open && !vouched && last.Standing != verdict.Retired}
}

// showStanding keeps a leaver's judged row from being retired, if held pay depends on a standing that a retired row
// cannot show. Ledgers read such a row by its counts, and take it for a failure if over f auditors report and all accuse.
// If fewer report, they settle at once by the last counts that had so many.
func showStanding(row *verdict.ProviderRow, found *epoch.Finding, held heldPay, f int) {
	waits := held.open || !row.Verified() || found.JobPay != nil
	forfeits := held.unvouched
	if int(row.Reporters) > f {
		forfeits = waits && row.Accusers == row.Reporters
	}
	if found.Leaving && forfeits && (row.Standing.Passes() || row.Disputed) {
		found.Leaving, row.RunsJobs = false, false
	}
}

// retireLeavers marks as retired the providers that were judged and paid only because they were still audited.
// An unverified pass keeps its flag, which tells readers that its pay did not go by its score.
func retireLeavers(rows []verdict.ProviderRow, findings []epoch.Finding) {
	for p := range rows {
		if row := &rows[p]; findings[p].Leaving {
			row.Standing, row.Unverified = verdict.Retired, row.Unverified && row.Standing.Passes()
		}
	}
}
