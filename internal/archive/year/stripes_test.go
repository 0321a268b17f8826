package year

import (
	"flag"
	"math"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

var (
	stripes = flag.Int("stripes", 224_000, "stripes that BenchmarkAYearOfStripes simulates, with 10 providers for each 56")
	wide    = stripe.Code{K: 32, N: 80}
)

func runStripes(t testing.TB, s Scenario, code stripe.Code) StripesOutcome {
	out, err := RunStripes(t.Context(), s, code)
	if err != nil {
		t.Fatal(err)
	}
	return out
}

func TestNoNightAndNoDarkDayStartsARebuild(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		s := Scenario{Items: 200, Providers: 300, Seed: seed, Volunteers: Volunteers{Sleeping: 0.2, Region: 0.3, RegionHours: 24}}
		if out := runStripes(t, s, wide); out.Read > 0 || out.Counted > 0 {
			t.Errorf("seed %d: %+v", seed, out)
		}
		s.Policy.Patience = 12
		if out := runStripes(t, s, wide); out.Read == 0 {
			t.Errorf("seed %d: the dark day lasts under 12 hours: %+v", seed, out)
		}
	}
}

func TestTheDefaultCodeMeetsItsTargetsInASmallModel(t *testing.T) {
	t.Parallel()
	out := runStripes(t, Scenario{Items: 500, Providers: 1000, Volunteers: Messy}, wide)
	if out.Space > 2.4 || out.Space < 2.1 || out.Lost > 1e-12 || out.Read < 0.15 || out.Read > 0.3 || out.Fewest < 55 || out.MeanWhenDark > 0.005 {
		t.Errorf("%+v", out)
	}
}

// With a patience of a week, rebuilds are as late as the estimate supposes at worst.
func TestTheExpectedLossOfStripesIsNotBelowTheCount(t *testing.T) {
	t.Parallel()
	s := Scenario{Items: 3000, Providers: 600, Policy: health.Policy{Patience: lateHours}, Volunteers: Volunteers{Leaving: 0.3}}
	out := runStripes(t, s, stripe.Code{K: 2, N: 4})
	if expected := out.Lost * float64(s.Items); out.Counted < 100 || expected < 1.05*float64(out.Counted) || expected > 8*float64(out.Counted) {
		t.Errorf("%.0f losses were expected, and %d counted", expected, out.Counted)
	}
}

func TestTheChanceOfTooFewShards(t *testing.T) {
	for n, want := range []float64{1, 1, 0.51, 0.216, 0.0837} {
		if got := chancesOfTooFew(stripe.Code{K: 2, N: 4}, 0.3)[n]; math.Abs(got-want) > 1e-12 {
			t.Errorf("of %d: %g, want %g", n, got, want)
		}
	}
}

// BenchmarkAYearOfStripes gives the table in docs/concepts/stripes.md. Losses are scaled to 12 million items.
func BenchmarkAYearOfStripes(b *testing.B) {
	const tenGbit = 10e9 / 8 * 3600 / 1.92e15 // of the data, each hour
	for _, c := range []struct {
		name string
		code stripe.Code
		edit func(*Scenario)
	}{
		{"default", wide, func(*Scenario) {}},
		{"exodus", wide, func(s *Scenario) { s.Volunteers.Exodus = 0.15 }},
		{"exodus-and-borrowers", wide, func(s *Scenario) { s.Volunteers.Exodus, s.Volunteers.Borrowing = 0.15, 0.1 }},
		{"exodus-of-30", wide, func(s *Scenario) { s.Volunteers.Exodus = 0.3 }},
		{"no-habits", wide, func(s *Scenario) { s.NoHabits = true }},
		{"40-sleep", wide, func(s *Scenario) { s.Volunteers.Sleeping = 0.4 }},
		{"10-leave", wide, func(s *Scenario) { s.Volunteers.Leaving = 0.1 }},
		{"patience-24", wide, func(s *Scenario) { s.Policy.Patience = 24 }},
		{"8-of-24", stripe.Code{K: 8, N: 24}, func(*Scenario) {}},
		{"32-of-84", stripe.Code{K: 32, N: 84}, func(s *Scenario) { s.Volunteers.Exodus = 0.15 }},
	} {
		b.Run(c.name, func(b *testing.B) {
			s := Scenario{Items: *stripes, Providers: *stripes * 10 / 56, Volunteers: Messy, Seed: *seed, MostRebuilt: tenGbit}
			s.Volunteers.Region = 0 // the figures for a dark region come on top of all else
			c.edit(&s)
			out := runStripes(b, s, c.code)
			for unit, figure := range map[string]float64{
				"items-lost": 12e6 * out.Lost, "fewest-shards": float64(out.Fewest), "space": out.Space, "%read": 100 * out.Read, "%written": 100 * out.Written,
				"%busiest-day": 100 * out.BusiestDay, "unreadable-s": 3600 * out.UnreadableHours, "%dark-mean": 100 * out.MeanWhenDark, "%dark-worst": 100 * out.WorstWhenDark,
			} {
				b.ReportMetric(figure, unit)
			}
			b.Logf("lost %.2g", 12e6*out.Lost)
		})
	}
}
