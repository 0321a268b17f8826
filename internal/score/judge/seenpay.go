package judge

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// payForSeen sets every provider's share, and all of it is final.
//
// The storage budget of the seen slots is cut into a slice for each provider, by bytes and whatever its standing. A row
// earns a part of its own slice, and the rest is unallocated. So no provider gains when another fails or is slandered.
//
// The budget for jobs does not depend on the slots, since a job's record is its own evidence.
func payForSeen(s *tally.Hearing, rows *epoch.Rows, findings []epoch.Finding, cutOff []int, jobPercent uint64) {
	forJobs := verdict.Whole / 100 * jobPercent
	seen := &verdict.Seen{Slots: s.SeenSlots()}
	seen.Budget = arith.MulDiv(verdict.Whole-forJobs, uint64(seen.Count()), uint64(s.Slots))
	seen.Unseen = verdict.Whole - forJobs - seen.Budget

	bytes, jobs := make([]uint64, len(findings)), make([]uint64, len(findings))
	for i := range findings {
		jobs[i] = jobClaim(&rows.Providers[i])
		if !findings[i].Retired {
			bytes[i] = findings[i].IntactBytes
			seen.Bytes += bytes[i]
		}
	}
	slices, served := arith.Apportion(seen.Budget, bytes), servedShares(s, rows.Providers, cutOff)
	rows.JobShares = arith.Apportion(forJobs, jobs)
	rows.JobPays = withholdJobPay(rows.JobShares, findings)

	rows.Seen, rows.Earned, rows.Held = seen, make([]verdict.Earned, len(findings)), make([]uint64, len(findings))
	rows.StorageShare, rows.JobShare = 0, 0
	for i := range rows.Providers {
		p, rate := &rows.Providers[i], served[i]
		if p.Verified() && p.Standing.Passes() {
			rate = p.Score
		}
		storage := arith.MulDiv(slices[i], uint64(rate), unit)
		p.Share = storage + rows.JobShares[i]
		rows.StorageShare, rows.JobShare = rows.StorageShare+storage, rows.JobShare+rows.JobShares[i]
		rows.Earned[i] = verdict.Earned{Served: served[i], JobShare: rows.JobShares[i], FailedBytes: less(bytes[i], p.PassingBytes)}
	}
	rows.Unallocated = verdict.Whole - rows.StorageShare - rows.JobShare
}

// servedShares returns, by provider, how much of its challenges each unverified pass or disputed failure served. It is 0 for the
// other rows, for one on which only f auditors reported, and if no slot was seen.
func servedShares(s *tally.Hearing, providers []verdict.ProviderRow, cutOff []int) []uint32 {
	var wanted []mesh.ProviderID
	for i := range providers {
		if p := &providers[i]; !p.Verified() && (p.Standing.Passes() || p.Disputed) && int(p.Reporters) > mesh.Faulty(s.Seats) {
			wanted = append(wanted, mesh.ProviderID(i))
		}
	}
	if wanted == nil || s.SeenSlots() == 0 { // A calm epoch never needs the answers.
		return make([]uint32, len(providers))
	}
	return s.Answers(cutOff).Served(providers, wanted)
}
