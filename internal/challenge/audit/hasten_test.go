package audit

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// tightMesh has one provider of 1,800 copies, with one run, and slots that outlast a silent recheck.
func tightMesh(t *testing.T) rigged {
	return rigMeshUnder(t, mesh.DefaultParams().Rules, 1, 1800, 1, func(g *mesh.Genesis) {
		g.Schedule = mesh.NewSchedule(g.Schedule.Start(1), 2*time.Minute)
	})
}

func onTightRig(t *testing.T, test func(*rig)) { onRig(t, tightMesh(t), test) }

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
	m := tightMesh(t)
	d := NewDesk(setup(m.Mesh, 0))
	var served batch.Target
	for slot := range mesh.Slot(7) {
		sheet := must(d.Open(1, slot))
		served = must(sheet.Target(Ask{}))
		sheet.Record(Ask{}, mesh.Pass, sheet.plan.Ticket(sheet.Lot(Ask{}), nil))
		d.Close(sheet)
	}
	sheet, now := must(d.Open(1, 7)), m.Genesis.Schedule.SlotStart(1, 8).Add(-1)
	sheet.Record(Ask{}, mesh.NoAnswer, sheet.plan.Ticket(sheet.Lot(Ask{}), nil))
	d.Hasten(sheet, Ask{})
	again, ok := d.NextRead(now)
	if !ok {
		t.Fatal("nothing follows the silence up")
	}
	d.FinishRead(again, Answer{Outcome: mesh.NoAnswer})
	if control, _ := d.NextRead(now); control.Item != served.Item {
		t.Errorf("the control is %v, and not %v", control.Item, served.Item)
	}
}
