package audit

import (
	"errors"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This test is expected to fail, and is skipped when it does. See journal/bug-losses-and-repairs-late.md.
// The 7 auditors may make 8 claims each in an epoch.
func TestKnownBugMarkingNearlyStopsWhenManyCopiesAreGone(t *testing.T) {
	slow := false
	for _, share := range []byte{100, 180} { // of 256
		withRig(t, 1, 1500, 7, func(r *rig) {
			gone := func(item mesh.ItemID) bool { return item[9] < share }
			r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(gone(t.Item), mesh.BadData) }
			r.startAll()
			for range 4 {
				r.verdict()
			}
			if slices.ContainsFunc(r.lostItems(), func(item mesh.ItemID) bool { return !gone(item) }) {
				r.t.Errorf("with %d in 256 gone, an intact copy is marked", share)
			}
			slow = slow || len(r.lostItems()) < 4*7*8/2
		})
	}
	if !slow {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: four verdicts mark under half of what may be claimed")
}

func TestARestartedAuditorDrawsNoCopyThatWasLostAndReleased(t *testing.T) {
	for _, wasLost := range []bool{true, false} {
		m := rigMesh(t, 1, 6, 1)
		var earlier *verdict.Table
		onRig(t, m, func(r *rig) {
			admission := batch.Admission{Epoch: 1}
			for _, item := range r.items {
				admission.Items = append(admission.Items, item.ID)
			}
			admission.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
			r.adjust = func(_ int, c *Config) {
				if c.Tips = new(exam.Tips); wasLost {
					_ = c.Tips.Admit(admission, 7)
				}
			}
			r.startAll()
			r.verdict()
			earlier = r.table
		})
		var dropped []mesh.ItemID
		for _, item := range m.items {
			dropped = append(dropped, item.ID)
		}
		planned := m.Version
		latest := &verdict.Table{Header: earlier.Header}
		latest.Epoch, latest.After.Catalog = 2, m.Change(t, catalog.Draft{Drop: dropped}).Ref()
		m.Version = planned

		s := setup(m.Mesh, 0)
		s.Verdict = func(mesh.Epoch) (*verdict.Table, error) { return earlier, nil }
		d := NewDesk(s)
		d.Learn(latest, new(docket.State))
		sheet := must(d.Open(3, 0))
		ask, _ := sheet.Next(m.Genesis.Schedule.SlotStart(3, 1))
		// Copies that are only being moved are paid for until they have been, so they are still asked for.
		if _, err := sheet.Target(ask); errors.Is(err, challenge.ErrNothingToAsk) != wasLost {
			t.Errorf("lost before their release: %v; drawing gave %v", wasLost, err)
		}
	}
}
