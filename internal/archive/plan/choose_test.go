package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const probation = 168

// apart returns established providers that share nothing, and state no capacity.
func apart(n int) []Provider {
	providers := make([]Provider, n)
	for i := range providers {
		providers[i] = Provider{Payee: fmt.Sprint(i), Network: fmt.Sprint(i), Passed: probation, Open: true, Room: Unlimited}
	}
	return providers
}

func seeded(providers []Provider, seed uint64) *Chooser {
	return NewChooser(providers, probation, rand.New(rand.NewPCG(seed, 2)))
}

// place chooses the holders of a new item.
func place(c *Chooser, copies int, size uint64) (holders []mesh.ProviderID) {
	for i := range copies {
		if id, ok := c.Choose(Request{Size: size, Staying: holders, Barred: holders, AllowNewcomer: i == copies-1}); ok {
			holders = append(holders, id)
		}
	}
	return holders
}

// shares places items of one byte, and counts each provider's copies.
func shares(providers []Provider, items, copies int) []int {
	c, got := seeded(providers, 1), make([]int, len(providers))
	for range items {
		for _, id := range place(c, copies, 1) {
			got[id]++
		}
	}
	return got
}

func randomMesh(r *rand.Rand) []Provider {
	providers := make([]Provider, 1+r.IntN(1<<r.IntN(9)))
	groups := 1 + r.IntN(2*len(providers))
	for i := range providers {
		providers[i] = Provider{
			Payee: fmt.Sprint(r.IntN(groups)), Network: fmt.Sprint(r.IntN(groups)),
			Passed: uint32(r.IntN(2) * r.IntN(3*probation)), Open: r.IntN(8) > 0, Room: r.Uint64N(1 << r.IntN(12)),
		}
	}
	return providers
}

func TestEveryChoiceKeepsTheRulesThatAnyProviderCouldKeep(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 3))
		providers := randomMesh(r)
		c := seeded(providers, seed)
		for range 100 {
			var holders []mesh.ProviderID
			size, copies := 1+r.Uint64N(50), 1+r.IntN(4)
			fits := func(id int) bool {
				return providers[id].Open && providers[id].Room >= size && !slices.Contains(holders, mesh.ProviderID(id))
			}
			isApart := func(id int) bool {
				return !slices.ContainsFunc(holders, func(h mesh.ProviderID) bool {
					return providers[h].Payee == providers[id].Payee || providers[h].Network == providers[id].Network
				})
			}
			onProbation := func(id mesh.ProviderID) bool { return providers[id].Passed < probation }
			for i := range copies {
				var anyFits, anyApart, anyEstablished bool
				for id := range providers {
					anyFits, anyApart = anyFits || fits(id), anyApart || fits(id) && isApart(id)
					anyEstablished = anyEstablished || fits(id) && isApart(id) && !onProbation(mesh.ProviderID(id))
				}
				id, ok := c.Choose(Request{Size: size, Staying: holders, Barred: holders, AllowNewcomer: i == copies-1})
				switch {
				case ok != anyFits || ok && !fits(int(id)):
					t.Fatalf("seed %d: chose %d, %v, for %d bytes", seed, id, ok, size)
				case !ok:
					continue
				case anyApart && !isApart(int(id)):
					t.Fatalf("seed %d: %d shares with one of %v", seed, id, holders)
				case anyEstablished && onProbation(id) && (i < copies-1 || slices.ContainsFunc(holders, onProbation)):
					t.Fatalf("seed %d: the newcomer %d joins %v", seed, id, holders)
				}
				holders = append(holders, id)
				providers[id].Room -= size
			}
		}
	}
}

func TestSharesGoByRoomAndClaimingMoreThanTheMedianGainsNothing(t *testing.T) {
	providers := apart(6)
	for i, room := range []uint64{1 << 38, 1 << 39, 1 << 40, 1 << 41, 1 << 60, Unlimited} {
		providers[i].Room = room
	}
	got := shares(providers, 47_500, 1)
	for i, want := range []float64{2500, 5000, 10_000, 10_000, 10_000, 10_000} {
		if math.Abs(float64(got[i])/want-1) > 0.06 {
			t.Errorf("the shares are %v", got)
		}
	}
}

