package health

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAMeshThatAuditsLessNeedsMoreEpochsToProveACopy(t *testing.T) {
	for _, c := range []struct{ minRuns, perRun, slots, want uint64 }{
		{300, 1800, 10, 12}, {30, 1800, 10, 120}, {300, 18000, 10, 120}, {300, 100, 10, 12}, {300, 1800, 2, 60}, {3000, 1800, 10, 10},
	} {
		if got := challenge.AuditEpochs(&mesh.Params{MinRuns: c.minRuns, PlacementsPerRun: c.perRun}, int(c.slots)); got != c.want {
			t.Errorf("%+v: %d epochs", c, got)
		}
	}
	if got := challenge.AuditEpochs(new(mesh.DefaultParams()), mesh.StandardSlots); got != 18 {
		t.Errorf("with random draws it takes %d epochs", got)
	}
}

func TestPassesDoNotProveACopyThatWasNotDrawnOrHasAFinding(t *testing.T) {
	findings := []verdict.PlacementRow{{Lost: true}, {Unavailable: true, Since: 30}, {}}
	for i := range findings {
		findings[i].Item = mesh.ItemID{byte(1 + i)}
	}
	h := NewHealth(32, nil, findings, nil)
	h.PassedEpochs = []uint64{17}
	start := AuditStart{Epoch: 20, Passed: []uint64{5}, Postponed: verdict.Postponed{19: 25}, Needed: 12}
	for due, want := range map[mesh.Epoch]bool{0: true, 19: false, 20: true, 21: false} {
		if h.auditedSince(start, mesh.ItemID{}, catalog.Holder{Due: due}) != want {
			t.Errorf("a copy that is listed as due in epoch %d is proved: %v", due, !want)
		}
	}
	for _, finding := range findings {
		if h.auditedSince(start, finding.Item, catalog.Holder{}) {
			t.Errorf("a copy is proved despite %+v", finding)
		}
	}
}
