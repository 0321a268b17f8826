package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
)

func TestThoseWhoSpoiltASumAreLeftOutUntilTheirSharesAreNeeded(t *testing.T) {
	w := newWorld(t, 28, 1).startAll() // A quorum's shares make two groups.
	honest := w.mount(spoilShares)
	blamed := func() (count int) {
		for _, n := range honest {
			count += len(slices.DeleteFunc(slices.Clone(n.events), func(e Event) bool { return e.Kind != BadShare }))
		}
		return count
	}
	w.expectFinal(1, w.cutoff(1)+time.Second)
	if blamed() == 0 {
		t.Fatal("no bad share was found")
	}
	w.expectFinal(2, w.cutoff(2)+time.Second)

	// Now only the liars make up a quorum, with right shares.
	silent := honest[:len(w.nodes)-len(honest)]
	w.tamper = func(from, _ *node, p Packet) exchange.Message {
		if kind := p.Message.Kind(); kind == KindReport && w.now > w.cutoff(3) || kind == KindShare && slices.Contains(silent, from) {
			return nil
		}
		return p.Message
	}
	w.expectFinal(3, w.cutoff(3)+time.Second)
}

// The certificate may be waiting for this auditor, and the search can take a second on a busy machine.
func TestAnAuditorSendsItsShareBeforeItSearchesForBadOnes(t *testing.T) {
	w := newWorld(t, 28, 1).startAll()
	last := w.mount(spoilShares)[0]
	w.edit(w.nodes, func(from, _ *node, p Packet) exchange.Message {
		if r, ok := p.Message.(*Report); ok && from.faulty && r.Certificate != nil {
			return nil // a liar's own share completes its quorum
		}
		return p.Message
	})
	last.extraScoring = w.genesis.Schedule.Grace() + time.Second
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	if signed, found := last.stepAt[Signed], last.stepAt[BadShare]; signed == 0 || found <= signed {
		t.Fatalf("it signed at %v, and found the first bad share at %v", signed, found)
	}
}
