package audit

import (
	"math"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// Provider 0 is off from one slot of epoch 2 to another, and the auditors' own trouble can leave that only disputed.
// Rules 6 then held its whole pay, and paid that at its next pass.
func TestAnOutageBesideTheAuditorsTroubleIsNotPaid(t *testing.T) {
	for name, c := range map[string]struct {
		from, to float64
		most     float64 // of a sound provider's pay: the share of the counted reads that it was up for
		trouble  func(*rig)
	}{
		"it ends just after a restart": {3, 4, 0.91, func(r *rig) { r.powerCutIn2(1.3, 3.05) }},
		"a split voids the last two slots": {0.2, 10, 0, func(r *rig) {
			r.splitIn2(0.2, 0.8)
			r.splitIn2(8, 10)
		}},
		"two rounds of restarts pass for a split": {1.1, 6, 0.65, func(r *rig) {
			r.restartIn2(1.2)
			r.restartIn2(1.6)
		}},
		"it returns late from a split": {0.2, 7, 0.41, func(r *rig) { r.splitIn2(0.2, 1.5) }},
	} {
		t.Run(name, func(t *testing.T) {
			// The rules' number changes every draw. With those of rules 7 each failure is disputed, and with others it may be proved.
			for _, version := range []uint64{7, rules.Newest} {
				onRig(t, rigMeshUnder(t, version, 4, 5, 5), func(r *rig) {
					r.offIn2(1, c.from, c.to)
					c.trouble(r)
					row, sound := r.rowIn2(), &r.rows[1]
					got := float64(row.Share) / float64(must(challenge.NewPlan(r.Version, 2)).Holdings(0).Bytes) / (float64(sound.Share) / float64(sound.PassingBytes))
					proved := version > 7 && row.ProvenFailed() && row.Share == 0
					if sound.Share == 0 || !proved && (!row.Disputed || got > c.most || got < c.most-0.1) {
						r.t.Errorf("under rules %d it gets %.2f of a sound provider's pay by the row %+v", version, got, row)
					}
				})
			}
		})
	}
}

// The reports are those of a firewall before all auditors but one, so the failures are only disputed.
func TestOneLiarGetsNoPayForProvidersThatAllDieAtOnce(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.answer = func(seat int, _ batch.Target) mesh.Outcome {
			return outcomeIf(seat > 0 && r.now().After(r.at(2, 2)), mesh.NoAnswer)
		}
		r.startAll()
		r.verdict()
		whole := r.rows[0].Share
		r.verdict()
		if row := r.rows[0]; !row.Disputed || 100*row.Share > 21*whole || 100*row.Share < 19*whole {
			r.t.Errorf("after two slots of ten it gets %d of %d, by the row %+v", row.Share, whole, row)
		}
	})
}

// The cause of the void reads does not matter. A flood of the auditors' ports is one.
func TestTimeInWhichNoReadCountsIsPaidOnlyByWhatWasSeen(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 0 && r.now().Before(r.at(3, 0)), mesh.NoAnswer)
		}
		r.startAll()
		r.splitIn2(0, 9.9)
		pay := &payroll{rig: r}
		seenSlots := func() float64 {
			pay.verdict()
			return float64(must(verdict.FindSeen(r.table)).Count())
		}
		dead := seenSlots() + seenSlots()
		if r.table.Unallocated != verdict.Whole {
			r.t.Errorf("an unseen epoch leaves only %d unallocated", r.table.Unallocated)
		}
		served := seenSlots()
		if share := pay.perByte(0) / pay.perByte(1); math.Abs(share-served/(dead+served)) > 0.01 {
			r.t.Errorf("it served %v seen slots and missed %v, and gets %.2f of a sound provider's pay", served, dead, share)
		}
	})
}

func TestARunGoesOnAfterSilenceOnlyUnderRulesThatReadThat(t *testing.T) {
	for rules, asks := range map[uint64]bool{6: false, 7: true} {
		d := NewDesk(setup(rigMeshUnder(t, rules, 4, 5, 5).Mesh, 0))
		for slot, outcome := range []mesh.Outcome{mesh.Pass, mesh.NoAnswer, mesh.Pass, mesh.BadData} {
			s := must(d.Open(1, mesh.Slot(slot)))
			for ask, due := s.Next(s.window.Moment(math.MaxUint32)); due; ask, due = s.Next(s.window.Moment(math.MaxUint32)) {
				s.Record(ask, outcomeIf(ask.Run == 0, outcome), s.plan.Ticket(s.Lot(ask), nil))
			}
			body := d.Close(s)
			later, present := body.Later()
			if present != (asks && slot > 1) || slot > 1 && body.Results.At(0) != (batch.Result{}) {
				t.Fatalf("under rules %d, slot %d has the result %+v and the later results %+v", rules, slot, body.Results.At(0), later)
			}
			if present && (later.Challenges() != 1 || later.At(0).End.Failed() != outcome.Failed()) {
				t.Errorf("slot %d met %v, and has the later result %+v", slot, outcome, later.At(0))
			}
		}
	}
}
