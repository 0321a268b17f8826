package bulletinsim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/suspend"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	auditors = flag.Int("auditors", 300, "size of the roster in the benchmarks")
	seed     = flag.Uint64("seed", 1, "seed of the benchmarks")
	deaths   = flag.Int("deaths", 100, "providers that die, one after another, in BenchmarkSuspend")
	apart    = flag.Duration("apart", 2*time.Second, "mean time between those deaths")
	together = flag.Int("together", 12_000, "providers that die in BenchmarkManyDie")
)

// trialTime is how long the honest auditors take to find a dead provider, each at a random moment.
const trialTime = 10 * time.Second

func span(from, to int) (providers []mesh.ProviderID) {
	for p := from; p < to; p++ {
		providers = append(providers, mesh.ProviderID(p))
	}
	return providers
}

func entries(providers []mesh.ProviderID, reason bulletin.Reason) (list []bulletin.Entry) {
	for _, p := range providers {
		list = append(list, bulletin.Entry{Provider: p, Reason: reason})
	}
	return list
}

// Honest auditors on bad routes accuse the perfect providers, and half of the honest ones accuse the divisive.
var perfect, divisive = span(0, 5), span(5, 25)

const firstDead = 25

var attacks = []struct {
	name string
	Attack
}{
	{"silent", Attack{Silent: true}},
	{"cover", Attack{}},
	{"omit", Attack{Propose: true, Lag: time.Second}},
	{"replay", Attack{Propose: true, Lag: 20 * time.Second}},
	{"hasty", Attack{Propose: true}},
	{"forge", Attack{Forge: true}},
	{"sway", Attack{Sway: divisive}},
	{"flood", Attack{Flood: 500}},
	{"all", Attack{Slander: perfect, Sway: divisive, Propose: true, Forge: true, Mislead: true}},
}

// divide gives the findings that the attack relies on.
func divide(w *World) {
	for i, a := range w.Honest {
		if i < (w.Auditors+1)/2-1-w.Liars {
			w.Find(a, entries(w.Attack.Slander, bulletin.Down)...)
		}
		if i%2 == 0 {
			w.Find(a, entries(w.Attack.Sway, bulletin.Down)...)
		}
	}
}

// stopwatch times each provider from the honest finding that reaches the threshold, until every
// honest auditor's newest bulletin suspends it for good. So must the newest that liars could show.
type stopwatch struct {
	found, listed map[mesh.ProviderID]time.Duration
	bulletins     int
}

func watch(w *World) *stopwatch {
	s := &stopwatch{found: map[mesh.ProviderID]time.Duration{}, listed: map[mesh.ProviderID]time.Duration{}}
	held := map[*Auditor]*bulletin.Bulletin{} // under nil, the newest of all
	note := func(a *Auditor, b *bulletin.Bulletin) {
		for p := range s.found {
			if b.List.Reason(p).Suspends() && (held[a] == nil || !held[a].List.Reason(p).Suspends()) {
				s.listed[p] = w.Now()
			}
		}
		held[a] = b
	}
	w.Certified = func(a *Auditor, b *bulletin.Bulletin) {
		if a != nil {
			note(a, b)
		}
		if held[nil] == nil || b.Head.Compare(held[nil].Head.Serial) > 0 {
			s.bulletins++
			note(nil, b)
		}
	}
	return s
}

// kill has each honest auditor find the providers within trialTime, and times a sample of them.
func (s *stopwatch) kill(w *World, providers []mesh.ProviderID) {
	const step = 20 * time.Millisecond
	due := make([][trialTime / step][]mesh.ProviderID, len(w.Honest))
	for i, p := range providers {
		steps := make([]int, len(w.Honest))
		for a := range steps {
			steps[a] = w.rand.IntN(len(due[a]))
			due[a][steps[a]] = append(due[a][steps[a]], p)
		}
		if slices.Sort(steps); i%(len(providers)/100+1) == 0 {
			s.found[p] = w.Now() + step*time.Duration(steps[(w.Auditors+1)/2-1])
		}
	}
	for i, a := range w.Honest {
		for at, found := range &due[i] {
			if len(found) > 0 {
				w.At(w.Now()+step*time.Duration(at), func() { w.Find(a, entries(found, bulletin.Down)...) })
			}
		}
	}
}

