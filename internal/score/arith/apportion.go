package arith

import (
	"math/bits"
	"slices"
)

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
	GatherLeast(ranked, len(ranked)-int(left))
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
