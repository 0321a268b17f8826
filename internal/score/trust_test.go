package score

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Both cases are from the documentation of Karma3Labs/go-eigentrust.
func TestEigenTrustMatchesKnownAnswers(t *testing.T) {
	for _, c := range []struct {
		local [][]uint64
		pre   []uint64
		a     uint64
		want  []float64
	}{
		{[][]uint64{{0, 100, 75}, {0, 0, 0}, {0, 100, 0}}, []uint64{50, 0, 100}, unit / 2, []float64{28.0 / 129, 39.0 / 129, 62.0 / 129}},
		{[][]uint64{{0, 1, 3}, {0, 0, 1}, {1, 0, 0}}, []uint64{2, 8, 0}, unit / 10, []float64{0.40332937, 0.17074911, 0.42592152}},
	} {
		for i, got := range EigenTrust(c.local, c.pre, c.a) {
			if math.Abs(float64(got)/Mass-c.want[i]) > 5e-8 {
				t.Errorf("a = %d: peer %d has %.9f, want %.9f", c.a, i, float64(got)/Mass, c.want[i])
			}
		}
	}
}

// thirtyOne has 31 auditors report on 2,000 providers, of which a twentieth
// drop 2% and a twentieth are dead. The first ten report drop(p) instead.
func thirtyOne(r *rand.Rand, drop func(p int, truth float64) float64) (Layout, []said) {
	layout := NewLayout(2000, func(mesh.ProviderID) int { return 1 })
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

func TestSharesSumToExactlyOne(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 4))
		providers := make([]verdict.ProviderRow, r.IntN(20))
		for i := range providers {
			if p := &providers[i]; r.IntN(3) > 0 && seed%5 > 0 {
				p.Standing, p.Score, p.PassingBytes = verdict.Passing, r.Uint32N(unit+1), r.Uint64()>>r.IntN(64)
			}
			providers[i].Jobs = r.Uint32N(3)
		}
		rows := &Rows{Providers: providers}
		versions[NewestRules].reward(rows, make([]Finding, len(rows.Providers)), r.Uint64N(101))
		storage, jobs := rows.StorageShare, rows.JobShare
		sum := verdict.Whole - storage - jobs
		if storage+jobs > verdict.Whole {
			t.Fatalf("seed %d: %d and %d are paid", seed, storage, jobs)
		}
		if seed%5 == 0 && sum != verdict.Whole {
			t.Fatalf("seed %d: nobody passes, yet %d is unallocated", seed, sum)
		}
		for _, p := range providers {
			if sum += p.Share; p.Share > verdict.Whole || p.Share > 0 && !p.Standing.Passes() {
				t.Fatalf("seed %d: a provider has the row %+v", seed, p)
			}
		}
		if sum != verdict.Whole {
			t.Fatalf("seed %d: shares sum to %d", seed, sum)
		}
	}
}

func TestApportionIsWithinOneOfExact(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 5))
	for range 500 {
		total, claims, all := r.Uint64()>>r.IntN(64), make([]uint64, 1+r.IntN(9)), new(big.Int)
		for i := range claims {
			claims[i] = 1 + r.Uint64()>>(5+r.IntN(59))
			all.Add(all, new(big.Int).SetUint64(claims[i]))
		}
		var sum uint64
		for i, part := range Apportion(total, claims) {
			exact := new(big.Int).SetUint64(total)
			floor := exact.Div(exact.Mul(exact, new(big.Int).SetUint64(claims[i])), all).Uint64()
			if sum += part; part != floor && part != floor+1 {
				t.Fatalf("%d split by %v gives %d at %d", total, claims, part, i)
			}
		}
		if sum != total {
			t.Fatalf("%d split by %v sums to %d", total, claims, sum)
		}
	}
}

func TestSplittingGainsNothing(t *testing.T) {
	const pieces = 100
	providers := make([]verdict.ProviderRow, 1+pieces)
	for i := range providers {
		providers[i] = verdict.ProviderRow{Standing: verdict.Passing, Score: 987_654, PassingBytes: 1_234_567, Jobs: 3}
	}
	providers[0].PassingBytes, providers[0].Jobs = pieces*1_234_567, pieces*3
	versions[NewestRules].reward(&Rows{Providers: providers}, make([]Finding, len(providers)), 20)
	if whole := providers[0].Share; whole < verdict.Whole/2-pieces {
		t.Errorf("one provider gets %d, and its equal in %d pieces gets the rest", whole, pieces)
	}
}

// flakyMesh has 60 auditors report on 1,300 providers. The first 1,000 drop 2%.
func flakyMesh(r *rand.Rand) (Layout, []said) {
	layout, all := NewLayout(1300, func(mesh.ProviderID) int { return 1 }), make([]said, 60)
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
