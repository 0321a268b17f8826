package score_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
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

// See journal/bugs/providers/leaver-loses-its-flag.md.
//
// Known issue (harm): A provider that leaves while it is unproven, because at most `f` auditors can ask it, loses its held pay
// if it passes its last epoch with a failed read at every auditor.
func TestKnownBugAnUnprovenLeaverLosesHeldPayByAPassThatAllAccuse(t *testing.T) {
	accused, unheard := newPaidMesh(t).lateSilences(4, 1), publishtest.Epoch{Silent: []mesh.AuditorID{1, 2, 3}}
	for name, epochs := range map[string][]publishtest.Epoch{
		"is not accused":    {unheard, askedByOne(), unheard, {}},
		"is not unproven":   {unheard, unheard, unheard, accused},
		"leaves afterwards": {unheard, askedByOne(), unheard, accused, {}, {}},
	} {
		if leaver, other := payOfALeaver(t, epochs...); leaver != other {
			t.Fatalf("one that %s gets %v of %v", name, leaver, other)
		}
	}
	leaver, other := payOfALeaver(t, unheard, askedByOne(), unheard, accused)
	knownbug.Expect(t, leaver != other, "it gets %v of %v", leaver, other)
}
