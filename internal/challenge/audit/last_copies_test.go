package audit

import (
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/explain"
)

func TestReportedDamageInAProvidersOnlyCopyIsMarked(t *testing.T) {
	for _, c := range []struct {
		itemsEach int
		failure   mesh.Outcome
	}{{5, mesh.BadData}, {1, mesh.BadData}, {1, mesh.NoAnswer}} {
		withRig(t, 4, c.itemsEach, 2, func(r *rig) {
			damaged, failure := r.items[0].ID, c.failure
			r.answer = func(_ int, t batch.Target) mesh.Outcome {
				return outcomeIf(t.Item == damaged && t.Offset == 0, failure)
			}
			r.startAll()
			must(0, r.runners[3].config.Tips.Damaged(batch.Claim{Item: damaged, Chunks: 1}))
			r.verdict()
			r.verdict()
			for _, row := range r.rows {
				if hasNothing := row.ID == 0 && c.itemsEach == 1; row.Standing.Failed() || !row.Standing.Passes() && !hasNothing {
					r.t.Errorf("provider %d is %v", row.ID, row.Standing)
				}
			}
			if row := r.state.Loss(0, damaged); row == nil || row.Lost != (failure == mesh.BadData) {
				r.t.Errorf("a range that gives %v leaves the row %+v", failure, row)
			}
		})
	}
}

func TestAProviderWithNoCopyLeftIsNotFoundAnswering(t *testing.T) {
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
			r.stateTo(allSeats, r.heldBy(0)[:lost])
			if r.until(3, 0); lost == 5 { // before any verdict has the losses
				found.expect(r.t, 0, bulletin.Unlisted)
			}
			for range 4 {
				r.verdict()
				r.stateTo(allSeats, r.heldBy(0)[:lost])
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
	if auditors := answering(5); auditors > 0 {
		t.Errorf("after it went off, %d auditors find it answering", auditors)
	}
}

func TestALostStoreIsExplainedByItsLosses(t *testing.T) {
	var reasons string
	withRig(t, 4, 5, 2, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 0 && r.now().After(r.at(1, 2)), mesh.NoAnswer)
		}
		r.startAll()
		r.until(1, 0.5)
		for range 3 {
			r.stateTo(allSeats, r.heldBy(0))
			r.verdict()
		}
		if r.rows[0].Suspect != 5 {
			r.t.Fatalf("the row is %+v", r.rows[0])
		}
		reasons = strings.Join(explain.Reasons(&r.rows[0], rigAuditors), "")
	})
	if strings.Contains(reasons, "Only 0 auditors") || !strings.Contains(reasons, "None of its copies passes") {
		t.Errorf("the reason given is %q", reasons)
	}
}
