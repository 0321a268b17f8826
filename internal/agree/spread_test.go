package agree

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// In these tests a third is dead, so that a round needs every other prevote.

func TestARoundWaitsForAStragglerToFetchTheLead(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed, 31, 10)
		w.nodes[29].slowBy, w.nodes[30].slowBy = 2*time.Second, 2*time.Second
		w.launch(value)
		if took := w.finish(time.Minute); took > 3500*time.Millisecond || w.nodes[10].in.Round() != 1 {
			t.Errorf("seed %d: took %v and ended in round %d", seed, took, w.nodes[10].in.Round())
		}
	}
}

func TestAFetchThatOutlastsItsRoundIsNotWasted(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed, 31, 10)
		w.nodes[29].slowBy, w.nodes[30].slowBy = 7*time.Second, 7*time.Second
		w.launch(value)
		if took := w.finish(time.Minute); took > 8500*time.Millisecond || w.nodes[10].in.Round() != 2 {
			t.Errorf("seed %d: took %v and ended in round %d", seed, took, w.nodes[10].in.Round())
		}
	}
}

func TestAStragglerWithNoOfferSavesRoundZero(t *testing.T) {
	w := newWorld(t, 1, 31, 10)
	for seat := w.liars; seat < len(w.nodes); seat++ {
		if w.boot(seat); seat != 30 {
			w.offer(seat, value(0))
		}
	}
	if w.finish(time.Minute); w.nodes[10].in.Round() != 0 {
		t.Fatalf("it ended in round %d", w.nodes[10].in.Round())
	}
}

func TestVotersFetchOnlyTheBestProposalWhileItIsOnItsWay(t *testing.T) {
	w := newWorld(t, 1, 31, 10)
	for _, nd := range w.nodes {
		nd.slowBy = 2 * trip // for the listings
	}
	w.launch(value)
	w.finish(time.Minute)
	w.runUntil(w.now + time.Second)
	for seat, nd := range w.nodes {
		if len(nd.held) > 3 {
			t.Fatalf("seat %d holds %d values", seat, len(nd.held))
		}
	}
}

func TestALeadIsNotPrevotedAgainstALock(t *testing.T) {
	w, a := lockedSeat(t, 1)
	for liar := range 2 {
		a.tell(liar, 3, 0, &status{at: position{2, prevoted}, prevote: a.vote(liar, motion{prevoted, 2, value(1)})})
		a.tell(liar, 3, 0, &holding{available: []mesh.Hash{value(1)}})
	}
	w.runUntil(10 * time.Second)
	if got := w.cast[ballot{3, position{2, prevoted}}]; got != value(0) {
		t.Fatalf("it prevoted %s, and is locked on %s", got.Short(), value(0).Short())
	}
}

// What is common is not stored, so seats that restart can forget a value that another knows to be common.
func TestSeatsThatRestartWhileTwoValuesSpreadStillDecide(t *testing.T) {
	low, high := value(1), value(2)
	for seed := range uint64(5) {
		w := newWorld(t, seed, 4, 1)
		w.delay = func(int, int) (time.Duration, bool) { return 0, false }
		w.launch(func(seat int) mesh.Hash { return value(min(seat, 2)) })
		for _, nd := range w.nodes[1:] { // round 1 has failed
			nd.held[low], nd.held[high] = true, true
			nd.in.enter(1)
			nd.in.pass(precommitted, nil)
			nd.disk = nd.in.encodeRecord()
		}
		both := holding{held: []mesh.Hash{low, high}, available: []mesh.Hash{low, high}}
		w.nodes[1].in.setHolding(1, both)
		w.deliver(2, 1, encodeMessage(&both))
		w.deliver(3, 1, encodeMessage(&both))
		// The restarted seats hear of the first one's values before its proposal.
		w.delay = func(from, _ int) (time.Duration, bool) { return trip, from != 1 || w.now > time.Second }
		for _, seat := range []int{2, 3} {
			w.boot(seat)
			w.deliver(1, seat, encodeMessage(&both))
		}
		w.finish(time.Minute)
	}
}
