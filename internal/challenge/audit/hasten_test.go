package audit

import (
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// onTightRig has one provider of 1,800 copies, with one run, and slots that outlast a silent recheck.
func onTightRig(t *testing.T, test func(*rig)) {
	onRig(t, rigMeshUnder(t, mesh.DefaultParams().Rules, 1, 1800, 1, func(g *mesh.Genesis) {
		g.Schedule = mesh.NewSchedule(g.Schedule.Start(1), 2*time.Minute)
	}), test)
}

func TestAnAuditorThatIsShutOutClaimsNoLoss(t *testing.T) {
	onTightRig(t, func(r *rig) {
		r.answer = func(seat int, _ batch.Target) mesh.Outcome {
			return outcomeIf(seat == 0 && r.now().After(r.at(1, 0)), mesh.BadData)
		}
		r.startAll()
		r.verdict()
		if claims := r.batches(func(b *batch.Batch) bool { return len(b.Claims) > 0 }); len(claims) > 0 || r.rows[0].Accusers != 1 {
			r.t.Errorf("%d batches make claims, and %d auditors accuse", len(claims), r.rows[0].Accusers)
		}
	})
}

func TestAHastyControlIsTheCopyThatWasLastServed(t *testing.T) {
	onTightRig(t, func(r *rig) {
		var mu sync.Mutex
		var lost, control mesh.ItemID
		served := map[mesh.ItemID]bool{}
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			mu.Lock()
			defer mu.Unlock()
			switch none := (mesh.ItemID{}); {
			case lost == none && seat == 0 && r.now().After(r.at(1, 7)) && !served[t.Item]:
				lost = t.Item
			case lost == none:
				served[t.Item] = true
			case control == none && seat == 0 && t.Item != lost:
				control = t.Item
			}
			return outcomeIf(t.Item == lost, mesh.NoAnswer)
		}
		r.startAll()
		r.verdict()
		mu.Lock()
		defer mu.Unlock()
		if !served[control] {
			r.t.Error("the control is a copy that was never served")
		}
	})
}
