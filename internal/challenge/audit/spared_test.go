package audit

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// disputesOfADeadProvider counts the verdicts, of six, that only dispute a provider which every
// auditor accuses. The auditors lose each other for the last two slots of each epoch.
func disputesOfADeadProvider(t *testing.T, rules uint64) (disputes int) {
	onRig(t, rigMeshUnder(t, rules, 6, 5, 5), func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 0 && r.now().After(r.at(1, 8)), mesh.NoAnswer)
		}
		r.startAll()
		for e := mesh.Epoch(1); e <= 7; e++ {
			time.AfterFunc(r.at(e, 8).Sub(r.now()), func() { r.cut.Store(true) })
			time.AfterFunc(r.at(e, 9.7).Sub(r.now()), func() { r.cut.Store(false) })
		}
		r.verdict()
		for range 6 {
			r.verdict()
			row := r.rows[0]
			if !row.Standing.Failed() || row.Accusers != 7 {
				r.t.Fatalf("verdict %d has the row %+v", r.table.Epoch, row)
			}
			if row.Disputed {
				disputes++
			}
		}
	})
	return disputes
}

func TestRepeatedBreaksDoNotKeepADeadProviderDisputed(t *testing.T) {
	if disputes := disputesOfADeadProvider(t, 3); disputes > 0 {
		t.Fatalf("rules 3 dispute it %d times", disputes)
	}
	if disputes := disputesOfADeadProvider(t, mesh.DefaultParams().Rules); disputes > 2 {
		t.Errorf("the dead provider is only disputed in %d verdicts", disputes)
	}
}

// payForAnOutage runs three epochs, with provider 1 off for the last 70% of the second. It returns how many
// epochs' pay that provider gets, if provider 2 gets one for each epoch's worth of seen slots. Each function may add trouble to its epoch.
func payForAnOutage(t *testing.T, itemsEach int, inFirst, inSecond func(*rig)) (epochs float64) {
	withRig(t, 4, itemsEach, 5, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 1 && r.now().After(r.at(2, 3)) && r.now().Before(r.at(3, 0)), mesh.NoAnswer)
		}
		r.startAll()
		pay, seen := &payroll{rig: r}, 0.0
		for _, trouble := range []func(*rig){inFirst, inSecond, nil} {
			if trouble != nil {
				trouble(r)
			}
			pay.verdict()
			seen += float64(must(verdict.FindSeen(r.table)).Count()) / float64(r.schedule.Slots)
		}
		if seen < 2.8 {
			r.t.Errorf("only %.1f of the three epochs are seen", seen)
		}
		epochs = seen * pay.perByte(1) / pay.perByte(2)
	})
	return epochs
}

func TestAProviderThatDiesAfterABreakIsNotPaid(t *testing.T) {
	if epochs := payForAnOutage(t, 5, nil, nil); epochs > 2.1 {
		t.Fatalf("with no break it is paid for %.2f epochs of 3", epochs)
	}
	for name, trouble := range map[string]func(*rig){
		"a rolling restart": func(r *rig) {
			for seat := range r.runners {
				r.until(2, 2.2+0.1*float64(seat))
				r.stop(seat)
				r.start(seat)
			}
		},
		"a short split": func(r *rig) {
			r.until(2, 1.5)
			r.cut.Store(true)
			r.until(2, 2.7)
			r.cut.Store(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			epochs := payForAnOutage(t, 5, nil, trouble)
			if epochs > 2.1 {
				t.Errorf("it is paid for %.2f epochs of 3", epochs)
			}
		})
	}
}

// Drawing gives up after 255 lost copies, so many challenges are not asked. That is no break.
func TestOneProvidersLargeLossPaysForNoOthersOutage(t *testing.T) {
	losing := func(copies int) func(*rig) { return func(r *rig) { r.ownUp(r.heldBy(0)[:copies]) } }
	if epochs := payForAnOutage(t, 500, losing(10), nil); epochs > 2.1 {
		t.Fatalf("beside a small loss it is paid for %.2f epochs of 3", epochs)
	}
	epochs := payForAnOutage(t, 500, losing(499), nil)
	if epochs > 2.1 {
		t.Errorf("it is paid for %.2f epochs of 3", epochs)
	}
}

