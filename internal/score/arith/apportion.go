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
	GatherLeast(remainders, len(remainders)-int(left))
	largest := remainders[len(remainders)-int(left):]
	least, ties := slices.Min(largest), 0
	for _, rest := range largest {
		if rest == least {
			ties++
		}
	}
	for i, claim := range claims {
		// A remainder fits 64 bits, so the products' overflows cancel.
		if rest := total*(claim>>shift) - parts[i]*sum; rest > least {
			parts[i]++
		} else if rest == least && ties > 0 {
			parts[i], ties = parts[i]+1, ties-1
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
