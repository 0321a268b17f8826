package replica

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/limits/clocks-ahead-from-the-start.md.
//
// Limit (faults): If a quorum of clocks are ahead by under three epochs, and more than `f` auditors reboot under
// them, or restart off Linux, the epochs that they pass become final early. No verdict is then due until real time catches up.
// To avoid it: Use several sources of time, and reboot no auditor under a wrong clock.
func TestLimitClocksThatAreALittleAheadAtAStartEndEpochsEarly(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	w.expectFinal(1, w.cutoff(1)+3*time.Second)
	w.crashAll()
	skewAll(w, 2*epochLength)
	w.startAll().runUntil(w.cutoff(2) - time.Millisecond)
	knownbug.Expect(t, w.sets[2] != nil, "epochs that have yet to pass are final")
}
