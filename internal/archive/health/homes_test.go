package health

import (
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// mostShards tries every way to give the shards homes of their own.
func mostShards(h Homes, shards [][]plan.Copy, taken uint64) (most int) {
	if len(shards) == 0 {
		return 0
	}
	most = mostShards(h, shards[1:], taken)
	for _, c := range shards[0] {
		if home := uint64(1) << h.Of(c.Provider); c.State == plan.Good && taken&home == 0 {
			most = max(most, 1+mostShards(h, shards[1:], taken|home))
		}
	}
	return most
}

func TestAsManyShardsCountAsCanHaveHomesOfTheirOwn(t *testing.T) {
	homes := Homes{1, 1, 3, 4, 5, 5, 7, 8, 9}
	for seed := range uint64(2000) {
		random, shards := rand.New(rand.NewPCG(seed, 0)), make([][]plan.Copy, 6)
		for i := range shards {
			for _, p := range random.Perm(len(homes))[:random.IntN(3)] {
				shards[i] = append(shards[i], plan.Copy{Provider: mesh.ProviderID(p), State: []plan.State{plan.Good, plan.Good, plan.Failing, plan.Lost}[random.IntN(4)]})
			}
		}
		want, counted := mostShards(homes, shards, 0), map[uint32]bool{}
		homes.discountSharedHomes(shards)
		eachPresent(shards, func(c *plan.Copy) {
			if counted[homes.Of(c.Provider)] {
				t.Fatalf("seed %d: two copies in the home of provider %d count", seed, c.Provider)
			}
			counted[homes.Of(c.Provider)] = true
		})
		if got := (plan.Stripe{Shards: shards}).Good(); got != want {
			t.Fatalf("seed %d: %d good shards count, want %d", seed, got, want)
		}
	}
}
