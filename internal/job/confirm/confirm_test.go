package confirm

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var batches = flag.Int("batches", 0, "simulate so many batches of 10,000 jobs for each row of the manual's odds")

func anyone(*verdict.ProviderRow) bool { return true }

// providers returns n that look unrelated.
func providers(n int) []verdict.ProviderRow {
	rows := make([]verdict.ProviderRow, n)
	for i := range rows {
		rows[i] = verdict.ProviderRow{ID: mesh.ProviderID(i), Name: fmt.Sprint("p", i)}
		binary.BigEndian.PutUint32(rows[i].Key[:], uint32(i))
	}
	return rows
}

// A world has providers of which those with the lowest IDs collude.
type world struct {
	rows      []verdict.ProviderRow
	colluders int
	// absent is the chance that an honest provider gives no result. At 1, colluders can silence whom they like.
	absent float64
	// shy colluders lie only if the first n are all theirs. The others lie always.
	shy bool
}

// run settles one job as a client does. It returns how many runs that took, and whether the result is wrong.
func (w *world) run(r *rand.Rand, n int) (runs int, wrong bool) {
	panel, drawn, lies := NewPanel(n), make([]*verdict.ProviderRow, 0, n+Spares), 0
	colludes := func(p *verdict.ProviderRow) bool { return int(p.ID) < w.colluders }
	for number := 0; ; number++ {
		for panel.Wants() {
			drawn = append(drawn, Draw(r, w.rows, drawn, anyone))
			panel.Add()
		}
		if outcome := panel.Outcome(); outcome == Agreed {
			return runs, lies > 0
		} else if outcome != Open {
			return runs + 1, false // the client runs it
		}
		lying := colludes(drawn[number])
		for _, other := range drawn[:n] {
			lying = lying && (!w.shy || colludes(other))
		}
		switch {
		case lying:
			panel.Answer(number, job.Digest{1})
			runs, lies = runs+1, lies+1
		case !colludes(drawn[number]) && r.Float64() < w.absent:
			panel.Miss(number)
		default:
			panel.Answer(number, job.Digest{})
			runs++
		}
	}
}

// bound is the most that the package's comment allows for the chance of a wrong result.
func bound(p float64, n int) float64 {
	ways := 1.0
	for i := range n + 1 {
		ways *= float64(n+Spares-i) / float64(i+1)
	}
	return math.Pow(p, float64(n)) * (1 + ways*p)
}

func TestColludersGainLittleEvenByFailingEveryHonestProvider(t *testing.T) {
	const jobs, share = 100_000, 0.04
	for _, absent := range []float64{0, 0.3, 1} {
		w, r, wrong := world{rows: providers(1000), colluders: share * 1000, absent: absent}, rand.New(rand.NewPCG(1, 2)), 0.0
		for range jobs {
			if _, isWrong := w.run(r, 2); isWrong {
				wrong++
			}
		}
		least, most := jobs*share*share, jobs*bound(share, 2)
		if wrong < 0.8*least || wrong > most {
			t.Errorf("with %v of honest providers absent, %v results are wrong; want %.0f to %.0f", absent, wrong, least, most)
		}
	}
	if chance := 10_000 * bound(0.01, 3); chance > 1.0/50 {
		t.Errorf("a batch of 10,000 has a wrong result with a chance of %v", chance)
	}
}

// TestOdds prints the manual's table.
func TestOdds(t *testing.T) {
	if *batches == 0 {
		t.Skip("give -batches")
	}
	const jobs = 10_000
	rows := providers(40_000)
	for _, n := range []int{2, 3} {
		for i, w := range []world{{shy: true}, {}, {absent: 0.03}, {absent: 0.2}, {absent: 1}} {
			t.Run(fmt.Sprintf("confirm %d, absent %v, shy %v", n, w.absent, w.shy), func(t *testing.T) {
				t.Parallel()
				w.rows, w.colluders = rows, len(rows)/100
				r, spoilt, runs := rand.New(rand.NewPCG(uint64(n), uint64(i))), 0, 0
				for range *batches {
					anyWrong := false
					for range jobs {
						took, wrong := w.run(r, n)
						runs, anyWrong = runs+took, anyWrong || wrong
					}
					if anyWrong {
						spoilt++
					}
				}
				t.Logf("%d of %d batches have a wrong result, at %.3f runs a job", spoilt, *batches, float64(runs)/jobs/float64(*batches))
				if n == 3 && spoilt*50 >= *batches {
					t.Fail()
				}
			})
		}
	}
}

// Seeded histories of answers, failures and late answers, against the rule as the package states it.
func TestAPanelAgreesOnlyOnItsFirstProvidersOrOnOneMore(t *testing.T) {
	seen := map[Outcome]int{}
	for seed := range uint64(20_000) {
		r := rand.New(rand.NewPCG(seed, 0))
		n := 1 + r.IntN(4)
		panel, seats, results := NewPanel(n), 0, map[int]byte{}
		for step := 0; step == 0 || panel.Outcome() == Open; step++ {
			number := r.IntN(max(seats, 1))
			if _, done := results[number]; step > 0 && !done && r.IntN(3) == 0 {
				panel.Miss(number)
			} else if step > 0 && !done {
				results[number] = byte(r.IntN(12) / 11)
				panel.Answer(number, job.Digest{results[number]})
			}
			for ; panel.Wants(); seats++ {
				panel.Add()
			}
		}
		first, kinds := 0, map[byte]bool{}
		for number, result := range results {
			if kinds[result] = true; number < n {
				first++
			}
		}
		want := Short
		if len(kinds) > 1 {
			want = Split
		} else if first == n || len(results) > n {
			want = Agreed
		}
		if seen[want]++; panel.Outcome() != want || seats > n+Spares {
			t.Fatalf("seed %d: %d seats with the results %v give outcome %d for n = %d, want %d", seed, seats, results, panel.Outcome(), n, want)
		}
	}
	if len(seen) != 3 {
		t.Errorf("the outcomes were %v", seen)
	}
}

func TestADrawNeverPairsOneOwnersProviders(t *testing.T) {
	rows := providers(105)
	for i := range rows[:100] {
		rows[i].Payee = "p100" // which is the payee of the provider with that name, too
	}
	rows[101].URL, rows[102].URL = "http://shelf.example:7400", "https://shelf.example/second"
	rows[103].URL, rows[104].URL = "http://127.0.0.1:1", "http://127.0.0.1:2"
	r := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var drawn []*verdict.ProviderRow
		for p := Draw(r, rows, nil, anyone); p != nil; p = Draw(r, rows, drawn, anyone) {
			drawn = append(drawn, p)
		}
		if len(drawn) != 4 {
			t.Fatalf("it draws %d providers of four owners", len(drawn))
		}
	}
	if p := Draw(r, rows, nil, func(p *verdict.ProviderRow) bool { return p.ID == 104 }); p != &rows[104] {
		t.Errorf("with one allowed it draws %v", p)
	}
}
