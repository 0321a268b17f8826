package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
)

// spreading returns a mesh of seven whose last two stay connected and seal nothing.
// Auditors 3 and 4 lack change 1 at cutoff, and fetch it in half a second once they are told to.
func spreading(t *testing.T) *world {
	w := holding(t, 7, 1, 1, 1, 0, 0, 0, 0)
	w.nodes[5].faulty, w.nodes[6].faulty = true, true
	w.silence(exchange.KindSealed, KindVote, KindShare)
	for _, n := range w.nodes[3:5] {
		n.pull = func() { w.at(w.now+time.Second/2, func() { n.change = changeOf(1) }) }
	}
	return w
}

func TestAChangeThatIsStillSpreadingDelaysTheVerdictOnlyUntilItArrives(t *testing.T) {
	w := spreading(t)
	w.expectFinal(1, w.cutoff(1)+2*time.Second)
	if got := w.sets[1].Adopt; got != changeOf(1) {
		t.Errorf("change %d is adopted", got.Seq)
	}
}

// A liar shows a seal without the change to auditor 4 alone, which therefore offers at once. The others wait for it.
func TestAnAuditorThatHasOfferedStillRaisesItsSeal(t *testing.T) {
	w := spreading(t)
	silence := w.tamper
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		if from.id == 5 && to.id == 4 && p.Message.Kind() == exchange.KindSealed {
			return p.Message
		}
		return silence(from, to, p)
	}
	w.expectFinal(1, w.cutoff(1)+epochLength/4-time.Second)
}

func TestLiarsAloneRaiseNoSeal(t *testing.T) {
	w := holding(t, 7, 0, 0, 0, 0, 0, 1, 1)
	w.tamper = func(_, _ *node, p Packet) exchange.Message {
		if p.Message.Kind() == KindVote && w.now < w.cutoff(1)+3*time.Second {
			return nil
		}
		return p.Message
	}
	for _, n := range w.nodes[:5] {
		n.pull = func() { t.Errorf("auditor %d looks for a change that only two name", n.id) }
	}
	w.expectFinal(1, w.cutoff(1)+10*time.Second)
}

func TestAForgedRaiseAdoptsNothing(t *testing.T) {
	w := spreading(t)
	forger, silence := w.nodes[4], w.tamper
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		if m, ok := p.Message.(*exchange.Sealed); ok && from == forger && m.Seal.Adopt.Seq == 1 {
			from.faulty = true
			m.Seal.Signature[0]++
			return m
		}
		return silence(from, to, p)
	}
	w.runUntil(w.cutoff(1) + 2*time.Second)
	pool := w.nodes[0].m.epoch(1).pool
	if got := fmt.Sprint(pool.SealOf(3).Adopt.Seq, pool.SealOf(4).Adopt.Seq); got != "1 0" {
		t.Errorf("the true raise and the forged one leave the changes %s", got)
	}
}
