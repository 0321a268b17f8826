package v1to4

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// judge sets the standing of a provider from the counts in its row, and from how
// many of the n auditors asked it through nearly all of the epoch. Whether a
// failure is disputed is known only once every provider is judged: see reach.
func (r Rules) judge(row *verdict.ProviderRow, found epoch.Finding, n, attended int) {
	f := mesh.Faulty(n)
	left := found.Emptied && row.BadData > 0 && int(row.Accusers) > f && failureOf(row, found.ShutOut).Failed()
	if left {
		// Its copies were drawn only so that it could earn by them until the release is in
		// force. It has deleted them, as it may, so neither passes nor failures count.
		forgetReads(row)
	}
	switch {
	case found.Retired:
		row.Standing, row.Disputed, row.Unverified = verdict.Retired, false, false
	case (row.Runs == 0 || left) && r.Revised && row.ProvenFailed():
		// Emptying it mends nothing. The archive gives it a few spare copies to pass by.
		row.Unverified = true
	case row.Runs == 0, left:
		row.Standing, row.Disputed, row.Unverified, row.FailedEpochs = verdict.Unproven, false, true, 0
	case int(row.Reporters) <= f:
		// Every report may be a liar's, so none of them changes anything.
		if row.Unverified = true; row.Standing == verdict.Retired {
			row.Standing = verdict.Unproven
		}
	default:
		row.Standing, row.Disputed = failureOf(row, found.ShutOut && int(row.Accusers) > f), false
		row.Unverified = row.Standing.Passes() && attended < mesh.LinkSize(n)
	}
}

func forgetReads(row *verdict.ProviderRow) {
	row.Reporters, row.Accusers, row.Challenges, row.Silences, row.BadData = 0, 0, 0, 0, 0
	row.HarshChallenges, row.HarshFailures, row.EndedRuns = 0, 0, 0
}

// failureOf returns the first rule that the counts in a row break, or Passing.
func failureOf(row *verdict.ProviderRow, shutOut bool) verdict.Standing {
	switch {
	case tally.Tally{Challenges: int64(row.HarshChallenges), Failures: int64(row.HarshFailures)}.Fails():
		return verdict.FailedRate
	case tooManyEnded(int64(row.EndedRuns), int64(row.PlannedRuns)):
		return verdict.FailedRuns
	case shutOut:
		return verdict.FailedShutOut
	}
	return verdict.Passing
}

// Speaks reports whether more than f of the n auditors reported on a row's provider,
// and if so whether that speaks for it: they found no failure, or one that promise 6
// may not hold against it. It reads the counts, so it serves for a retired provider too.
func Speaks(row *verdict.ProviderRow, n int) (heard, forIt bool) {
	f := mesh.Faulty(n)
	fails := failureOf(row, int(row.ShutOutBy) > f).Failed() && int(row.Accusers) > f && !row.Disputed
	heard = int(row.Reporters) > f
	return heard, heard && !fails && row.Accusers < row.Reporters
}

// conclude sets what follows from a row's standing and flags.
func conclude(row *verdict.ProviderRow, found epoch.Finding) {
	if row.Verified() {
		countFailedEpochs(row)
	}
	row.PassingBytes = 0
	if row.Standing.Passes() || row.Disputed {
		row.PassingBytes = found.IntactBytes
	}
}

func countFailedEpochs(row *verdict.ProviderRow) {
	if row.FailedEpochs++; !row.Standing.Failed() {
		row.FailedEpochs = 0
	}
}

// tooManyEnded is rule 2. Runs stop at their first failure, so an outage late
// in the epoch costs each run one failure against many passes; rule 1 alone
// would miss it.
func tooManyEnded(ended, planned int64) bool { return 100*ended > mesh.EndedPercent*planned }
