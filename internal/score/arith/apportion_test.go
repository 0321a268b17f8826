package arith

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestApportionIsWithinOneOfExact(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 5))
	for range 500 {
		total, claims, all := r.Uint64()>>r.IntN(64), make([]uint64, 1+r.IntN(9)), new(big.Int)
		for i := range claims {
			claims[i] = 1 + r.Uint64()>>(5+r.IntN(59))
			all.Add(all, new(big.Int).SetUint64(claims[i]))
		}
		var sum uint64
		for i, part := range Apportion(total, claims) {
			exact := new(big.Int).SetUint64(total)
			floor := exact.Div(exact.Mul(exact, new(big.Int).SetUint64(claims[i])), all).Uint64()
			if sum += part; part != floor && part != floor+1 {
				t.Fatalf("%d split by %v gives %d at %d", total, claims, part, i)
			}
		}
		if sum != total {
			t.Fatalf("%d split by %v sums to %d", total, claims, sum)
		}
	}
}
