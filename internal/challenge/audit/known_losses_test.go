package audit

import (
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// This is TestEveryCopyThatWasRefusedIsLostTwoVerdictsLater with trials on. See journal/bug-patrol-forgot-missing-copies.md.
//
// Known issue (harm): When a stock server loses hundreds of copies, auditors meet more of them than they can mark. A
// third or more of those are only suspect, and not marked lost, two verdicts later.
func TestKnownBugInALargeLossRefusedCopiesAreMarkedLate(t *testing.T) {
	var met, late int
	withRig(t, 1, 1500, 7, func(r *rig) {
		var refused sync.Map // the items, in the first two epochs
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			gone := t.Item[9] < 100
			if gone && r.now().Before(r.at(3, 0)) {
				refused.Store(t.Item, true)
			}
			return outcomeIf(gone, mesh.BadData)
		}
		r.holdTrials()
		r.startAll()
		for range 4 {
			r.verdict()
		}
		for item := range refused.Range {
			if met++; r.state.Loss(0, item.(mesh.ItemID)) == nil {
				late++
			}
		}
	})
	knownbug.Expect(t, late > 0, "%d of %d refused copies are not marked", late, met)
}
