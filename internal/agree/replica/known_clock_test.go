package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// By the fast clock each seal is late, so it names no change.
//
// Known issue (delay): An auditor whose clock is epochs ahead counts as down for adopting a change. With `f` others
// down, changes wait, and `status` says to look for a slow clock.
// To avoid it: Put its clock right.
func TestKnownBugAFastClockAndAnAuditorDownFreezeAdoption(t *testing.T) {
	adopts := func(ahead time.Duration) bool {
		w := holding(t, 4, 7, 7, 7, 7)
		w.runUntil(5 * time.Second)
		w.crash(w.nodes[3])
		w.nodes[2].skew = ahead
		w.expectFinal(8, w.cutoff(8)+epochLength)
		return w.nodes[0].base.Adopted != Origin(w.genesis).Adopted
	}
	if !adopts(0) {
		t.Fatal("the change is not adopted with right clocks either")
	}
	knownbug.Expect(t, !adopts(24*time.Hour), "eight verdicts pass over a change that every auditor has")
}
