package trialsim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// stall is what follows when a machine with many providers is slowed for some time.
type stall struct {
	// overrun is for how much longer than that its challenges failed.
	overrun   time.Duration
	suspended int
	// peak is the most trial reads and knocks that it got in one second, and extra is all of them.
	peak, extra int
}

// stallMachine slows a machine while the liars slander its providers. They have all been read once by then.
func stallMachine(seed uint64, providers int, m Machine, attack Attack, after time.Duration) (s stall) {
	scene := newScene(seed, 300, attack)
	m.Slowed, scene.Attack.FalseFrom = slot, slot
	scene.Machines = []Machine{m}
	sound := scene.add(providers, Provider{Machine: 1}, 0)
	scene.add(500, Provider{}, 0)
	w := New(scene.Config)
	w.Run(slot)
	for load := &w.MachineLoads[0]; w.Now < m.Slowed+m.SlowedFor+after; load.Extra = 0 {
		w.Run(time.Second)
		s.peak, s.extra = max(s.peak, load.Extra), s.extra+load.Extra
	}
	s.overrun, s.suspended = max(0, w.MachineLoads[0].LastFailure-m.Slowed-m.SlowedFor), w.everSuspended(sound)
	return s
}

func TestTrialsDoNotKeepAStalledMachineDown(t *testing.T) {
	const providers = 700
	s := stallMachine(1, providers, Machine{Room: 2 * providers, SlowedFor: 25 * time.Second}, Attack{}, 40*time.Second)
	if s.overrun > 0 || s.suspended > 0 || s.peak > 15*providers {
		t.Errorf("%+v", s)
	}
}

func TestLiarsCannotUseASharedCapToKeepADeadProviderListed(t *testing.T) {
	if listed, overloaded := amongHounded(1, 5, 8, 2*time.Minute); listed[2] > 30*time.Second || overloaded > 0 {
		t.Errorf("the dead stayed listed for %v, and %d machines failed challenges", listed, overloaded)
	}
}

// amongHounded returns how long providers stay listed that die on shared machines, and for how many machines
// challenges failed. All the while the liars raise false alarms about every provider there, as often as they are heard.
func amongHounded(seed uint64, machines, each int, every time.Duration) (listed [3]time.Duration, overloaded int) {
	s := newScene(seed, 300, Attack{Hound: every, FalseFrom: slot})
	s.Machines = slices.Repeat([]Machine{{Room: max(80, 15*float64(each))}}, machines)
	var dead []int
	for machine := range uint16(machines) {
		dead = append(dead, s.add(1, Provider{Machine: 1 + machine, Drop: 1, From: slot}, 20*time.Second)...)
		s.add(each-1, Provider{Machine: 1 + machine}, 0)
	}
	s.add(500, Provider{}, 0)
	w := New(s.Config)
	w.Run(slot + 80*time.Second)
	for _, load := range w.MachineLoads {
		if load.LastFailure > 0 {
			overloaded++
		}
	}
	return w.times(dead, true), overloaded
}

// BenchmarkAmongHounded measures what liars gain from the cap that a dead provider shares with its neighbours.
func BenchmarkAmongHounded(b *testing.B) {
	for _, each := range []int{1, 2, 5, 10, 30} {
		for _, every := range []time.Duration{20 * time.Second, 2 * time.Minute} {
			listed, overloaded := amongHounded(*seed, 10, each, every)
			fmt.Printf("%d on a machine, every %v: listed for %v; %d overloaded\n", each, every, listed, overloaded)
		}
	}
}

// BenchmarkDeadMachine measures how long the providers of a machine that dies stay listed, while liars cover for them, and how soon they are back.
func BenchmarkDeadMachine(b *testing.B) {
	for _, each := range []int{2, 20, 100, 1000} {
		b.Run(fmt.Sprint(each, "-providers"), func(b *testing.B) {
			s := newScene(*seed, 300, Attack{})
			s.Machines = []Machine{{Room: max(80, 6*float64(each))}}
			dead := s.add(each, Provider{Machine: 1, Drop: 1, Off: true, From: slot, For: 4 * time.Minute}, 0)
			s.add(500, Provider{}, 0)
			w := New(s.Config)
			w.Run(slot + 7*time.Minute)
			report(b, "listed", w.times(dead, true))
			report(b, "back", w.times(dead, false))
		})
	}
}

// BenchmarkStall measures how machines recover. A provider's challenges come to 0.56 a second.
func BenchmarkStall(b *testing.B) {
	for _, c := range []struct {
		providers    int
		room, slowed float64
		length       time.Duration
	}{
		{1000, 6000, 0, 25 * time.Second}, {1000, 6000, 400, 25 * time.Second}, {1000, 6000, 0, 5 * time.Second}, {1000, 6000, 0, 2 * time.Minute},
		{1000, 1500, 0, 25 * time.Second}, {500, 750, 0, 25 * time.Second}, {100, 600, 0, 25 * time.Second}, {20, 120, 0, 25 * time.Second}, {2, 80, 0, 25 * time.Second},
	} {
		b.Run(fmt.Sprintf("%d-providers-room-%v-then-%v-for-%v", c.providers, c.room, c.slowed, c.length), func(b *testing.B) {
			s := stallMachine(*seed, c.providers, Machine{Room: c.room, SlowedRoom: c.slowed, SlowedFor: c.length}, Attack{False: true}, 3*time.Minute)
			b.ReportMetric(s.overrun.Seconds(), "overrun-s")
			b.ReportMetric(float64(s.suspended), "suspended")
			b.ReportMetric(float64(s.peak), "peak-extra/s")
			b.ReportMetric(float64(s.extra), "extra")
		})
	}
}

// BenchmarkShared is a bad day's deaths with every provider on a machine that it shares. 30% then die and return together.
func BenchmarkShared(b *testing.B) {
	for _, each := range []int{1000, 20, 2} {
		b.Run(fmt.Sprint(each, "-on-a-machine"), func(b *testing.B) {
			s := newScene(*seed, *auditors, Attack{False: true, FalseFrom: slot, Pile: true})
			groups := map[string][]int{
				"dead":   s.add(*providers/40, Provider{Drop: 1, From: slot + time.Minute}, time.Minute),
				"shy":    s.add(*providers/20, Provider{Drop: 1, From: slot}, 0),
				"closed": s.add(*providers/100, Provider{Drop: 1, From: slot + time.Minute, Closed: true}, time.Minute),
				"region": s.add(*providers*3/10, Provider{Drop: 1, From: slot + 3*time.Minute, For: 2 * time.Minute}, 0),
			}
			s.add(*providers/20, Provider{Lying: true}, 0)
			s.add(*providers/5, Provider{Drop: 0.01}, 0)
			perfect := s.add(*providers-len(s.Providers), Provider{}, 0)
			s.Machines = slices.Repeat([]Machine{{Room: max(80, 6*float64(each))}}, *providers/each)
			for place, id := range s.rand.Perm(*providers) {
				s.Providers[id].Machine = uint16(1 + place%len(s.Machines))
			}
			w := New(s.Config)
			w.Run(slot + 7*time.Minute)
			for name, ids := range groups {
				report(b, name, w.times(ids, true))
			}
			report(b, "back", w.times(groups["region"], false))
			b.ReportMetric(float64(w.everSuspended(perfect)), "perfect-suspended")
		})
	}
}
