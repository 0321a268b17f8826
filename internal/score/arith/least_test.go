package arith

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestGatherLeastSplitsAsASortWould(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		values, distinct := make([]int, r.IntN(1<<r.IntN(10))), 1+r.IntN(1<<r.IntN(12))
		for i := range values {
			values[i] = r.IntN(distinct)
		}
		k, want := r.IntN(len(values)+1), slices.Sorted(slices.Values(values))
		GatherLeast(values, k)
		slices.Sort(values[:k])
		slices.Sort(values[k:])
		if !slices.Equal(values, want) {
			t.Fatalf("the least %d and the rest are %v", k, values)
		}
	}
}
