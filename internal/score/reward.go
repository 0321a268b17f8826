package score

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// reward sets every provider's share and returns what the two parts came to. A
// claim is in proportion to bytes or jobs and rounds down, so a provider gains
// nothing by splitting into many. A part that nobody qualifies for stays
// unallocated, so that pay for storage does not depend on there being jobs.
func reward(providers []verdict.ProviderRow, jobPercent uint64) (paidForStorage, paidForJobs uint64) {
	storage, jobs := make([]uint64, len(providers)), make([]uint64, len(providers))
	for i := range providers {
		p := &providers[i]
		storage[i] = mulDiv(p.PassingBytes, uint64(p.Score), unit)
		if p.Standing.Passes() && p.BarredUntil == 0 {
			jobs[i] = uint64(p.Jobs) * uint64(p.Score)
		}
	}
	forJobs := verdict.Whole / 100 * jobPercent
	storage, jobs = Apportion(verdict.Whole-forJobs, storage), Apportion(forJobs, jobs)
	for i := range providers {
		providers[i].Share = storage[i] + jobs[i]
		paidForStorage, paidForJobs = paidForStorage+storage[i], paidForJobs+jobs[i]
	}
	return paidForStorage, paidForJobs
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
	type remainder struct {
		size  uint64
		index int
	}
	remainders := make([]remainder, 0, len(claims))
	left := total
	for i, claim := range claims {
		hi, lo := bits.Mul64(total, claim>>shift)
		part, rest := bits.Div64(hi, lo, sum)
		parts[i], left = part, left-part
		if rest > 0 {
			remainders = append(remainders, remainder{rest, i})
		}
	}
	slices.SortFunc(remainders, func(a, b remainder) int {
		if a.size != b.size {
			return cmp.Compare(b.size, a.size)
		}
		return a.index - b.index
	})
	for _, r := range remainders[:left] {
		parts[r.index]++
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
