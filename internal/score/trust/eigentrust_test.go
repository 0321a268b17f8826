package trust

import (
	"math"
	"testing"
)

// Both cases are from the documentation of Karma3Labs/go-eigentrust.
func TestEigenTrustMatchesKnownAnswers(t *testing.T) {
	for _, c := range []struct {
		local [][]uint64
		pre   []uint64
		a     uint64
		want  []float64
	}{
		{[][]uint64{{0, 100, 75}, {0, 0, 0}, {0, 100, 0}}, []uint64{50, 0, 100}, unit / 2, []float64{28.0 / 129, 39.0 / 129, 62.0 / 129}},
		{[][]uint64{{0, 1, 3}, {0, 0, 1}, {1, 0, 0}}, []uint64{2, 8, 0}, unit / 10, []float64{0.40332937, 0.17074911, 0.42592152}},
	} {
		for i, got := range EigenTrust(c.local, c.pre, c.a) {
			if math.Abs(float64(got)/Mass-c.want[i]) > 5e-8 {
				t.Errorf("a = %d: peer %d has %.9f, want %.9f", c.a, i, float64(got)/Mass, c.want[i])
			}
		}
	}
}