// The auditors lose each other in slot 1. Provider 0 returns late, and the others answer before they go wrong.
func TestOnlyAProviderThatHasNotAnsweredSinceTheBreakCanBeLate(t *testing.T) {
	withRig(t, 5, 5, 20, func(r *rig) {
		between := func(from, to float64) bool { return r.now().After(r.at(2, from)) && r.now().Before(r.at(2, to)) }
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			drops := mesh.Sum("drop", fmt.Append(nil, seat, t.Item, t.Offset))[0] < 192
			return outcomeIf([]bool{between(1.1, 8.5), between(2, 5), between(1.1, 10) && drops, false, false}[t.Provider], mesh.NoAnswer)
		}
		r.startAll()
		time.AfterFunc(r.at(2, 1.1).Sub(r.now()), func() { r.cut.Store(true) })
		time.AfterFunc(r.at(2, 1.4).Sub(r.now()), func() { r.cut.Store(false) })
		r.verdict()
		r.verdict()
		r.expectFailed(0, 1, 2)
		for p, row := range r.rows[:3] {
			if row.Disputed != (p == 0) {
				r.t.Errorf("provider %d has the row %+v", p, row)
			}
		}
	})
}

// offIn2 starts the auditors, and has the first so many providers silent between two slots of epoch 2.
func (r *rig) offIn2(providers mesh.ProviderID, from, to float64) {
	r.answer = func(_ int, t batch.Target) mesh.Outcome {
		return outcomeIf(t.Provider < providers && r.now().After(r.at(2, from)) && r.now().Before(r.at(2, to)), mesh.NoAnswer)
	}
	r.startAll()
}

// splitIn2 has the auditors lose each other between two slots of epoch 2.
func (r *rig) splitIn2(from, to float64) {
	time.AfterFunc(r.at(2, from).Sub(r.now()), func() { r.cut.Store(true) })
	time.AfterFunc(r.at(2, to).Sub(r.now()), func() { r.cut.Store(false) })
}

// restartIn2 restarts the auditors in turn, from a slot of epoch 2.
func (r *rig) restartIn2(slot float64) {
	for seat := range r.runners {
		r.until(2, slot+0.05*float64(seat))
		r.stop(seat)
		r.start(seat)
	}
}

// powerCutIn2 has all auditors off between two slots of epoch 2.
func (r *rig) powerCutIn2(from, to float64) {
	r.until(2, from)
	var stops sync.WaitGroup
	for seat := range r.runners {
		stops.Go(func() { r.stop(seat) })
	}
	stops.Wait()
	r.until(2, to)
	r.startAll()
}

// rowIn2 returns provider 0's row in verdict 2.
func (r *rig) rowIn2() *verdict.ProviderRow {
	r.verdict()
	r.verdict()
	return &r.rows[0]
}

func TestRestartsAloneExplainNoLateReturn(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.offIn2(1, 1.1, 6)
		r.restartIn2(1.3)
		if row := r.rowIn2(); !row.ProvenFailed() {
			r.t.Errorf("a provider that was off for half of the epoch has the row %+v", row)
		}
	})
}

func TestStallsAloneExplainNoLateReturn(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.offIn2(1, 0, 8.9)
		for seat := range r.runners {
			r.until(2, 0.1*float64(seat))
			go r.runners[seat].post(func(*Desk) { time.Sleep(r.schedule.SlotLength() * 3 / 10) })
		}
		if row := r.rowIn2(); !row.ProvenFailed() {
			r.t.Errorf("the row is %+v", row)
		}
	})
}

