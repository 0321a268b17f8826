package agree

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// These liars get a value of their own past the spreading, but let only a few
// seats learn that it is available. They need no second common value to divide a vote.

func init() {
	sieges = append(sieges,
		siege{"half-available", allDiffer, func(a *adversary) []tactic { return a.halfAvailable(0, 0) }},
		siege{"half-available+overloaded", overloaded, func(a *adversary) []tactic { return a.halfAvailable(0, 0) }},
		siege{"half-available+laggard", laggard, func(a *adversary) []tactic { return a.halfAvailable(0, 0) }},
		siege{"half-available+rush", allDiffer, func(a *adversary) []tactic { return append(a.halfAvailable(0, 0), a.rush) }},
		siege{"half-available-then-heavy", allDiffer, func(a *adversary) []tactic { return a.halfAvailable(heavy, 3) }},
		siege{"second-common", allDiffer, func(a *adversary) []tactic { return a.secondCommon() }},
		siege{"second-common+overloaded", overloaded, func(a *adversary) []tactic { return a.secondCommon() }},
		siege{"second-common+laggard", laggard, func(a *adversary) []tactic { return a.secondCommon() }},
	)
}

// halfAvailable gives a bait to f+1 seats, and tells one of them that the liars
// hold it too. It proposes the bait in every round. From round reveal on, unless
// that is 0, it lets everyone learn of it, so that a value is decided which most must still fetch.
func (a *adversary) halfAvailable(fetch time.Duration, reveal uint32) []tactic {
	bait, last := baitOf(1), len(a.w.nodes)-1
	a.w.heavy[bait] = fetch
	claim := func(to int, h *holding) {
		for liar := range a.pens {
			a.tell(liar, to, 0, h)
		}
	}
	return []tactic{func(from int, s *status) {
		if s.at == (position{0, prevoted}) && from >= last-a.w.liars {
			a.w.nodes[from].held[bait] = true
			if a.propose(from, 1, bait); from == last {
				claim(from, &holding{held: []mesh.Hash{bait}})
			}
		}
		if !entering(s) || s.at.round == 1 {
			return
		}
		if reveal > 0 && s.at.round >= reveal {
			claim(from, &holding{[]mesh.Hash{bait}, []mesh.Hash{bait}})
		}
		a.propose(from, s.at.round, bait)
	}}
}

// secondCommon is the liars' answer to the rule that only common values count. They
// make the bait common just after an honest value, and then propose it to two seats in each round.
func (a *adversary) secondCommon() []tactic {
	w, bait := a.w, baitOf(1)
	var watch func()
	watch = func() {
		if len(w.nodes[len(w.nodes)-1].in.common) == 0 {
			w.at(w.now+trip/10, watch)
			return
		}
		for seat := w.liars; seat < len(w.nodes); seat++ {
			for liar := range a.pens {
				a.tell(liar, seat, 0, &holding{[]mesh.Hash{bait}, []mesh.Hash{bait}})
			}
		}
	}
	w.at(trip, watch)
	return []tactic{func(from int, s *status) {
		if s.at == (position{0, prevoted}) && from >= len(w.nodes)-1-w.liars {
			w.nodes[from].held[bait] = true
			a.propose(from, 1, bait)
		}
		if entering(s) && s.at.round > 1 && from >= len(w.nodes)-2 {
			a.propose(from, s.at.round, bait)
		}
	}}
}
