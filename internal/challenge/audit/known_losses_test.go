package audit

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/explain"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The test of a loss takes only another item as its control.
//
// Known issue (harm): At a provider that holds only one item, damage to a part of it is never marked, although
// readers report it. The copy goes on passing.
func TestKnownBugReportedDamageInAProvidersOnlyCopyIsNotMarked(t *testing.T) {
	isMarked := func(itemsEach int) (marked bool) {
		withRig(t, 4, itemsEach, 2, func(r *rig) {
			damaged := r.items[0].ID
			r.answer = func(_ int, t batch.Target) mesh.Outcome {
				return outcomeIf(t.Item == damaged && t.Offset == 0, mesh.BadData)
			}
			r.startAll()
			for range 4 {
				must(0, r.runners[3].config.Tips.Damaged(batch.Claim{Item: damaged, Chunks: 1}))
				r.verdict()
			}
			r.expectFailed()
			marked = slices.Contains(r.lostItems(), damaged)
		})
		return marked
	}
	if !isMarked(5) {
		t.Fatal("it is not marked beside other copies either")
	}
	knownbug.Expect(t, !isMarked(1), "the copy passes after reports in four epochs")
}

// The finding lasts until a read fails, and none is made when no copy remains.
//
// Known issue (harm): A failed provider that came back, lost all its copies and went off again stays in bulletins as
// answering, for up to 15 minutes.
func TestKnownBugADeadProviderWithNoCopyLeftStaysAnswering(t *testing.T) {
	answering := func(lost int) (auditors int) {
		withRig(t, 10, 5, 2, func(r *rig) {
			r.answer = func(_ int, t batch.Target) mesh.Outcome {
				return outcomeIf(t.Provider == 0 && (r.now().Before(r.at(2, 5)) || r.now().After(r.at(3, 5))), mesh.NoAnswer)
			}
			found := r.holdTrials()
			r.startAll()
			r.verdict()
			r.until(2, 7)
			found.expect(r.t, 0, bulletin.Answering)
			r.ownUp(r.heldBy(0)[:lost])
			for range 4 {
				r.verdict()
			}
			found.mu.Lock()
			defer found.mu.Unlock()
			for seat := range rigAuditors {
				if found.now[[2]int{seat, 0}] == bulletin.Answering {
					auditors++
				}
			}
		})
		return auditors
	}
	if auditors := answering(1); auditors > 0 {
		t.Fatalf("with copies left, %d auditors find it answering", auditors)
	}
	auditors := answering(5)
	knownbug.Expect(t, auditors > 0, "two epochs after it went off, %d auditors find it answering", auditors)
}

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

// The explorer gives the same reasons, from web/explorer/src/reason.ts.
//
// Known issue (harm): When all of a provider's copies are lost, as after `accept-loss` of a whole store, `explain` and the
// explorer give as the reason for its standing that "only 0 auditors reported on it".
func TestKnownBugALostStoreIsExplainedByALackOfReports(t *testing.T) {
	var reasons string
	withRig(t, 4, 5, 2, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Provider == 0, mesh.BadData) }
		r.startAll()
		r.ownUp(r.heldBy(0))
		for range 3 {
			r.verdict()
		}
		if r.rows[0].Lost != 5 {
			r.t.Fatalf("the row is %+v", r.rows[0])
		}
		reasons = strings.Join(explain.Reasons(&r.rows[0], rigAuditors), "")
	})
	knownbug.Expect(t, strings.Contains(reasons, "Only 0 auditors"), "the reason given is %q", reasons)
}
