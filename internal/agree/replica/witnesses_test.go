package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
)

func (w *world) damage(n *node) {
	w.crash(n)
	n.log = append(n.log[:len(n.log)/2], Record{n.base.Epoch + 1, []byte("rot")})
	w.start(n)
}

func TestAMeshWhoseDisksAreDamagedWhileItVotesGoesOn(t *testing.T) {
	for damaged := 2; damaged <= 4; damaged++ {
		w := newWorld(t, 4, 2).startAll()
		w.tamper = func(_, _ *node, p Packet) exchange.Message {
			if p.Message.Kind() == KindVote {
				return nil
			}
			return p.Message
		}
		w.runUntil(w.cutoff(1) + 2*time.Second)
		w.tamper = nil
		for _, n := range w.nodes[:damaged] {
			w.damage(n)
		}
		w.expectFinal(1, w.now+30*time.Second)
		w.expectFinal(3, w.cutoff(3)+2*time.Second)
	}
}

func TestAnAuditorThatLostStateBeforeTheVotingMakesUpABareQuorum(t *testing.T) {
	w := newWorld(t, 4, 2).startAll()
	w.runUntil(12 * time.Second)
	w.damage(w.nodes[0])
	w.runUntil(w.now + 2*time.Second)
	w.crash(w.nodes[3])
	w.expectFinal(2, w.cutoff(2)+10*time.Second)
}
