// Package hashsort sorts values whose keys begin with a hash.
package hashsort

import (
	"iter"
	"math/bits"
	"slices"
)

// Sorted returns about so many values in the order of compare, which must put a lower prefix first.
// It is not stable, and reads the values twice.
//
// It deals the values into buckets by their prefixes, and sorts each bucket. That takes linear
// time if the prefixes are spread evenly, and little longer than slices.SortFunc if they are not.
func Sorted[T any](values iter.Seq[T], about int, prefix func(T) uint64, compare func(a, b T) int) []T {
	bucketBits := bits.Len(uint(about / 4))
	shift := 64 - bucketBits
	next := make([]int32, 1<<bucketBits) // by bucket: first its size, then where its next value goes
	for v := range values {
		next[prefix(v)>>shift]++
	}
	start := int32(0)
	for bucket, size := range next {
		next[bucket], start = start, start+size
	}
	sorted := make([]T, start)
	for v := range values {
		place := &next[prefix(v)>>shift]
		sorted[*place] = v
		*place++
	}
	start = 0
	for _, end := range next {
		slices.SortFunc(sorted[start:end], compare)
		start = end
	}
	return sorted
}
