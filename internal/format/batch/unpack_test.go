package batch

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAppendToMatchesThePositionsPacked(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		var positions []int
		want, usual := []int32{-7}, 1+r.IntN(1<<r.IntN(22))
		for p := r.IntN(usual); p < MaxRuns && r.IntN(200) > 0; p += 1 + r.IntN(usual) {
			positions, want = append(positions, p), append(want, int32(p))
			if r.IntN(50) == 0 { // a gap of many words
				p += r.IntN(300 * usual)
			}
		}
		if got := NewSet(positions).appendTo([]int32{-7}); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}
