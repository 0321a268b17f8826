package year

import (
	"flag"
	"math"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/health"
)

var (
	items     = flag.Int("items", 200_000, "items that BenchmarkAYear simulates")
	providers = flag.Int("providers", 4000, "providers that BenchmarkAYear simulates")
	seed      = flag.Uint64("seed", 1, "the seed of BenchmarkAYear")
)

func run(t testing.TB, s Scenario) Outcome {
	out, err := Run(t.Context(), s)
	if err != nil {
		t.Fatal(err)
	}
	return out
}

func TestTheExpectedLossesAreThoseCountedWhereLossesAreCommon(t *testing.T) {
	t.Parallel()
	s := Scenario{Items: 8000, Providers: 600, Policy: health.Policy{Copies: 2, Patience: 48}, Volunteers: Volunteers{Leaving: 0.3, Outages: 2}, NoBulletins: true, NoUrgency: true}
	out := run(t, s)
	if expected := out.Lost * float64(s.Items); out.Counted < 200 || math.Abs(expected/float64(out.Counted)-1) > 0.2 {
		t.Errorf("%.0f losses were expected, and %d counted", expected, out.Counted)
	}
}

func TestSleepersAndADarkRegionStartNoStormOfRepairs(t *testing.T) {
	t.Parallel()
	out := run(t, Scenario{Items: 3000, Providers: 300, Policy: health.Policy{Copies: 4}, Volunteers: Volunteers{Sleeping: 0.2, Region: 0.1}})
	if out.Traffic > 0.01 || out.BusiestHour > 0.02 || out.Counted > 0 {
		t.Errorf("%+v", out)
	}
}

// BenchmarkAYear gives the table in docs/operating/service.md. Losses are scaled to 12 million items.
func BenchmarkAYear(b *testing.B) {
	with := func(copies int, patience, long uint32) Scenario {
		return Scenario{Items: *items, Providers: *providers, Volunteers: Messy, Seed: *seed, Policy: health.Policy{Copies: copies, Patience: patience, LongPatience: long}}
	}
	but := func(edit func(*Scenario)) Scenario {
		s := with(4, 0, 0)
		edit(&s)
		return s
	}
	for _, c := range []struct {
		name string
		Scenario
	}{
		{"3-copies-3h", with(3, 3, 3)},
		{"3-copies-12h", with(3, 12, 12)},
		{"4-copies-3h-3h", with(4, 3, 3)},
		{"4-copies-3h-24h", with(4, 3, 24)},
		{"4-copies-3h-72h", with(4, 3, 72)},
		{"4-copies-3h-168h", with(4, 3, 168)},
		{"4-copies-12h-72h", with(4, 12, 72)},
		{"4-copies-72h-72h", with(4, 72, 72)},
		{"5-copies-3h-72h", with(5, 3, 72)},
		{"no-bulletins", but(func(s *Scenario) { s.NoBulletins = true })},
		{"no-habits", but(func(s *Scenario) { s.NoHabits = true })},
		{"no-surplus", but(func(s *Scenario) { s.NoSurplus = true })},
		{"twice-the-churn", but(func(s *Scenario) { s.Volunteers.Leaving *= 2 })},
	} {
		b.Run(c.name, func(b *testing.B) {
			var out Outcome
			for b.Loop() {
				out = run(b, c.Scenario)
			}
			b.ReportMetric(out.Lost*12e6, "lost/year")
			b.ReportMetric(float64(out.CloseCalls), "close-calls")
			b.ReportMetric(float64(out.Counted), "counted")
			b.ReportMetric(100*out.Traffic, "%copied/month")
			b.ReportMetric(100*out.BusiestHour, "%busiest-hour")
			b.ReportMetric(out.Space, "copies")
			b.ReportMetric(out.UnreadableHours, "unreadable-hours")
		})
	}
}

// Quick repair makes losses so rare that only volunteers who stay for weeks give enough to count.
func TestTheExpectedLossesAreThoseCountedWithUrgentRepairs(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates two years")
	}
	t.Parallel()
	for name, s := range map[string]Scenario{
		"by verdicts":  {Volunteers: Volunteers{Leaving: 1.5, Outages: 2}, NoBulletins: true},
		"by bulletins": {Volunteers: Volunteers{Leaving: 2.5, Outages: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.Items, s.Providers, s.Policy = 1300, 300, health.Policy{Copies: 2, Patience: 48}
			out := run(t, s)
			if expected := out.Lost * float64(s.Items); out.Counted < 200 || math.Abs(expected/float64(out.Counted)-1) > 0.2 {
				t.Errorf("%.0f losses were expected, and %d counted", expected, out.Counted)
			}
		})
	}
}
