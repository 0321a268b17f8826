package world

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The large providers' IDs are 4,000 apart, which many counts of farms divide.
func TestFarmsShareTheRunsEvenly(t *testing.T) {
	s, err := scenario.Parse([]byte("{auditors: 300, providers: 40000, items: 600000, epoch: 5m, farms: 2, params: {placements_per_run: 100}}"))
	if err != nil {
		t.Fatal(err)
	}
	w := New(s, Hosts{Providers: make([]string, 50)}, time.Time{})
	placements, runs := make([]int, w.Providers), make([]int, w.FarmCount())
	for n := range w.Items {
		for _, p := range w.Holders(nil, n) {
			placements[p]++
		}
	}
	for p, held := range placements {
		runs[w.FarmOf(mesh.ProviderID(p))] += (held + 99) / 100
	}
	if least, most := slices.Min(runs), slices.Max(runs); most > least*11/10 {
		t.Errorf("farms have %d to %d runs", least, most)
	}
}

func TestAHostListedTwiceHasPortsForAllItsProcesses(t *testing.T) {
	s, err := scenario.Parse([]byte("{auditors: 4, providers: 9, items: 9, epoch: 5m, farms: 2}"))
	if err != nil {
		t.Fatal(err)
	}
	w, used := New(s, Hosts{Providers: []string{"a", "b", "a"}, Auditors: []string{"a", "c", "c"}}, time.Time{}), map[Address]bool{}
	for farm := range w.FarmCount() {
		for door := range portsPerFarm {
			used[w.Farm(farm).Plus(door)] = true
		}
	}
	for a := range mesh.AuditorID(w.Auditors) {
		used[w.Peer(a)], used[w.HTTP(a)], used[w.Admin(a)] = true, true, true
	}
	if want := 6*portsPerFarm + 4*3; len(used) != want {
		t.Errorf("%d addresses, want %d", len(used), want)
	}
}
