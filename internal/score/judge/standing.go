package judge

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// judge sets the standing of a provider from the counts in its row, and from how
// many of the n auditors asked it through nearly all of the epoch. Whether a
// failure is disputed is known only once every provider is judged: see reach.
func judge(row *verdict.ProviderRow, found epoch.Finding, n, attended int) {
	left := found.Emptied && row.BadData > 0 && int(row.Accusers) > mesh.Faulty(n) && failureOf(row, found.ShutOut).Failed()
	if left {
		// Its copies were drawn only so that it could earn by them until the release is in
		// force. It has deleted them, as it may, so neither passes nor failures count.
		forgetReads(row)
	}
	judgeAs(row, found, left, n, attended)
}

func judgeAs(row *verdict.ProviderRow, found epoch.Finding, left bool, n, attended int) {
	f := mesh.Faulty(n)
	switch {
	case found.Retired:
		row.Standing, row.Disputed, row.Unverified = verdict.Retired, false, false
	case (row.Runs == 0 || left) && row.ProvenFailed():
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

// excuseSilence does for a daemon what judge does for a server that says that its released copies are gone.
// It waits for the disputes, since silence may also be an outage that still earns what was served.
func excuseSilence(row, last *verdict.ProviderRow, found epoch.Finding, n int) {
	if row.Verified() && row.ProvenFailed() {
		row.Standing, row.Disputed = last.Standing, last.Disputed
		forgetReads(row)
		judgeAs(row, found, true, n, 0)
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

// provers returns a bit for each seat whose accusation can make a provider's failure
// undisputed. The provider is the one that all has just counted.
//
// Missing reports and contests can fail a provider that a calm epoch would pass: with fewer
// reports the f that rule 1 disbelieves weigh more, and extra challenges end more runs. So
// nobody proves a failure unless the epoch as planned fails the provider too.
func provers(row *verdict.ProviderRow, p mesh.ProviderID, found epoch.Finding, all, asPlanned *tally.Scanner) []uint64 {
	outage := tooManyEnded(int64(row.EndedRuns), int64(row.PlannedRuns))
	if outage && row.EndedRuns == row.Silences+row.BadData {
		return all.Accusers() // This is the usual dead provider, and needs no second count.
	}
	if asPlanned.Harshest(p).Fails() || outage || found.ShutOut {
		return asPlanned.Accusers()
	}
	return make([]uint64, len(all.Accusers()))
}
