package audit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score"
)

// slander is how 300 auditors treat a provider with one run.
type slander struct {
	early, withheld, late int // liars that accuse in slot 0, do so at cutoff, and turn in slot 8
	drops                 float64
}

// play returns how many extra challenges a clean run made, with contests or
// without, and whether either rule fails the provider.
func (s slander) play(r *rand.Rand, contests bool) (extras int, fails bool) {
	const never = 99
	type run struct {
		score.Tally
		failedIn       int  // the slot
		extra, planned bool // which kinds of challenge it failed
	}
	runs := slices.Concat(
		slices.Repeat([]run{{score.Tally{Challenges: 1, Failures: 1}, 0, false, true}}, s.early),
		slices.Repeat([]run{{score.Tally{Challenges: 1, Failures: 1}, never, false, true}}, s.withheld),
		slices.Repeat([]run{{score.Tally{Challenges: 9, Failures: 1}, 8, false, true}}, s.late))
	liars := len(runs)
	runs = append(runs, slices.Repeat([]run{{failedIn: never}}, 300-liars)...)
	for slot := range 10 {
		heard, extra := max(0, slot+1-unheardSlots), 0
		p := Prospect{Auditors: 300, Slots: 10, Slot: slot, Runs: 1, Withheld: s.withheld * min(heard, 1), Missing: s.withheld * heard}
		for _, run := range runs {
			if run.failedIn < heard {
				if p.Failed, p.Missing = p.Failed+1, p.Missing+10-run.failedIn; run.extra {
					p.InContest++
				}
			}
		}
		if contests {
			extra, _ = ContestExtras(p, extras)
		}
		extras += extra
		for i := liars; i < len(runs); i++ {
			for run, attempt := &runs[i], 0; attempt <= extra && !run.planned && (attempt == 0 || !run.extra); attempt++ {
				dropped := r.Float64() < s.drops
				if run.Failures == 0 {
					if run.Challenges++; dropped {
						run.Failures, run.failedIn, run.extra = 1, slot, attempt > 0
					}
				}
				run.planned = dropped && attempt == 0
			}
		}
	}
	tallies, ended := make([]score.Tally, len(runs)), 0
	for i, run := range runs {
		if tallies[i] = run.Tally; run.planned {
			ended++
		}
	}
	return extras, score.Harshest(tallies, 99).Fails() || 100*ended > mesh.EndedPercent*len(runs)
}

func TestContestsSaveSlanderedProvidersWheneverTheLiarsSpeak(t *testing.T) {
	const trials = 1000
	r := rand.New(rand.NewPCG(1, 2))
	for _, s := range []slander{
		{99, 0, 0, 0.01}, {0, 99, 0, 0.01}, {50, 49, 0, 0.01}, {80, 0, 19, 0.01}, {60, 0, 39, 0.01}, {0, 70, 29, 0.01},
		{60, 0, 0, 0.02}, {0, 60, 0, 0.02}, {99, 0, 0, 0},
	} {
		without, with, extras := 0, 0, 0
		for range trials {
			if _, fails := s.play(r, false); fails {
				without++
			}
			made, fails := s.play(r, true)
			if extras += made; fails {
				with++
			}
		}
		t.Logf("%+v: of %d, failed %d with no contest, and %d with one of %.1f challenges", s, trials, without, with, float64(extras)/trials)
		if with >= trials/100 {
			t.Errorf("%+v: 1%% or more failed", s)
		}
	}
}

func TestNoContestWithoutCause(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, s := range []slander{{}, {withheld: 99}, {early: 60}, {drops: 0.02}} {
		for range 200 {
			if extras, _ := s.play(r, true); extras > 0 {
				t.Fatalf("%+v was contested", s)
			}
		}
	}
}

// Its first failures look like slander, so it may be contested.
func TestAContestSavesNoProviderThatDropsTwelvePercent(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		if _, fails := (slander{drops: 0.12}).play(r, true); !fails {
			t.Fatal("it passed")
		}
	}
}

func TestContestsSeldomTouchAnUnslanderedProviderThatDropsOneInTwenty(t *testing.T) {
	r, failed := rand.New(rand.NewPCG(1, 2)), 0
	for range 1000 {
		if _, fails := (slander{drops: 0.05}).play(r, true); fails {
			failed++
		}
	}
	if t.Logf("%d of 1000 failed", failed); failed > 150 {
		t.Error("that is far above the 5% that fail with no contest")
	}
}