func TestEqualProvidersGetEqualSharesOfFewItems(t *testing.T) {
	if got := shares(apart(7), 14, 1); slices.Min(got) != 2 {
		t.Errorf("the shares are %v", got)
	}
}

func TestNewcomersGetCopiesButAtMostOneOfEachItem(t *testing.T) {
	for _, passed := range []uint32{1, 5, probation} { // in a young mesh too
		providers := apart(30)
		for i := range providers {
			providers[i].Passed = passed * uint32(count(i < 6))
		}
		got := shares(providers, 1000, 3)
		sum := 0
		for _, n := range got[6:] {
			sum += n
		}
		if sum > 1000 || slices.Min(got) == 0 {
			t.Errorf("after %d epochs the shares are %v", passed, got)
		}
	}
}

func TestWhereTooFewAreEstablishedThoseThatPassedLongestArePreferred(t *testing.T) {
	providers := apart(6)
	for i, passed := range []uint32{probation, 100, 30, 3, 0, 0} {
		providers[i].Passed = passed
	}
	if got := shares(providers, 10, 3); !slices.Equal(got, []int{10, 10, 10, 0, 0, 0}) {
		t.Errorf("the shares are %v", got)
	}
}

func TestAProviderThatIsAnEpochAheadDoesNotGetEveryItem(t *testing.T) {
	providers := apart(20)
	for i := range providers {
		providers[i].Passed = 63 + uint32(count(i == 0))
	}
	if got := shares(providers, 1000, 3); got[0] > 200 {
		t.Errorf("the shares are %v", got)
	}
}

// Items are placed in a poor mesh, and mended in whatever it becomes.
func TestMendingEndsAndSpreadsItemsWhereTheMeshAllows(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 4))
		poor := randomMesh(r)
		holders := place(seeded(poor, seed), 3, 0)
		grown := seed%2 == 0
		providers := poor
		if grown {
			for _, p := range apart(3 * len(poor))[:max(len(poor), 3)] {
				p.Payee, p.Network = "new"+p.Payee, "new"+p.Network
				providers = append(providers, p)
			}
		}
		c, wanted := seeded(providers, seed), len(holders)
		for moves := 0; ; moves++ {
			old, misplaced := c.Misplaced(Request{Staying: holders, Barred: holders}, wanted)
			if !misplaced {
				break
			}
			others := slices.DeleteFunc(slices.Clone(holders), func(id mesh.ProviderID) bool { return id == old })
			id, ok := c.Choose(Request{Staying: holders, Barred: holders, Mending: true})
			if !ok || moves > 2*wanted {
				t.Fatalf("seed %d: move %d of %v found %v", seed, moves, holders, ok)
			}
			holders = append(others, id)
		}
		recent := slices.DeleteFunc(slices.Clone(holders), func(id mesh.ProviderID) bool { return providers[id].Passed >= probation/2 })
		if grown && (c.Spread(holders, wanted).Shared || len(recent) > 1) {
			t.Fatalf("seed %d: the item stays at %v", seed, holders)
		}
	}
}

func TestACopyIsMisplacedOnlyIfAProviderCanTakeItsPlace(t *testing.T) {
	providers := apart(4)
	providers[1].Network = providers[0].Network
	all := []mesh.ProviderID{0, 1, 2}
	if old, ok := seeded(providers, 1).Misplaced(Request{Staying: all, Barred: all}, 2); !ok || old > 1 {
		t.Errorf("got %d, %v", old, ok)
	}
	providers[3].NoMending = true
	if old, ok := seeded(providers, 1).Misplaced(Request{Staying: all, Barred: all}, 2); ok {
		t.Errorf("copy %d is to go, though none can replace it", old)
	}
}

func BenchmarkPlaceThreeCopiesAmong40000(b *testing.B) {
	for _, name := range []string{"apart", "one network"} {
		b.Run(name, func(b *testing.B) {
			providers := apart(40_000)
			for i := range providers {
				if providers[i].Passed *= uint32(count(i%10 > 0)); name != "apart" {
					providers[i].Network = ""
				}
			}
			for c := seeded(providers, 1); b.Loop(); {
				place(c, 3, 1)
			}
		})
	}
}
