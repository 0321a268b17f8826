package trialsim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	seed      = flag.Uint64("seed", 1, "of the benchmarks")
	providers = flag.Int("providers", fullScale, "in the benchmarks")
	auditors  = flag.Int("auditors", 300, "in the benchmarks")
	partial   = flag.Bool("partial", true, "in BenchmarkBadDay and BenchmarkRegion, liars report each death to a few auditors")
)

var everything = Attack{False: true, Pile: true, Partial: true}

// scene builds a Config.
type scene struct {
	Config
	rand *rand.Rand
}

func newScene(seed uint64, auditors int, attack Attack) *scene {
	return &scene{Config{Seed: seed, Auditors: auditors, Liars: (auditors - 1) / 3, Attack: attack}, rand.New(rand.NewPCG(seed, 1<<40))}
}

// add appends providers whose faults begin at random times within spread of p.From, and returns their IDs.
func (s *scene) add(count int, p Provider, spread time.Duration) (ids []int) {
	for range count {
		each := p
		each.From += time.Duration(s.rand.Int64N(int64(spread) + 1))
		ids, s.Providers = append(ids, len(s.Providers)), append(s.Providers, each)
	}
	return ids
}

// badDay fills the mesh up to a size, and returns the providers that drop 1% and the perfect ones.
// The verdict has failed the dead, those that serve only liars, and half of those that drop a tenth.
func (s *scene) badDay(size int) (w *World, sloppy, perfect []int) {
	s.add(size*8/100, Provider{Drop: 1, Failed: true}, 0)
	s.add(size/100, Provider{Drop: 0.1, Failed: true}, 0)
	s.add(size/100, Provider{Drop: 0.1}, 0)
	s.add(size*5/100, Provider{Lying: true}, 0)
	sloppy = s.add(size/5, Provider{Drop: 0.01}, 0)
	perfect = s.add(size/100, Provider{Unreached: uint8(suspendAt(s.Auditors) - 1 - s.Liars)}, 0)
	perfect = append(perfect, s.add(size-len(s.Providers), Provider{}, 0)...)
	return New(s.Config), sloppy, perfect
}

// times returns the median, the 99th percentile and the worst of how long providers
// stayed listed after their faults began, or else suspended after they ended.
func (w *World) times(ids []int, suspended bool) [3]time.Duration {
	var all []time.Duration
	for _, id := range ids {
		from := w.Providers[id].From
		if !suspended {
			from += w.Providers[id].For
		}
		all = append(all, w.Until(id, from, suspended))
	}
	slices.Sort(all)
	return [3]time.Duration{all[len(all)/2], all[len(all)*99/100], all[len(all)-1]}
}

func (w *World) everSuspended(ids []int) int {
	return len(slices.DeleteFunc(slices.Clone(ids), func(id int) bool { return len(w.Changes[id]) == 0 }))
}

func TestOnABadDayTheDeadAreSuspendedAndThePerfectNever(t *testing.T) {
	for _, n := range []int{1, 4, 16, 100} {
		s := newScene(uint64(n), n, Attack{False: true, Pile: true, Partial: n > 1})
		dead := s.add(10, Provider{Drop: 1, From: time.Minute, For: 3 * time.Minute}, time.Minute)
		dropping := s.add(5, Provider{Drop: 0.2}, time.Minute)
		w, _, perfect := s.badDay(500)
		w.Run(8 * time.Minute)
		gone, back, flaky := w.times(dead, true), w.times(dead, false), w.times(dropping, true)
		if gone[0] > 20*time.Second || gone[2] > time.Minute || back[2] > 90*time.Second || flaky[0] > 3*time.Minute {
			t.Errorf("%d auditors: the dead are suspended in %v and back in %v; those that drop a fifth are suspended in %v", n, gone, back, flaky)
		}
		if count := w.everSuspended(perfect); count > 0 || w.LongestQueue > answer/5 {
			t.Errorf("%d auditors: %d perfect providers were suspended, and a read queued for %v", n, count, w.LongestQueue)
		}
	}
}

func TestManyProvidersThatDropReadsTogetherAreAllSuspended(t *testing.T) {
	s := newScene(1, 32, Attack{})
	s.Liars = 0
	dropping := s.add(200, Provider{Drop: 0.2}, 0)
	s.add(300, Provider{}, 0)
	w := New(s.Config)
	if w.Run(10 * time.Minute); w.everSuspended(dropping) < len(dropping) {
		t.Errorf("%d of %d were suspended in 10 minutes", w.everSuspended(dropping), len(dropping))
	}
}

