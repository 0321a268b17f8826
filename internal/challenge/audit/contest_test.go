package audit

import (
	"math/rand/v2"
	"slices"
	"testing"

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

// play returns whether a contest was called, and whether rule 1 fails the
// provider if it adds extra challenges to each clean run.
func (s slander) play(r *rand.Rand, extra int) (contested, fails bool) {
	tallies := slices.Repeat([]score.Tally{{Challenges: 1, Failures: 1}}, s.early+s.withheld)
	tallies = append(tallies, slices.Repeat([]score.Tally{{Challenges: 9, Failures: 1}}, s.late)...)
	p, liars := Prospect{Auditors: 300, Slots: 10, Runs: 1, Failed: s.early, Missing: 10*s.early + 8*s.withheld}, len(tallies)
	ask := func(t *score.Tally, upTo int) {
		for t.Failures == 0 && t.Challenges < int64(upTo) {
			if t.Challenges++; r.Float64() < s.drops {
				t.Failures++
			}
		}
	}
	for range 300 - liars {
		var t score.Tally
		if ask(&t, 8); t.Failures > 0 {
			p.Failed, p.Missing = p.Failed+1, p.Missing+11-int(t.Challenges)
		}
		tallies = append(tallies, t)
	}
	if contested = ContestNeed(p) >= 0; !contested {
		extra = 0
	}
	for i := range tallies[liars:] {
		ask(&tallies[liars+i], 10+extra)
	}
	return contested, score.Harshest(tallies, 99).Fails()
}

func TestContestsSaveSlanderedProvidersWheneverTheLiarsSpeak(t *testing.T) {
	const trials = 1000
	r := rand.New(rand.NewPCG(1, 2))
	for _, s := range []slander{
		{99, 0, 0, 0.01}, {0, 99, 0, 0.01}, {50, 49, 0, 0.01}, {80, 0, 19, 0.01}, {60, 0, 39, 0.01}, {0, 70, 29, 0.01},
		{60, 0, 0, 0.02}, {0, 60, 0, 0.02}, {99, 0, 0, 0},
	} {
		var failed [3]int
		for range trials {
			for i, extra := range []int{0, leastContest, 20} {
				if _, fails := s.play(r, extra); fails {
					failed[i]++
				}
			}
		}
		t.Logf("%+v: of %d, failed %d with no contest, %d with %d extra, %d with 20", s, trials, failed[0], failed[1], leastContest, failed[2])
		if failed[1] >= trials/100 || failed[2] >= trials/100 {
			t.Errorf("%+v: 1%% or more failed", s)
		}
	}
}

func TestNoContestWithoutCause(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, s := range []slander{{}, {withheld: 99}, {early: 60}, {drops: 0.02}, {drops: 0.12}} {
		for range 200 {
			if contested, _ := s.play(r, 20); contested {
				t.Fatalf("%+v was contested", s)
			}
		}
	}
}

func TestContestsSeldomTouchAnUnslanderedProviderThatDropsOneInTwenty(t *testing.T) {
	r, failed := rand.New(rand.NewPCG(1, 2)), 0
	for range 1000 {
		if _, fails := (slander{drops: 0.05}).play(r, 20); fails {
			failed++
		}
	}
	if t.Logf("%d of 1000 failed", failed); failed > 150 {
		t.Error("that is far above the 5% that fail with no contest")
	}
}

func TestAContestAddsToCleanRunsInTheLastSlotWithinTheBudget(t *testing.T) {
	m := catalogtest.New(t, 7, catalogtest.Providers(3), catalogtest.Items(30, 3, 1))
	accused := slices.Repeat([]batch.Result{batch.Passed}, 3*43)
	for run := range 43 {
		accused[43+run] = batch.Result{End: mesh.NoAnswer}
	}
	// Two slanderers and a few real failures; the rest have not reported.
	for perSecond, want := range map[int]int{2000: 21, 1: 9} {
		s := setup(m, 0)
		s.ExtraPerSecond = perSecond
		d := NewDesk(s)
		for author := 5; author < 7; author++ {
			header := batch.Header{Epoch: 1, Author: mesh.AuditorID(author), Catalog: m.Version.Ref().Seq}
			d.Hear(batch.Sign(m.Auditors[author], m.Genesis.ID(), header, batch.Body{Results: batch.Compress(accused)}))
		}
		var body batch.Body
		for slot := range mesh.Slot(10) {
			sheet, err := d.Open(1, slot)
			if err != nil {
				t.Fatal(err)
			}
			end := m.Genesis.Schedule.SlotStart(1, slot+1)
			for ask, ok := sheet.Next(end); ok; ask, ok = sheet.Next(end) {
				fails := ask.Run == 43 || ask.Run == 44 && ask.Attempt == 3
				sheet.Record(ask, outcomeIf(fails, mesh.BadData), challenge.Ticket(0))
			}
			if body = d.Close(sheet, Link{Heard: end}); slot < 9 && body.Results.At(45) != batch.Passed {
				t.Fatalf("slot %d: %+v", slot, body.Results.At(45))
			}
		}
		got := body.Results.Range(42, 4)
		if !slices.Equal(got, []batch.Result{batch.Passed, {}, {Passes: 3, End: mesh.BadData}, {Passes: uint8(want)}}) {
			t.Errorf("%d a second: the last slot has %+v", perSecond, got)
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
		b, err := d.Sign(sheet, d.Close(sheet, Link{Heard: end}))
		if err != nil || b.Results.Ended != want {
			t.Fatalf("slot %d leaves out %d runs, want %d (%v)", slot, b.Results.Ended, want, err)
		}
		if slot != 1 {
			d.Acknowledged(&b.Header)
		}
	}
}
