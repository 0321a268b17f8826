package hashsort

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortedMatchesAPlainSortHoweverThePrefixesAreSpread(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for size := range 500 {
		values, mask := make([]uint64, size), r.Uint64()>>(r.IntN(2)*r.IntN(64))
		for i := range values {
			values[i] = r.Uint64() & mask
		}
		got := Sorted(slices.Values(values), size, func(v uint64) uint64 { return v &^ 0xffff }, cmp.Compare[uint64])
		if slices.Sort(values); !slices.Equal(got, values) {
			t.Fatalf("%d values under the mask %x: got %x, want %x", size, mask, got, values)
		}
	}
}
