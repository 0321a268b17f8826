package plan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestNoOwnerGetsTwoCopiesEvenIfNobodyElseHasRoom(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		providers := randomMesh(r)
		for i := range providers {
			providers[i].Owner = 1 + r.Uint32N(3)
		}
		holders, owners := place(seeded(providers, seed), 4, 1), map[uint32]bool{}
		for _, id := range holders {
			owners[providers[id].Owner] = true
		}
		if len(owners) != len(holders) {
			t.Fatalf("seed %d: %d copies have %d owners", seed, len(holders), len(owners))
		}
	}
	two, away := apart(2), []mesh.ProviderID{0}
	two[0].Owner, two[1].Owner = 1, 1
	if _, found := seeded(two, 1).Choose(Request{Absent: away, Barred: away}); found {
		t.Error("an absent copy was replaced at its own owner")
	}
}

func TestCopiesAvoidRelaysThatWouldFailTogether(t *testing.T) {
	providers := apart(5)
	for i, relays := range [][]string{{"a", "b"}, {"b", "a"}, {"a", "b", "c"}, {"b", "c"}, {"c", "d"}} {
		providers[i].Relays = relays
	}
	for seed := range uint64(20) {
		c, order := seeded(providers, seed), []mesh.ProviderID{0}
		for range 2 {
			id, _ := c.Choose(Request{Staying: order[:1], Barred: order})
			order = append(order, id)
		}
		if !slices.Equal(order, []mesh.ProviderID{0, 4, 3}) || c.Spread(order, 3).Shared || !c.Spread([]mesh.ProviderID{0, 2}, 2).Shared {
			t.Fatalf("seed %d: it chose %v", seed, order)
		}
	}
}
