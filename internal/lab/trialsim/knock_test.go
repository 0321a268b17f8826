package trialsim

import (
	"testing"
	"time"
)

func TestThoseThatTakeNoConnectionAreSuspendedSooner(t *testing.T) {
	s := newScene(1, 300, Attack{})
	dead := Provider{Drop: 1, From: 5 * time.Second}
	closed, relayed, stock := dead, dead, dead
	closed.Closed, relayed.Closed, relayed.Relayed, stock.Off, stock.Stock = true, true, true, true, true
	medians := map[Provider]time.Duration{closed: 9 * time.Second, relayed: 11 * time.Second, stock: 18 * time.Second}
	groups := map[Provider][]int{}
	for _, p := range []Provider{closed, relayed, stock} {
		groups[p] = s.add(30, p, 30*time.Second)
	}
	sound := s.add(4000, Provider{}, 0)
	w := New(s.Config)
	w.Run(70 * time.Second)
	for p, ids := range groups {
		if times := w.times(ids, true); times[0] > medians[p] || times[2] > 30*time.Second {
			t.Errorf("%+v: suspended in %v", p, times)
		}
	}
	if count := w.everSuspended(sound); count > 0 {
		t.Errorf("%d sound providers were suspended", count)
	}
}

// Knocks get their connection at a server whose disk hangs, which must not save it.
func TestAStockServerThatTakesConnectionsAndHangsIsSuspended(t *testing.T) {
	s := newScene(1, 300, Attack{})
	hung := s.add(20, Provider{Drop: 1, Stock: true}, 10*time.Second)
	s.add(2000, Provider{}, 0)
	w := New(s.Config)
	if w.Run(2 * time.Minute); w.times(hung, true)[2] > 100*time.Second {
		t.Errorf("suspended in %v", w.times(hung, true))
	}
}

func TestFalseEchoesCannotOverloadAProviderWithTheStatedRoom(t *testing.T) {
	for _, every := range []time.Duration{time.Second, 20 * time.Second} {
		s := newScene(1, 300, Attack{Hound: every, Echoing: true})
		var ids []int
		for _, p := range []Provider{{Room: 15}, {Room: 15, Refuses: true}, {Room: 4, Stock: true}} {
			ids = append(ids, s.add(ofEachKind, p, 0)...)
		}
		s.add(500, Provider{}, 0)
		w := New(s.Config)
		w.Run(3 * time.Minute)
		for _, id := range ids {
			if failed := w.Loads[id].FailedChallenges; failed > 0 || len(w.Changes[id]) > 0 {
				t.Errorf("echoes every %v: %+v failed %d challenges, and was suspended at %v", every, w.Providers[id], failed, w.Changes[id])
			}
		}
	}
}