func TestAContestAddsToCleanRunsOverTheEpochWithinTheBudget(t *testing.T) {
	m := catalogtest.New(t, 7, catalogtest.Providers(3), catalogtest.Items(30, 3, 1))
	accused := slices.Repeat([]batch.Result{batch.Passed}, 3*43)
	for run := range 43 {
		accused[43+run] = batch.Result{End: mesh.NoAnswer}
	}
	// Two slanderers and a few real failures; the rest have not reported.
	for _, perSecond := range []int{2000, 1} {
		s := setup(m, 0)
		s.ExtraPerSecond = perSecond
		m.Genesis.Schedule = mesh.NewSchedule(time.Unix(1_800_000_000, 0), 100*time.Second)
		d := NewDesk(s)
		for author := 5; author < 7; author++ {
			header := batch.Header{Epoch: 1, Author: mesh.AuditorID(author), Catalog: m.Version.Ref().Seq}
			d.Hear(batch.Sign(m.Auditors[author], m.Genesis.ID(), header, batch.Body{Results: batch.Compress(accused)}))
		}
		var made [3 * 43]int
		for slot := range mesh.Slot(10) {
			sheet, err := d.Open(1, slot)
			if err != nil {
				t.Fatal(err)
			}
			end := m.Genesis.Schedule.SlotStart(1, slot+1)
			for ask, ok := sheet.Next(end); ok; ask, ok = sheet.Next(end) {
				fails := ask.Run == 43 || ask.Run == 44 && (ask.Attempt == 1 || slot == 7)
				sheet.Record(ask, outcomeIf(fails, mesh.BadData), challenge.Ticket(0))
			}
			results, extras := d.Close(sheet).Results, 0
			for run, result := range results.Range(0, results.Runs) {
				if made[run], extras = made[run]+result.Challenges(), extras+max(0, result.Challenges()-1); result.Challenges() > LoadFactor {
					t.Errorf("slot %d: run %d has %+v", slot, run, result)
				}
			}
			if extras > 10*perSecond {
				t.Errorf("slot %d has %d extra challenges", slot, extras)
			}
			// Rule 2 must see the planned challenge that fails after an extra one has.
			if got := results.At(44); slot == 7 && got != (batch.Result{End: mesh.BadData}) || slot > 7 && got != (batch.Result{}) {
				t.Errorf("slot %d: the run that failed in the contest has %+v", slot, got)
			}
		}
		if made[42] != 10 || made[43] != 1 || made[45] < 10+leastContest {
			t.Errorf("%d a second: runs 42 to 45 made %v challenges", perSecond, made[42:46])
		}
	}
}

func TestPassesThatScoringWillVoidEarnNoCredit(t *testing.T) {
	m := catalogtest.New(t, 7, catalogtest.Providers(3), catalogtest.Items(30, 3, 1))
	plan, err := challenge.NewPlan(m.Version, 1)
	if err != nil {
		t.Fatal(err)
	}
	tally := newTally(plan, 7, 10)
	for seat, ended := range []int{2, 3} {
		results := batch.Results{Runs: plan.Runs(), Usual: batch.Passed}
		results.Groups = batch.NewGroupList(batch.Group{Result: batch.Result{End: mesh.NoAnswer}, Runs: batch.NewStretches([]int{5, 9})})
		for slot := range mesh.Slot(8) {
			header := batch.Header{Epoch: 1, Slot: slot, Catalog: m.Version.Ref().Seq}
			tally.hear(seat, &batch.Batch{Signed: batch.Signed{Header: header}, Body: batch.Body{Results: results}})
			results.Ended, results.Groups = ended, batch.GroupList{}
		}
	}
	if honest, liar := tally.authors[0].credited, tally.authors[1].credited; honest != 8 || liar != 1 {
		t.Errorf("%d slots of the honest auditor are credited, and %d of the liar", honest, liar)
	}
}

func TestOnlyRunsThatEndedInABatchWithAReceiptAreLeftOut(t *testing.T) {
	m := catalogtest.New(t, 7, catalogtest.Providers(3), catalogtest.Items(30, 3, 1))
	d := NewDesk(setup(m, 0))
	// Slot s fails 10 runs. Only slot 1 has no receipt.
	for slot, want := range []int{0, 10, 10, 20} {
		sheet, err := d.Open(1, mesh.Slot(slot))
		if err != nil {
			t.Fatal(err)
		}
		end := m.Genesis.Schedule.SlotStart(1, mesh.Slot(slot+1))
		for ask, ok := sheet.Next(end); ok; ask, ok = sheet.Next(end) {
			sheet.Record(ask, outcomeIf(ask.Run < 120 && ask.Run%12 == 3*slot, mesh.BadData), challenge.Ticket(0))
		}
		b, err := d.Sign(sheet, d.Close(sheet))
		if err != nil || b.Results.Ended != want {
			t.Fatalf("slot %d leaves out %d runs, want %d (%v)", slot, b.Results.Ended, want, err)
		}
		if slot != 1 {
			d.Acknowledged(&b.Header)
		}
	}
}
