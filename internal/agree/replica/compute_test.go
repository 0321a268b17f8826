package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
)

func TestTheAgreedSetIsScoredBeforeTheSeal(t *testing.T) {
	for name, a := range map[string]attack{
		"liars report late": func(w *world, liars, _ []*node) { w.reportLate(liars) },
		"liars fork":        func(w *world, liars, _ []*node) { w.equivocate(liars); w.proveForksMidway(liars) },
		"a third go down before their last batch": func(w *world, liars, _ []*node) {
			w.at(epochLength-time.Millisecond, func() {
				for _, n := range liars {
					w.crash(n)
				}
			})
		},
		"a change comes in the last second": func(w *world, _, _ []*node) {
			w.at(w.cutoff(1)-600*time.Millisecond, func() {
				for _, n := range w.nodes {
					n.change = changeOf(1)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 19, 4).startAll()
			honest := w.mount(a)
			w.runUntil(w.cutoff(1))
			guesses := make([]int, len(honest))
			for i, n := range honest {
				guesses[i] = n.computes
			}
			w.expectFinal(1, w.cutoff(1)+2*time.Second)
			for i, n := range honest {
				if n.computes != guesses[i] {
					t.Fatalf("auditor %d computed %d verdicts before cutoff, and %d after", n.id, guesses[i], n.computes-guesses[i])
				}
			}
		})
	}
}

func TestLiarsThatDribbleTheirBatchesCauseFewComputations(t *testing.T) {
	w := newWorld(t, 19, 4).startAll()
	honest := w.mount(func(w *world, liars, honest []*node) {
		mute(liars)
		at := epochLength
		for slot := range w.lastSlot() + 1 {
			for _, liar := range liars {
				raw := w.sign(liar, 1, w.lastSlot()-slot, 0).Bytes()
				for _, n := range honest {
					w.at(at, func() { w.inject(liar, n, 1, &exchange.Batch{Raw: raw}) })
				}
				at += reguessGap + 2*guessGap
			}
		}
	})
	w.expectFinal(1, w.cutoff(1)+2*time.Second)
	for _, n := range honest {
		if n.computes > maxGuesses+1 {
			t.Fatalf("auditor %d computed %d verdicts", n.id, n.computes)
		}
	}
}

// With hourly epochs the usual reports are minutes apart, and the drafts go out before the last batches.
func TestALastBatchThatOneAuditorWasShownIsScoredBeforeCutoff(t *testing.T) {
	defer func(usual time.Duration) { epochLength = usual }(epochLength)
	epochLength = time.Hour
	w := newWorld(t, 7, 1).startAll()
	w.batchDelay = w.genesis.Schedule.Grace() / 2
	honest := w.mount(func(w *world, liars, honest []*node) {
		w.edit(liars, func(_, to *node, p Packet) exchange.Message {
			if p.Message.Kind() == KindReport || p.Message.Kind() == exchange.KindBatch && to != honest[0] {
				return nil
			}
			return p.Message
		})
	})
	w.runUntil(w.cutoff(1))
	for _, n := range honest {
		if n.set == nil || len(n.set.Batches) != 7 {
			t.Fatalf("at cutoff auditor %d has not scored all seven batches", n.id)
		}
	}
}
