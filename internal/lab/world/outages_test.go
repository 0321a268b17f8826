package world

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func worldOf(t *testing.T, text string) *World {
	t.Helper()
	s, err := scenario.Parse([]byte("{auditors: 4, providers: 40, items: 99, epoch: 5m, " + text))
	if err != nil {
		t.Fatal(err)
	}
	return New(s, Hosts{Providers: []string{"a", "b"}}, time.Unix(1e9, 0))
}

func TestProvidersRefuseExactlyDuringTheirOutages(t *testing.T) {
	w := worldOf(t, "acts: [{do: drop, providers: all, how: hang, from: start 1 + 1m, until: start 3, on: 30s, off: 50s, spread: 1m}]}")
	rng := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		p, at := mesh.ProviderID(rng.IntN(w.Providers)), w.Begins().Add(time.Duration(rng.Int64N(int64(10*time.Minute))))
		down := slices.ContainsFunc(w.Outages(p), func(o Outage) bool { return o.Covers(at) })
		if outcome := w.React(Request{Provider: p, Time: at}).Outcome(time.Second); down != (outcome == mesh.NoAnswer) {
			t.Fatalf("provider %d at %v: down is %v, and the outcome %v", p, at, down, outcome)
		}
	}
	if w.Outages(0)[0].From.Equal(w.Outages(1)[0].From) {
		t.Error("two providers went down at the same time")
	}
}

func TestAHomeIsInOneFarm(t *testing.T) {
	w := worldOf(t, "acts: [{do: share_line, providers: all, machines: 4, kbit: 2000}]}")
	for p := range mesh.ProviderID(w.Providers) {
		if first := w.HomeOf(p).First; first != p/4*4 || w.FarmOf(p) != w.FarmOf(first) {
			t.Errorf("provider %d is in farm %d, and its home %d in farm %d", p, w.FarmOf(p), first, w.FarmOf(first))
		}
	}
}

func TestOnlyAProviderThatDropsEveryReadOfAnEpochIsDeadInIt(t *testing.T) {
	w := worldOf(t, `epochs: 3, acts: [
		{do: drop, providers: [1], from: start 1 + 1m, until: start 3 + 4m},
		{do: drop, providers: [2], percent: 99},
		{do: drop, providers: [3], from: start 1, until: start 3, on: 50s, off: 10s},
		{do: drop, providers: [4]}]}`)
	if got := w.dead(); !maps.EqualFunc(got, map[int][]int{1: {4}, 2: {1, 4}, 3: {4}}, slices.Equal) {
		t.Errorf("the dead are %v", got)
	}
}
