package judge

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
)

// payOrHold sets every provider's share under rules 5 and 6. A claim is in proportion to bytes or jobs
// and rounds down, so a provider gains nothing by splitting into many. A part that
// nobody qualifies for stays unallocated, so that pay for storage does not depend
// on there being jobs.
//
// A provider that is unverified or disputed claims as if it
// had passed, and its share is held. So no other share depends on how that ends.
// So it is with jobs whose pay is held: they claim in the epoch that counts them.
func payOrHold(rows *epoch.Rows, findings []epoch.Finding, jobPercent uint64) {
	providers := rows.Providers
	storage, jobs := make([]uint64, len(providers)), make([]uint64, len(providers))
	for i := range providers {
		p := &providers[i]
		storage[i], jobs[i] = arith.MulDiv(p.PassingBytes, presumedScore(p), unit), jobClaim(p)
	}
	forJobs := verdict.Whole / 100 * jobPercent
	storage, jobs = arith.Apportion(verdict.Whole-forJobs, storage), arith.Apportion(forJobs, jobs)
	rows.StorageShare, rows.JobShare, rows.Held = 0, 0, make([]uint64, len(providers))
	rows.JobPays = withholdJobPay(jobs, findings)
	for i := range providers {
		if p := &providers[i]; !p.Verified() {
			p.Share, rows.Held[i] = 0, storage[i]+jobs[i]
			rows.Coverage.Held += rows.Held[i]
		} else {
			p.Share = storage[i] + jobs[i]
			rows.StorageShare, rows.JobShare = rows.StorageShare+storage[i], rows.JobShare+jobs[i]
		}
	}
	rows.JobShares = jobs
	rows.Unallocated = verdict.Whole - rows.StorageShare - rows.JobShare
}

// presumedScore returns a row's score, or a whole one if no epoch has been able to give it any.
func presumedScore(p *verdict.ProviderRow) uint64 {
	if !p.Verified() && !hasScore(p) {
		return unit
	}
	return uint64(p.Score)
}

// jobClaim returns a row's claim on the budget for jobs.
func jobClaim(p *verdict.ProviderRow) uint64 {
	if !p.Standing.Passes() && !p.Disputed || p.BarredUntil != 0 {
		return 0
	}
	return uint64(p.Jobs) * presumedScore(p)
}

// withholdJobPay takes out of the shares for jobs those that wait for a re-run, and returns them.
func withholdJobPay(jobs []uint64, findings []epoch.Finding) verdict.JobPays {
	held := verdict.JobPays{}
	for i := range jobs {
		if findings[i].JobPay != nil {
			pay := *findings[i].JobPay
			pay.Share, jobs[i] = jobs[i], 0
			held[mesh.ProviderID(i)] = pay
		}
	}
	return held
}
