package audit

import (
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// lateInALargeLoss has a provider lose 39% of its copies, with trials on. It returns how many of those auditors
// meet in two epochs, and how many of these are not marked two verdicts later.
func lateInALargeLoss(t *testing.T, runs uint64) (met, late int) {
	withRig(t, 1, 1500, runs, func(r *rig) {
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
	return met, late
}

func TestInALargeLossRefusedCopiesAreMarkedInTime(t *testing.T) {
	if met, late := lateInALargeLoss(t, 7); late > 0 || met == 0 {
		t.Errorf("%d of %d refused copies are not marked", late, met)
	}
}

// See journal/limits/votes-under-the-cap.md.
//
// Limit (delay): When a provider with one run from each auditor loses hundreds of copies and does not own up,
// auditors meet more of them than they can mark. Most of those are only suspect, and not marked lost, two verdicts later.
func TestLimitInALargeLossUnderTheTightestCapRefusedCopiesAreMarkedLate(t *testing.T) {
	met, late := lateInALargeLoss(t, 1)
	knownbug.Expect(t, late > 0, "%d of %d refused copies are not marked", late, met)
}
