package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A start that finds the note of lost state for one open epoch writes it for the next too.
func TestKnownBugAnAuditorThatRestartsInEveryEpochKeepsItsLostState(t *testing.T) {
	w := newWorld(t, 4, 2).startAll()
	n := w.nodes[0]
	w.runUntil(12 * time.Second)
	w.crash(n)
	n.log = nil
	for e := mesh.Epoch(1); e <= 6; e++ {
		w.start(n)
		w.expectFinal(e, w.cutoff(e)+5*time.Second)
		w.crash(n)
	}
	if w.start(n); !n.m.Status(w.clock(n)).LostState {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: six epochs after it lost its disk, it still has lost state")
}
