package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// offers returns the different values that some auditors offered in epoch 1.
func offers(nodes []*node) map[mesh.Hash]bool {
	values := map[mesh.Hash]bool{}
	for _, n := range nodes {
		for _, e := range n.events {
			if e.Kind == Offered && e.Epoch == 1 {
				values[e.Hash] = true
			}
		}
	}
	return values
}

func TestForksMadeBeforeTheDraftsCostNoQueryAfterCutoff(t *testing.T) {
	w := newWorld(t, 13, 3).startAll()
	honest := w.mount(func(w *world, liars, _ []*node) { w.equivocate(liars) })
	w.edit(honest, func(from, to *node, p Packet) exchange.Message {
		if kind := p.Message.Kind(); w.now >= w.cutoff(1) && (kind == exchange.KindQuery || kind == exchange.KindHeaders) && p.Epoch == 1 {
			t.Fatalf("after cutoff, auditor %d sent auditor %d a %T", from.id, to.id, p.Message)
		}
		return p.Message
	})
	w.expectFinal(1, w.cutoff(1)+2*time.Second)
	if forks := w.sets[1].Forks; len(forks) != 4 || len(forks[0].Sealed) != 1+2*8 {
		t.Fatalf("forks: %+v", forks)
	}
}

// Three forkers give every auditor its own version, so each quorum of seals has another union.
func TestRoundZeroDecidesInWhateverOrderSealsArrive(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, rng := newWorld(t, 19, 2), rand.New(rand.NewPCG(seed, 0))
			w.uneven = true
			for _, n := range w.nodes {
				n.skew = -time.Duration(rng.IntN(250)) * time.Millisecond
			}
			forkers, honest := w.startAll().nodes[:3], w.nodes[3:]
			for _, n := range forkers {
				n.faulty = true
			}
			w.edit(forkers, func(from, to *node, p Packet) exchange.Message {
				if header, ok := ownBatch(from, p); ok {
					return &exchange.Batch{Raw: w.sign(from, p.Epoch, header.Slot, 1+uint64(to.id)).Bytes()}
				}
				if p.Message.Kind() == exchange.KindSealed && to.id%6 == from.id {
					return nil
				}
				return p.Message
			})
			w.expectFinal(1, w.cutoff(1)+3*time.Second)
			w.expectRoundZeroWithoutAFetch(honest)
		})
	}
}

// Liars give their batches to two auditors each, the last just before cutoff. Their own
// seals come first, so that they are the first to be asked. They never answer.
func TestWithheldBatchesAreFetchedWithoutATimeout(t *testing.T) {
	w := newWorld(t, 13, 2)
	w.batchDelay = w.genesis.Schedule.Grace() - 2*oneWay
	honest := w.startAll().mount(func(w *world, liars, honest []*node) {
		w.edit(liars, func(from, to *node, p Packet) exchange.Message {
			if p.Message.Kind() == exchange.KindBatch && to != honest[from.id] && to != honest[4+from.id] {
				return nil
			}
			return p.Message
		})
	})
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	for _, n := range honest {
		if took := n.stepAt[Offered] - w.cutoff(1); took > exchange.Patience {
			t.Fatalf("auditor %d offered %v after cutoff", n.id, took)
		}
	}
}

// Older builds neither send drafts nor read them, and a liar's may stand for nothing.
func TestMissingAndFalseDraftsChangeNoInputSet(t *testing.T) {
	var want mesh.Hash
	for seed := range uint64(5) {
		w, rng := newWorld(t, 13, 3).startAll(), rand.New(rand.NewPCG(seed, 0))
		w.mount(func(w *world, liars, _ []*node) {
			w.silence(exchange.KindSealed)
			w.equivocate(liars)
		})
		w.edit(w.nodes, func(from, _ *node, p Packet) exchange.Message {
			if d, ok := p.Message.(*exchange.Draft); ok && rng.Uint64N(4) < seed {
				if d.Digest[0]++; !from.faulty {
					return nil
				}
			}
			return p.Message
		})
		w.expectFinal(1, w.cutoff(1)+2*time.Second)
		if got := w.sets[1].Root(); seed == 0 {
			want = got
		} else if got != want {
			t.Fatalf("with %d in 4 drafts spoilt, the input set differs", seed)
		}
	}
}
