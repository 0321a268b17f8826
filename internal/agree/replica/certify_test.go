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
