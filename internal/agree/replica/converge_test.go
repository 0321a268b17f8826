package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/exchange"
)

func (w *world) expectRoundZeroWithoutAFetch(honest []*node) {
	w.t.Helper()
	for _, n := range honest {
		if n.saw(NewRound) || n.received[exchange.KindProposal] > 0 {
			w.t.Fatalf("auditor %d fetched %d bytes of proposals; left round 0: %v", n.id, n.received[exchange.KindProposal], n.saw(NewRound))
		}
	}
}

// busyWorld has 19 auditors that seal at different times, each with a last batch that no other has yet.
func busyWorld(t *testing.T, seed uint64) *world {
	w, rng := newWorld(t, 19, 1), rand.New(rand.NewPCG(seed, 0))
	w.genesis.Name = fmt.Sprint("lottery-", seed)
	w.id, w.uneven = w.genesis.ID(), true
	for _, n := range w.nodes {
		n.skew = -time.Duration(rng.IntN(250)) * time.Millisecond
		n.lateBy = w.genesis.Schedule.Grace() - n.skew
	}
	w.startAll().edit(w.nodes, func(from, to *node, p Packet) exchange.Message {
		if _, own := ownBatch(from, p); own && !from.saw(Sealed) {
			return nil
		}
		return p.Message
	})
	return w
}

func TestRoundZeroDecidesWhenLateBatchesMakeOffersDiffer(t *testing.T) {
	differed := 0
	for seed := range uint64(8) {
		w := busyWorld(t, seed)
		w.expectFinal(1, w.cutoff(1)+2*time.Second)
		w.expectRoundZeroWithoutAFetch(w.nodes)
		if len(offers(w.nodes)) > 1 {
			differed++
		}
	}
	if differed == 0 {
		t.Fatal("the offers never differed")
	}
}

func TestMissingAndFalseOutlinesOnlyCostTime(t *testing.T) {
	for seed := range uint64(4) {
		w := busyWorld(t, seed)
		w.edit(w.nodes, func(from, _ *node, p Packet) exchange.Message {
			if o, ok := p.Message.(*exchange.Outline); ok && from.id%2 == 0 {
				return nil
			} else if ok {
				o.Seats = exchange.NewInventory(bitset.New(2*19).FlipRange(0, uint(from.id)), 19, 2)
			}
			return p.Message
		})
		w.expectFinal(1, w.cutoff(1)+4*time.Second)
	}
}

// Round 0 fails whenever one of these liars wins the lottery. The next best value can be built, and needs no turn.
func TestAProposalThatIsShownToHalfCostsAboutASecond(t *testing.T) {
	var waits []time.Duration
	for seed := range uint64(16) {
		w := busyWorld(t, seed)
		w.mount(func(w *world, liars, _ []*node) {
			w.edit(liars, func(_, to *node, p Packet) exchange.Message {
				if _, votes := p.Message.(*Vote); votes && to.id%2 == 1 || p.Message.Kind() == exchange.KindProposal {
					return nil
				}
				return p.Message
			})
		})
		w.expectFinal(1, w.cutoff(1)+4*time.Second)
		if n := w.nodes[7]; n.saw(NewRound) {
			waits = append(waits, n.finalAt[1]-w.cutoff(1))
		}
	}
	if slices.Sort(waits); len(waits) < 3 || waits[(len(waits)-1)/2] > 2200*time.Millisecond {
		t.Errorf("the verdicts that needed a second round took %v", waits)
	}
}

// Floods and full lines have this effect too. Such a liar's seal shows that it does not reach everyone.
func TestALiarThatOnlyHalfCanHearDoesNotDivideRoundZero(t *testing.T) {
	for seed := range uint64(24) {
		w := busyWorld(t, seed)
		honest := w.mount(func(w *world, liars, _ []*node) {
			w.signPhantoms(liars[:3])
			w.edit(liars[:3], func(_, to *node, p Packet) exchange.Message {
				if _, votes := p.Message.(*Vote); votes && to.id%2 == 1 {
					return nil
				}
				return p.Message
			})
		})
		w.expectFinal(1, w.cutoff(1)+4*time.Second)
		if slices.ContainsFunc(honest, func(n *node) bool { return n.saw(NewRound) }) {
			t.Errorf("lottery %d needed a second round", seed)
		}
	}
}
