package agree

import (
	"slices"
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
		siege{"second-common+heavy", allDiffer, func(a *adversary) []tactic {
			a.w.heavy[baitOf(1)] = heavy
			return a.secondCommon()
		}},
		siege{"many-common+overloaded", overloaded, func(a *adversary) []tactic { return []tactic{a.spreadSecond(mesh.Hash{1, 0xff, 0xff, 1}), a.trickle()} }},
		siege{"seesaw+rush", allDiffer, func(a *adversary) []tactic { return append(a.seesaw(), a.rush) }},
		siege{"seesaw+head-start", allDiffer, func(a *adversary) []tactic { return append(a.seesaw(), a.headStart) }},
		siege{"seesaw+last-lock", allDiffer, func(a *adversary) []tactic {
			return append(a.seesaw(), a.lateLock(2*a.w.liars+1, trip-time.Millisecond))
		}},
		siege{"refresh", allDiffer, (*adversary).refresh},
		siege{"refresh+overloaded", overloaded, (*adversary).refresh},
		siege{"seesaw", allDiffer, (*adversary).seesaw},
		siege{"seesaw+overloaded", overloaded, (*adversary).seesaw},
		siege{"seesaw+laggard", laggard, (*adversary).seesaw},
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
	return []tactic{a.spreadSecond(bait), func(from int, s *status) {
		if entering(s) && s.at.round > 1 && from >= len(w.nodes)-2 {
			a.propose(from, s.at.round, bait)
		}
	}}
}

// spreadSecond proposes a bait to f+1 seats for round 1, and makes it common just after an honest value.
func (a *adversary) spreadSecond(bait mesh.Hash) tactic {
	w := a.w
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
	return func(from int, s *status) {
		if s.at == (position{0, prevoted}) && from >= len(w.nodes)-1-w.liars {
			w.nodes[from].held[bait] = true
			a.propose(from, 1, bait)
		}
	}
}

// seesaw is the liars' answer to the rule that a winner cannot choose freely. In
// each round that they win, f+1 honest seats prevote one value, which the liars make
// a backing in private. In the next they show it to the other seats, who change sides.
func (a *adversary) seesaw() []tactic {
	w := a.w
	return []tactic{a.spreadSecond(mesh.Hash{1, 0xff, 0xff, 1}), func(from int, s *status) {
		if s.prevote != nil {
			a.collect(from, s.prevote)
		}
		if !entering(s) || s.at.round == 1 {
			return
		}
		i := slices.IndexFunc(a.complete, func(b *bundle) bool { return b.round == s.at.round-1 })
		if from < 2*w.liars && i >= 0 {
			a.propose(from, s.at.round, a.complete[i].value)
		} else if choice := w.nodes[from].in.ownChoice(); choice != nil {
			a.propose(from, s.at.round, *choice)
		}
	}}
}

// trickle is the liars' answer to the rule that the lowest common value wins. Of the
// values that f+1 honest seats hold, they make one more common in each round, each
// lower than the last, at a random moment for each seat. Winners propose it to half.
func (a *adversary) trickle() tactic {
	w := a.w
	var shown []mesh.Hash
	revealed := map[uint32]bool{}
	return func(from int, s *status) {
		in := w.nodes[from].in
		if entering(s) && len(shown) > 0 && from%2 == 0 {
			a.propose(from, s.at.round, shown[len(shown)-1])
		}
		if s.at.step != prevoted || len(in.common) == 0 || revealed[s.at.round] || len(shown) == maxHeld {
			return
		}
		revealed[s.at.round] = true
		var next mesh.Hash
		for v, support := range in.support {
			if support.held > w.liars && below(next, v) && below(v, *in.lowestCommon(w.now)) {
				next = v
			}
		}
		if !valid(next) {
			return
		}
		shown = append(shown, next)
		for seat := w.liars; seat < len(w.nodes); seat++ {
			after := w.upTo(8 * trip)
			for liar := range a.pens {
				a.tell(liar, seat, after, &holding{held: shown})
			}
		}
	}
}

// refresh shows everyone the last round's backing as each round begins, so that it is
// news, and proposes another common value to one seat.
func (a *adversary) refresh() []tactic {
	w := a.w
	return []tactic{a.spreadSecond(baitOf(1)), func(from int, s *status) {
		if s.prevote != nil {
			a.collect(from, s.prevote)
		}
		i := slices.IndexFunc(a.complete, func(b *bundle) bool { return b.round+1 == s.at.round })
		if !entering(s) || i < 0 {
			return
		}
		a.tell(0, from, 0, a.complete[i])
		for _, v := range w.nodes[from].in.common {
			if v != a.complete[i].value && from == w.liars {
				a.propose(from, s.at.round, v)
			}
		}
	}}
}
