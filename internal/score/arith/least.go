package arith

import (
	"cmp"
	"math/bits"
	"slices"
)

// shortList is the length up to which sorting is the quickest way to select.
const shortList = 12

// GatherLeast reorders values so that none of the first k is above any of the rest.
// It usually takes linear time, and no order that liars arrange makes it much slower
// than a sort.
func GatherLeast[T cmp.Ordered](values []T, k int) {
	for rounds := 2 * bits.Len(uint(len(values))); rounds > 0 && len(values) > shortList; rounds-- {
		a, b, c := values[0], values[len(values)/2], values[len(values)-1]
		pivot := max(min(a, b), min(max(a, b), c))
		below := moveToFront(values, pivot, false)
		if k <= below {
			values = values[:below]
			continue
		}
		settled := below + moveToFront(values[below:], pivot, true)
		if k <= settled {
			return
		}
		values, k = values[settled:], k-settled
	}
	slices.Sort(values)
}

// moveToFront moves the values below pivot, and if asked those equal to it, to the
// front, and counts them. It swaps every one, since a branch would be a coin toss.
func moveToFront[T cmp.Ordered](values []T, pivot T, equal bool) (moved int) {
	for i, v := range values {
		step := 0
		if v < pivot {
			step = 1
		}
		if equal && v == pivot {
			step = 1
		}
		values[i], values[moved] = values[moved], v
		moved += step
	}
	return moved
}
