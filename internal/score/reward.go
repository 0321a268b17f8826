package score

import (
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// reward sets every provider's share. A claim is in proportion to bytes or jobs
// and rounds down, so a provider gains nothing by splitting into many. A part that
// nobody qualifies for stays unallocated, so that pay for storage does not depend
// on there being jobs.
//
// Under rules that wait, a provider that is unverified or disputed claims as if it
// had passed, and its share is held. So no other share depends on how that ends.
// So it is with jobs whose pay is held: they claim in the epoch that counts them.
func (r Rules) reward(rows *Rows, findings []Finding, jobPercent uint64) {
	providers := rows.Providers
	storage, jobs := make([]uint64, len(providers)), make([]uint64, len(providers))
	for i := range providers {
		p := &providers[i]
		score := uint64(p.Score)
		if r.Waits && !p.Verified() && !r.hasScore(p) {
			score = unit
		}
		storage[i] = mulDiv(p.PassingBytes, score, unit)
		if (p.Standing.Passes() || r.Waits && p.Disputed) && p.BarredUntil == 0 {
			jobs[i] = uint64(p.Jobs) * score
		}
	}
	forJobs := verdict.Whole / 100 * jobPercent
	storage, jobs = Apportion(verdict.Whole-forJobs, storage), Apportion(forJobs, jobs)
	rows.StorageShare, rows.JobShare, rows.Held = 0, 0, make([]uint64, len(providers))
	rows.JobPays = verdict.JobPays{}
	for i := range providers {
		if findings[i].JobPay != nil {
			pay := *findings[i].JobPay
			pay.Share, jobs[i] = jobs[i], 0
			rows.JobPays[mesh.ProviderID(i)] = pay
		}
		if p := &providers[i]; r.Waits && !p.Verified() {
			p.Share, rows.Held[i] = 0, storage[i]+jobs[i]
			rows.Coverage.Held += rows.Held[i]
		} else {
			p.Share = storage[i] + jobs[i]
			rows.StorageShare, rows.JobShare = rows.StorageShare+storage[i], rows.JobShare+jobs[i]
		}
	}
	rows.Unallocated = verdict.Whole - rows.StorageShare - rows.JobShare
}

// Apportion splits total in proportion to claims by largest remainder, with
// ties going to the lower index. The parts sum to total exactly, unless every
// claim is zero; a claim of zero always gets nothing.
func Apportion(total uint64, claims []uint64) []uint64 {
	shift, sum := fitSum(claims)
	parts := make([]uint64, len(claims))
	if sum == 0 {
		return parts
	}
	remainders, left := make([]uint64, len(claims)), total
	for i, claim := range claims {
		hi, lo := bits.Mul64(total, claim>>shift)
		parts[i], remainders[i] = bits.Div64(hi, lo, sum)
		left -= parts[i]
	}
	if left == 0 {
		return parts
	}
	// The remainders come to left times sum, so more than left of them are positive.
	ranked := slices.Clone(remainders)
	gatherLeast(ranked, len(ranked)-int(left))
	least := slices.Min(ranked[len(ranked)-int(left):])
	for i, rest := range remainders {
		if rest > least {
			parts[i], left = parts[i]+1, left-1
		}
	}
	for i := 0; left > 0; i++ {
		if remainders[i] == least {
			parts[i], left = parts[i]+1, left-1
		}
	}
	return parts
}

// fitSum returns the fewest low bits to drop from each claim for their sum to
// fit 64 bits, which is none below 16 EiB, and that sum.
func fitSum(claims []uint64) (shift uint, sum uint64) {
	for ; ; shift++ {
		var overflow uint64
		sum = 0
		for _, claim := range claims {
			var carry uint64
			sum, carry = bits.Add64(sum, claim>>shift, 0)
			overflow |= carry
		}
		if overflow == 0 {
			return shift, sum
		}
	}
}