// times returns the waits, shortest first.
func (s *stopwatch) times(tb testing.TB, w *World) (times []time.Duration) {
	if w.Err != nil {
		tb.Fatal(w.Err)
	}
	for p, found := range s.found {
		expect(tb, w, []mesh.ProviderID{p}, bulletin.Down)
		times = append(times, s.listed[p]-found)
	}
	slices.Sort(times)
	return times
}

func attacked(n int, seed uint64, liars int, attack Attack) *World {
	w := New(Config{Seed: seed, Auditors: n, Providers: 40_000, Liars: liars, Attack: attack, OneWay: 100 * time.Millisecond})
	divide(w)
	w.Run(suspend.Warmup + 2*time.Second)
	return w
}

func oneAfterAnother(w *World, deaths int, apart time.Duration) *stopwatch {
	s := watch(w)
	for _, p := range span(firstDead, firstDead+deaths) {
		s.kill(w, []mesh.ProviderID{p})
		w.Run(time.Duration(w.rand.Int64N(2 * int64(apart))))
	}
	w.Run(2 * trialTime)
	return s
}

func TestNoAttackDelaysASuspensionByMoreThanSeconds(t *testing.T) {
	for _, attack := range attacks {
		t.Run(attack.name, func(t *testing.T) {
			t.Parallel()
			w := attacked(13, 1, 4, attack.Attack)
			times := oneAfterAnother(w, 30, 2*time.Second).times(t, w)
			if median, worst := times[len(times)/2], times[len(times)-1]; median > 2*time.Second || worst > 5*time.Second {
				t.Errorf("the median wait is %v, and the worst %v", median, worst)
			}
		})
	}
}

// measure reports the waits, and the mean cost to an honest auditor while play ran.
func measure(b *testing.B, w *World, play func() *stopwatch) {
	began := w.Now()
	for _, a := range w.Honest {
		a.Processor, a.Sent, a.Received = 0, 0, 0
	}
	s := play()
	if times := s.times(b, w); len(times) > 0 {
		b.ReportMetric(times[len(times)/2].Seconds(), "median-s")
		b.ReportMetric(times[(len(times)-1)*99/100].Seconds(), "p99-s")
		b.ReportMetric(times[len(times)-1].Seconds(), "worst-s")
	}
	var core, sent, received float64
	for _, a := range w.Honest {
		core, sent, received = core+a.Processor.Seconds(), sent+float64(a.Sent), received+float64(a.Received)
	}
	seconds := (w.Now() - began).Seconds()
	each := seconds * float64(len(w.Honest))
	b.ReportMetric(100*core/each, "core-%")
	b.ReportMetric(8*sent/each/1e6, "out-Mbit/s")
	b.ReportMetric(8*received/each/1e6, "in-Mbit/s")
	b.ReportMetric(float64(s.bulletins)/seconds, "bulletins/s")
}

// BenchmarkSuspend has providers die one after another, among auditors that are all 200 ms apart.
func BenchmarkSuspend(b *testing.B) {
	run := func(name string, liars int, attack Attack) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				w := attacked(*auditors, *seed, liars, attack)
				measure(b, w, func() *stopwatch { return oneAfterAnother(w, *deaths, *apart) })
			}
		})
	}
	run("healthy", 0, Attack{})
	for _, attack := range attacks {
		run(attack.name, mesh.Faulty(*auditors), attack.Attack)
	}
}

// BenchmarkCalm measures ten minutes in which nothing changes.
func BenchmarkCalm(b *testing.B) {
	for b.Loop() {
		w := attacked(*auditors, *seed, 0, Attack{})
		measure(b, w, func() *stopwatch {
			defer w.Run(10 * time.Minute)
			return watch(w)
		})
	}
}

// BenchmarkManyDie has many providers die together while liars cover for them. It needs 6 GB.
func BenchmarkManyDie(b *testing.B) {
	for b.Loop() {
		w := attacked(*auditors, *seed, mesh.Faulty(*auditors), Attack{Propose: true})
		measure(b, w, func() *stopwatch {
			s := watch(w)
			s.kill(w, span(firstDead, firstDead+*together))
			w.Run(2 * trialTime)
			return s
		})
	}
}
