package score_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Known issue (harm): A sound provider that leaves loses its held pay if every reporter accuses it in the last epoch in which
// it is heard, and that row is not verified. A late return after an outage does that, and so does a restart during a split.
func TestKnownBugALeaverAccusedByAllInItsLastEpochLosesHeldPay(t *testing.T) {
	late, lateWant := payOfALeaver(t, afterABreak(0))
	restarted, restartedWant := payOfALeaver(t, restartInASplit(t))
	knownbug.Expect(t, late != lateWant || restarted != restartedWant,
		"it gets %v of %v after a late return, and %v of %v after a restart", late, lateWant, restarted, restartedWant)
}