const fullScale = 40_000

func report(b *testing.B, name string, times [3]time.Duration) {
	for i, which := range []string{"median", "p99", "worst"} {
		b.ReportMetric(times[i].Seconds(), name+"-"+which+"-s")
	}
}

// BenchmarkDead measures how long single dead providers stay listed on a bad day. Run each with -benchtime 1x.
func BenchmarkDead(b *testing.B) {
	for _, c := range []struct {
		name   string
		attack Attack
		agree  bool
	}{{"cover", Attack{}, false}, {"false", Attack{False: true, Pile: true}, false}, {"everything", everything, false}, {"agreed", Attack{False: true, Pile: true}, true}} {
		b.Run(c.name, func(b *testing.B) {
			s := newScene(*seed, *auditors, c.attack)
			s.Agree = c.agree
			size, count, unit := *providers, *providers/40, time.Minute
			if c.agree { // full scale would take too long
				size, count, unit = fullScale/10, 200, 20*time.Second
			}
			dead := s.add(count, Provider{Drop: 1, From: unit, For: 2 * unit}, 2*unit)
			w, _, _ := s.badDay(size)
			w.Run(7 * unit)
			report(b, "listed", w.times(dead, true))
			report(b, "back", w.times(dead, false))
		})
	}
}

// BenchmarkKinds measures how long each kind of dead provider stays listed while liars only cover for it. It takes seconds.
func BenchmarkKinds(b *testing.B) {
	s := newScene(*seed, *auditors, Attack{})
	groups := map[string][]int{}
	groups["dead"] = s.add(1000, Provider{Drop: 1, From: time.Minute}, time.Minute)
	groups["stock"] = s.add(100, Provider{Drop: 1, From: time.Minute, Stock: true}, time.Minute)
	groups["off"] = s.add(1000, Provider{Drop: 1, From: time.Minute, Off: true}, time.Minute)
	groups["closed"] = s.add(500, Provider{Drop: 1, From: time.Minute, Closed: true}, time.Minute)
	groups["closedRelayed"] = s.add(300, Provider{Drop: 1, From: time.Minute, Closed: true, Relayed: true}, time.Minute)
	groups["stockOff"] = s.add(300, Provider{Drop: 1, From: time.Minute, Stock: true, Off: true}, time.Minute)
	for i := range 400 {
		p := Provider{Drop: 1, From: time.Minute + time.Duration(i/4)*7*tick, Sibling: uint8(i % 4)}
		groups["homeOf4"] = append(groups["homeOf4"], s.add(1, p, 0)...)
	}
	s.add(12_000, Provider{}, 0)
	w := New(s.Config)
	w.Run(4 * time.Minute)
	for name, ids := range groups {
		report(b, name, w.times(ids, true))
	}
}

// BenchmarkRegion has 30% of the providers die and return together, just as the liars spend their saved rations.
func BenchmarkRegion(b *testing.B) {
	s := newScene(*seed, *auditors, Attack{False: true, FalseFrom: time.Minute, Pile: true, Partial: *partial})
	dead := s.add(*providers*3/10, Provider{Drop: 1, From: time.Minute, For: 4 * time.Minute}, 0)
	w, _, _ := s.badDay(*providers)
	w.Run(9 * time.Minute)
	report(b, "listed", w.times(dead, true))
	report(b, "back", w.times(dead, false))
}

// BenchmarkFalseAlarms measures the busiest ten seconds after the liars begin to spend their saved rations.
func BenchmarkFalseAlarms(b *testing.B) {
	s := newScene(*seed, *auditors, Attack{False: true})
	s.add(fullScale/5, Provider{Drop: 0.01}, 0)
	s.add(fullScale*4/5, Provider{}, 0)
	w, peak := New(s.Config), 0.0
	for range 18 {
		peak = max(peak, w.Run(10*time.Second))
	}
	b.ReportMetric(100*peak, "peak-%-of-plan")
	b.ReportMetric(float64(w.Messages)/w.Now.Seconds(), "messages-heard/s")
}

