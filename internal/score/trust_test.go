package score

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// thirtyOne has 31 auditors report on 2,000 providers, of which a twentieth
// drop 2% and a twentieth are dead. The first ten report drop(p) instead.
func thirtyOne(r *rand.Rand, drop func(p int, truth float64) float64) (Layout, []said) {
	layout := tally.NewLayout(2000, func(mesh.ProviderID) int { return 1 })
	truth := func(p int) float64 { return map[int]float64{1: 0.02, 2: 1}[p%20] }
	all := make([]said, 31)
	for seat := range all {
		all[seat] = honest(r, layout, func(p int) float64 {
			if seat < 10 {
				return drop(p, truth(p))
			}
			return truth(p)
		})
	}
	return layout, all
}

func weightOf(auditors []verdict.AuditorRow) (sum float64) {
	for _, a := range auditors {
		sum += float64(a.Weight)
	}
	return sum
}

func TestTrustFallsFastAndReturnsSlowly(t *testing.T) {
	for doubt, lie := range map[verdict.Doubt]func(int, float64) float64{
		verdict.OverAccuses: func(p int, truth float64) float64 { return max(truth, map[int]float64{0: 1}[p%20]) },
		verdict.Covers:      func(int, float64) float64 { return 0 },
	} {
		r, rows := rand.New(rand.NewPCG(1, 1)), freshRows(31, 2000)
		layout, all := thirtyOne(r, lie)
		grade(rows, layout, all)
		if share := weightOf(rows.Auditors[:10]) / weightOf(rows.Auditors); share > 0.05 || rows.Auditors[0].Doubt != doubt {
			t.Errorf("%v: the liars hold %.3f of the weight, and the first has the row %+v", doubt, share, rows.Auditors[0])
		}
		if got := weightOf(rows.Auditors[10:]); got != 21*unit {
			t.Errorf("%v: the 21 honest auditors weigh %v", doubt, got)
		}
		if score := rows.Providers[0].Score; score < unit*99/100 {
			t.Errorf("%v: a perfect provider scores %d", doubt, score)
		}
		for epoch := 1; epoch <= 10; epoch++ {
			layout, all = thirtyOne(r, func(_ int, truth float64) float64 { return truth })
			trust := grade(rows, layout, all).Auditors[0].Trust
			if epoch <= 4 && trust > unit*2/3 || epoch == 10 && trust < unit*99/100 {
				t.Errorf("%v: trust is %d after %d honest epochs", doubt, trust, epoch)
			}
		}
	}
}

func TestAnyFAuditorsHoldUnderHalfTheWeight(t *testing.T) {
	for seed := range uint64(300) {
		layout, all, _ := smallMesh(seed)
		r, rows := rand.New(rand.NewPCG(seed, 3)), freshRows(len(all), 8)
		for range 4 {
			all[r.IntN(len(all))] = said{}
			all[r.IntN(len(all))] = anything(r, layout)
			auditors := slices.Clone(grade(rows, layout, all).Auditors)
			slices.SortFunc(auditors, func(a, b verdict.AuditorRow) int { return int(b.Weight) - int(a.Weight) })
			if top := weightOf(auditors[:mesh.Faulty(len(all))]); 2*top >= weightOf(auditors) {
				t.Fatalf("seed %d: the heaviest f hold half or more: %+v", seed, auditors)
			}
		}
	}
}

func TestAnEpochWithNoReportsLeavesTrustAlone(t *testing.T) {
	for _, a := range grade(freshRows(4, 1), Layout{0, 1}, make([]said, 4)).Auditors {
		if a.Trust != unit || a.Doubt != verdict.Absent {
			t.Errorf("an auditor has the row %+v", a)
		}
	}
}

func TestLiarsCannotPadAScoreWithMadeUpPasses(t *testing.T) {
	layout := Layout{0, 2}
	score := func(claimed uint8) uint32 {
		r, all := rand.New(rand.NewPCG(1, 1)), make([]said, 31)
		for seat := range all {
			all[seat] = honest(r, layout, func(int) float64 { return float64(min(seat/10, 1)) * 0.03 })
			if seat < 10 {
				all[seat][slots-1] = []batch.Result{{Passes: claimed}, {Passes: claimed}}
			}
		}
		return grade(freshRows(31, 1), layout, all).Providers[0].Score
	}
	if plain, padded := score(1), score(1+extra); plain != padded || plain == unit {
		t.Errorf("the score is %d, and %d with made-up passes", plain, padded)
	}
}

// flakyMesh has 60 auditors report on 1,300 providers. The first 1,000 drop 2%.
func flakyMesh(r *rand.Rand) (Layout, []said) {
	layout, all := tally.NewLayout(1300, func(mesh.ProviderID) int { return 1 }), make([]said, 60)
	for seat := range all {
		all[seat] = honest(r, layout, func(p int) float64 { return float64(1-p/1000) * 0.02 })
	}
	return layout, all
}

func TestLiarsCannotHideSlanderByCoveringForAsMany(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	layout, all := flakyMesh(r)
	for seat := range 12 { // An honest auditor accuses about 183 too.
		all[seat] = honest(r, layout, func(p int) float64 { return float64(p / (1300 - 150)) })
	}
	auditors := grade(freshRows(60, 1300), layout, all).Auditors
	if liars, rest := weightOf(auditors[:12]), weightOf(auditors[12:]); liars > 0.05*(liars+rest) || rest < 47.9*unit {
		t.Errorf("12 liars weigh %v, and 48 honest auditors %v", liars, rest)
	}
}

func TestCopyingALittleOfAnAuditorDoesNotFrameIt(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	layout, all := flakyMesh(r)
	// Six liars, enough for a herd, each copy a different sixth of seat 59's runs.
	for seat := range 6 {
		for slot := range slots {
			copy(all[seat][slot][seat*166:][:166], all[59][slot][seat*166:])
		}
	}
	if victim := grade(freshRows(60, 1300), layout, all).Auditors[59]; victim.Agreement != unit {
		t.Errorf("the auditor that was copied has the row %+v", victim)
	}
}

// Each of six liars copies half of seat 59's runs, epoch after epoch.
func TestCopyingMuchOfAnAuditorDoesNotFrameIt(t *testing.T) {
	r, rows := rand.New(rand.NewPCG(1, 1)), freshRows(60, 1300)
	for epoch := 1; epoch <= 10; epoch++ {
		layout, all := flakyMesh(r)
		for seat := range 6 {
			for slot := range slots {
				copy(all[seat][slot][seat%2*500:][:500], all[59][slot][seat%2*500:])
			}
		}
		if victim := grade(rows, layout, all).Auditors[59]; victim.Agreement != unit {
			t.Errorf("epoch %d: the auditor that was copied has the row %+v", epoch, victim)
		}
	}
}
