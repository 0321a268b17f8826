package plan_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var wide = stripe.Code{K: 32, N: 80}

// randomStripe has copies in every state, and more sound ones in some stripes than in others.
func randomStripe(rng *rand.Rand) plan.Stripe {
	s, sound, next := plan.Stripe{Code: []stripe.Code{{K: 4, N: 8}, {K: 8, N: 24}, wide}[rng.IntN(3)]}, 1-rng.Float64()/3, mesh.ProviderID(0)
	s.Shards = make([][]plan.Copy, s.Code.N)
	for i := range s.Shards {
		for more := true; more; more = rng.IntN(8) == 0 {
			c := plan.Copy{Provider: next, Audited: true}
			if next++; rng.Float64() > sound {
				c.State, c.Audited, c.Leaving = plan.State(rng.IntN(int(plan.Lost)+1)), rng.IntN(2) == 0, rng.IntN(8) == 0
				c.Awaited = c.State == plan.Absent && rng.IntN(2) == 0
			}
			s.Shards[i] = append(s.Shards[i], c)
		}
	}
	return s
}

func TestAStripeSparesNoShardThatItNeeds(t *testing.T) {
	spared := 0
	for seed := range uint64(5000) {
		s := randomStripe(rand.New(rand.NewPCG(seed, 1)))
		present, good, audited, spare := s.Present(), s.Good(), s.Audited(), s.Spare()
		needy := s.Missing() != nil || good <= s.Code.K
		for _, gone := range spare {
			s.Shards[gone.Shard] = slices.DeleteFunc(s.Shards[gone.Shard], func(c plan.Copy) bool { return c.Provider == gone.Provider })
		}
		if spared += len(spare); s.Present() != present || s.Good() != good || s.Audited() != audited {
			t.Fatalf("seed %d: giving up %v leaves fewer shards", seed, spare)
		}
		if needy && slices.ContainsFunc(spare, func(c plan.ShardCopy) bool { return !slices.ContainsFunc(s.Shards[c.Shard], plan.Copy.Counts) }) {
			t.Fatalf("seed %d: a stripe with %d shards, %d of them good, gives up %v", seed, present, good, spare)
		}
	}
	if spared < 1000 {
		t.Errorf("only %d copies were spared", spared)
	}
}

func TestTheThresholdsOfTheDefaultCode(t *testing.T) {
	with := func(counts map[plan.Copy]int) plan.Stripe {
		s := plan.Stripe{Code: wide}
		for c, n := range counts {
			s.Shards = append(s.Shards, slices.Repeat([][]plan.Copy{{c}}, n)...)
		}
		return s
	}
	audited, asleep := plan.Copy{Audited: true}, plan.Copy{State: plan.Absent, Awaited: true, Audited: true}
	gone, unverified := plan.Copy{State: plan.Absent, Audited: true}, plan.Copy{State: plan.Unverified, Audited: true}
	for _, c := range []struct {
		copies  map[plan.Copy]int
		missing int
		settled bool
	}{
		{map[plan.Copy]int{audited: 72, gone: 8}, 0, true},
		{map[plan.Copy]int{audited: 64, asleep: 8, gone: 8}, 0, true},
		{map[plan.Copy]int{audited: 63, asleep: 17}, 0, false},
		{map[plan.Copy]int{audited: 71, {}: 9}, 0, false},
		{map[plan.Copy]int{unverified: 80}, 0, false},
		{map[plan.Copy]int{audited: 20, asleep: 45, gone: 15}, 0, false},
		{map[plan.Copy]int{audited: 64, gone: 10, {State: plan.Lost}: 6}, 16, false},
	} {
		if s := with(c.copies); len(s.Missing()) != c.missing || s.Settled() != c.settled {
			t.Errorf("%v: %d to rebuild, settled %v", c.copies, len(s.Missing()), s.Settled())
		}
	}
}

func TestNoHomeGetsTwoShardsOfAStripe(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 2))
		providers, fit := make([]plan.Provider, 60+rng.IntN(200)), map[uint32]bool{}
		for id := range providers {
			p := plan.Provider{
				Home: 1 + rng.Uint32N(200), Payee: fmt.Sprint(rng.IntN(100)), Network: fmt.Sprint(rng.IntN(1 + int(seed))),
				Open: rng.IntN(10) > 0, Room: rng.Uint64N(100), Passed: rng.Uint32N(300), Sleeps: plan.Hours(rng.Uint32N(4)),
			}
			if providers[id] = p; p.Open && p.Room >= 10 && id > 0 {
				fit[p.Home] = true
			}
		}
		delete(fit, providers[1].Home)
		delete(fit, providers[2].Home)
		r := plan.ShardRequest{Code: wide, Size: 10, Count: 79, Barred: []mesh.ProviderID{0}, Holders: []mesh.ProviderID{1}, Absent: []mesh.ProviderID{2}}
		chosen, err := plan.NewChooser(providers, 168, rng).ChooseShards(r)
		if len(chosen) != min(len(fit), 79) || errors.Is(err, plan.ErrTooFewHomes) != (len(fit) < 79) {
			t.Fatalf("seed %d: %d were chosen from %d homes: %v", seed, len(chosen), len(fit), err)
		}
		if err != nil && !strings.Contains(err.Error(), fmt.Sprintf("only %d can", 1+len(chosen))) {
			t.Fatalf("seed %d: with %d chosen and one holder: %v", seed, len(chosen), err)
		}
		for _, id := range chosen {
			if p := providers[id]; !fit[p.Home] || !p.Open || p.Room < 10 || id == 0 {
				t.Fatalf("seed %d: provider %d was chosen: %+v", seed, id, p)
			}
			delete(fit, providers[id].Home)
		}
	}
}

func TestShardsAreSpreadOverNetworksRelaysSleepersAndNewcomers(t *testing.T) {
	providers := make([]plan.Provider, 2000)
	for id := range providers {
		p := plan.Provider{Payee: fmt.Sprint(id), Network: fmt.Sprint(id / 5), Open: true, Room: plan.Unlimited, Passed: 500}
		switch id % 4 {
		case 0:
			p.Relays = [][]string{{"a", "b"}, {"b", "a"}}[id/4%2]
		case 1:
			p.Sleeps = 0xff
		case 2:
			p.Passed = 0
		}
		providers[id] = p
	}
	c := plan.NewChooser(providers, 168, rand.New(rand.NewPCG(1, 1)))
	for range 50 {
		chosen, err := c.ChooseShards(plan.ShardRequest{Code: wide, Size: 1, Count: 80})
		networks, kinds := map[string]bool{}, [4]int{}
		for _, id := range chosen {
			networks[providers[id].Network] = true
			kinds[id%4]++
		}
		if err != nil || len(networks) != 80 || slices.Max(kinds[:3]) > 12 || slices.Min(kinds[:3]) < 6 {
			t.Fatalf("%d networks; relayed, sleepers, newcomers and others: %v; %v", len(networks), kinds, err)
		}
	}
}
