// Package arith is the integer arithmetic that all versions of the rules share.
// Published verdicts depend on every rounding here.
package arith

import "math/bits"

// MulDiv returns x*y/z rounded down. The product may exceed 64 bits, but the
// quotient must not.
func MulDiv(x, y, z uint64) uint64 {
	hi, lo := bits.Mul64(x, y)
	q, _ := bits.Div64(hi, lo, z)
	return q
}

// Distance returns how far apart two numbers are.
func Distance(x, y uint64) uint64 { return max(x, y) - min(x, y) }

// Approach moves from 1/memory of the way to to. The step rounds up, so it
// arrives in the end.
func Approach(from, to, memory uint64) uint64 {
	step := (Distance(from, to) + memory - 1) / memory
	if to < from {
		return from - step
	}
	return from + step
}