func TestARestartDoesNotMakeAuditorsForgetASplit(t *testing.T) {
	for _, restart := range []float64{1.6, 3.2} {
		withRig(t, 4, 5, 5, func(r *rig) {
			r.offIn2(1, 0.2, 6.5)
			r.splitIn2(0.2, 1.5)
			r.restartIn2(restart)
			if row := r.rowIn2(); !row.Disputed {
				r.t.Errorf("after restarts in slot %v, the row is %+v", restart, row)
			}
		})
	}
}

func TestAReturnBetweenAMakeUpAndItsPlannedChallengeIsLateToo(t *testing.T) {
	for _, makeUp := range []mesh.Outcome{mesh.NoAnswer, mesh.Pass} {
		d := NewDesk(setup(tightMesh(t).Mesh, 0))
		split := must(d.Open(1, 0))
		split.lostNetwork = true
		d.Close(split)
		s := must(d.Open(1, 1))
		for attempt, outcome := range []mesh.Outcome{mesh.Pass, makeUp} {
			s.Record(Ask{Attempt: attempt}, outcome, s.plan.Ticket(s.Lot(Ask{}), nil))
		}
		body := d.Close(s)
		for _, result := range body.Results.Range(0, 1) {
			if result != batch.Passed {
				t.Errorf("a make-up that met %v gives %+v", makeUp, result)
			}
		}
	}
}

func TestASecondSplitGivesADeadProviderNoMoreTime(t *testing.T) {
	for _, second := range [][2]float64{{8.1, 8.9}, {9.05, 9.85}, {8.6, 9.9}} {
		withRig(t, 4, 5, 5, func(r *rig) {
			r.offIn2(1, 0.2, 10.5)
			r.splitIn2(0.2, 0.8)
			r.splitIn2(second[0], second[1])
			if row := r.rowIn2(); !row.ProvenFailed() {
				r.t.Errorf("after a split in slot %v, the row is %+v", second, row)
			}
		})
	}
}

func TestPromise6APowerCutFailsNobodyIfMostProvidersComeBackAfterTheAuditors(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.offIn2(3, 3, 7)
		r.powerCutIn2(1.3, 3.2)
		if row := r.rowIn2(); !row.Disputed {
			r.t.Errorf("the row is %+v", row)
		}
	})
}

// See journal/bugs/scoring/dead-paid-after-break.md.
//
// Limit (reports): Auditors that restart before they have signed any slot of a split forget it. A sound provider that the split cuts off for longer is then failed.
func TestLimitARestartInTheFirstSlotOfASplitForgetsIt(t *testing.T) {
	failedAfter := func(restart float64) (failed bool) {
		withRig(t, 4, 5, 5, func(r *rig) {
			r.offIn2(1, 1.5, 6.5)
			r.splitIn2(1.5, 1.8)
			r.powerCutIn2(restart, restart+0.35) // so that slot is never signed
			failed = r.rowIn2().ProvenFailed()
		})
		return failed
	}
	if failedAfter(2.85) {
		t.Fatal("the provider is failed after restarts in the next slot too")
	}
	knownbug.Expect(t, failedAfter(1.85), "the provider is failed")
}

// Every run of epoch 2 meets silence after the split, so none reports a pass, and the verdict has the auditors begin epoch 3 away.
func TestAnEpochWithNoReportedPassSparesNoProviderThatIsDeadInTheNext(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			late := r.now().After(r.at(2, 0.2)) && r.now().Before(r.at(2, 3))
			return outcomeIf(late || t.Provider == 0 && r.now().After(r.at(2, 9.5)), mesh.NoAnswer)
		}
		r.startAll()
		r.splitIn2(0.2, 0.8)
		r.rowIn2()
		if away := r.table.Section(verdict.AwaySection).Len(); away != rigAuditors {
			r.t.Fatalf("%d auditors begin epoch 3 away", away)
		}
		r.verdict()
		if !r.rows[0].ProvenFailed() {
			r.t.Errorf("the dead provider has the row %+v", r.rows[0])
		}
	})
}