// BenchmarkBadDay runs two hours. Its faults begin in the second, once the rations have been worn down.
func BenchmarkBadDay(b *testing.B) {
	const from, spread = time.Hour, 30 * time.Minute
	s := newScene(*seed, *auditors, everything)
	s.Attack.Partial = *partial
	groups, few := map[string][]int{}, *providers/400
	groups["dead"] = s.add(*providers/80, Provider{Drop: 1, From: from, For: 10 * time.Minute}, spread)
	groups["stock"] = s.add(few, Provider{Drop: 1, From: from, Stock: true}, spread)
	groups["off"] = s.add(few, Provider{Drop: 1, From: from, Off: true}, spread)
	groups["closed"] = s.add(few, Provider{Drop: 1, From: from, Closed: true}, spread)
	groups["stockOff"] = s.add(few, Provider{Drop: 1, From: from, Stock: true, Off: true}, spread)
	groups["drops20"] = s.add(few, Provider{Drop: 0.2, From: from, For: 20 * time.Minute}, spread)
	groups["drops10"] = s.add(few, Provider{Drop: 0.1, From: from, For: 20 * time.Minute}, spread)
	for i := range few {
		groups["homeOf4"] = append(groups["homeOf4"], s.add(1, Provider{Drop: 1, From: from + time.Duration(i/4)*time.Minute, Sibling: uint8(i % 4)}, 0)...)
	}
	flapping := s.add(few, Provider{Drop: 1, From: from, For: 3 * time.Minute, Every: 10 * time.Minute}, 5*time.Minute)
	w, sloppy, perfect := s.badDay(*providers)
	b.ReportMetric(100*w.Run(time.Hour), "hour1-%-of-plan")
	b.ReportMetric(100*w.Run(time.Hour), "hour2-%-of-plan")
	for name, ids := range groups {
		report(b, name, w.times(ids, true))
	}
	report(b, "back", w.times(groups["dead"], false))
	reportCauses(b, w)
	b.ReportMetric(float64(w.Messages)/w.Now.Seconds(), "messages-heard/s")

	var down, listed, suspended time.Duration
	for _, id := range flapping {
		for p, at := &w.Providers[id], w.Providers[id].From; at+p.For <= w.Now; at += p.Every {
			for t := at; t < at+p.For; t += time.Second {
				if down += time.Second; w.Until(id, t, true) > 0 {
					listed += time.Second
				}
			}
		}
	}
	for _, id := range sloppy {
		suspended += w.Suspended(id)
	}
	b.ReportMetric(100*listed.Seconds()/down.Seconds(), "flapping-%-listed")
	b.ReportMetric(100-100*suspended.Seconds()/w.Now.Seconds()/float64(len(sloppy)), "slandered-%-listed")
	b.ReportMetric(float64(w.everSuspended(perfect)), "perfect-suspended")
	b.ReportMetric(w.LongestQueue.Seconds(), "longest-queue-s")
}

// reportCauses splits the trial reads by the kind of provider.
func reportCauses(b *testing.B, w *World) {
	reads := map[string]int{}
	for id, p := range w.Providers {
		kind := "faulty"
		switch {
		case p.Failed:
			kind = "failed"
		case p.Lying:
			kind = "lying"
		case p.Unreached > 0:
			kind = "unreached"
		case p.Drop == 0:
			kind = "perfect"
		case !p.bad():
			kind = "sloppy"
		case p.Drop < 1:
			kind = "dropping"
		}
		reads[kind] += w.Loads[id].TrialReads
	}
	for kind, count := range reads {
		b.ReportMetric(100*float64(count)/w.planned(w.Now), "reads-"+kind+"-%-of-plan")
	}
}

// BenchmarkDropping measures how long providers that drop reads stay listed while liars only cover for them.
func BenchmarkDropping(b *testing.B) {
	s := newScene(*seed, *auditors, Attack{})
	groups := map[string][]int{}
	for _, percent := range []int{10, 20} {
		groups[fmt.Sprint("drops", percent)] = s.add(100, Provider{Drop: float64(percent) / 100}, 0)
	}
	s.add(20_000, Provider{}, 0)
	w := New(s.Config)
	w.Run(12 * time.Minute)
	for name, ids := range groups {
		report(b, name, w.times(ids, true))
	}
}

// Their trials used to exhaust the ration, which left some of them listed.
func TestAllOfManyProvidersThatDropATenthAreSuspended(t *testing.T) {
	s := newScene(3, 300, Attack{})
	dropping := s.add(100, Provider{Drop: 0.1}, 0)
	s.add(500, Provider{}, 0)
	w := New(s.Config)
	if w.Run(10 * time.Minute); w.everSuspended(dropping) < len(dropping) {
		t.Errorf("%d of %d were suspended in 10 minutes", w.everSuspended(dropping), len(dropping))
	}
}
