package plan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestASurplusGoesOnlyWhereRoomIsShort(t *testing.T) {
	all := []mesh.ProviderID{0, 1, 2}
	for name, c := range map[string]struct {
		edit func([]Provider)
		want []mesh.ProviderID
	}{
		"there is room":             {func([]Provider) {}, nil},
		"one holder is nearly full": {func(p []Provider) { p[1].Room = 5 }, []mesh.ProviderID{1}},
		"but the others share":      {func(p []Provider) { p[1].Room, p[0].Payee = 5, p[2].Payee }, nil},
		"the mesh is nearly full":   {func(p []Provider) { p[3].Held, p[2].Room = 1e6, 50 }, []mesh.ProviderID{2}},
	} {
		providers := apart(4)
		for i := range providers {
			providers[i].Held, providers[i].Room = 100, 100
		}
		if c.edit(providers); !slices.Equal(seeded(providers, 1).Surplus(all, 2, false), c.want) {
			t.Errorf("%s: spares %v", name, seeded(providers, 1).Surplus(all, 2, false))
		}
	}
}

func TestTrimmingKeepsTheWantedCopiesAsFarApartAsTheyWere(t *testing.T) {
	for seed := range uint64(2000) {
		r, providers := rand.New(rand.NewPCG(seed, 2)), apart(6)
		for i := range providers {
			providers[i].Network = providers[r.IntN(6)].Network
		}
		c, all, wanted := seeded(providers, seed), []mesh.ProviderID{0, 1, 2, 3, 4, 5}, 1+r.IntN(6)
		spared := c.Surplus(all, wanted, true)
		kept := slices.DeleteFunc(slices.Clone(all), func(p mesh.ProviderID) bool { return slices.Contains(spared, p) })
		if len(kept) != wanted || c.Spread(kept, wanted) != c.Spread(all, wanted) {
			t.Fatalf("seed %d: wanting %d keeps %v", seed, wanted, kept)
		}
	}
}

func TestCopiesGoToProvidersThatSleepAtOtherHours(t *testing.T) {
	var sleeper, rebooted Habit
	for _, away := range []bool{true, false, true} {
		sleeper.Observe(3, away)
		rebooted.Observe(3, !away)
	}
	providers := apart(4)
	providers[0].Sleeps, providers[1].Sleeps, providers[2].Sleeps, providers[3].Sleeps = sleeper.Sleeps(), sleeper.Sleeps(), sleeper.Sleeps(), rebooted.Sleeps()
	for seed := range uint64(20) {
		if got, _ := seeded(providers, seed).Choose(Request{Staying: []mesh.ProviderID{0}, Barred: []mesh.ProviderID{0}}); got != 3 {
			t.Fatalf("seed %d chose %d", seed, got)
		}
	}
}
