package trialsim

import (
	"fmt"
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
func stallMachine(seed uint64, providers int, m Machine, attack Attack) (s stall) {
	scene := newScene(seed, 300, attack)
	m.Slowed, scene.Attack.FalseFrom = slot, slot
	scene.Machines = []Machine{m}
	sound := scene.add(providers, Provider{Machine: 1}, 0)
	scene.add(1000, Provider{}, 0)
	w := New(scene.Config)
	w.Run(slot)
	for load := &w.MachineLoads[0]; w.Now < m.Slowed+m.SlowedFor+3*time.Minute; load.Extra = 0 {
		w.Run(time.Second)
		s.peak, s.extra = max(s.peak, load.Extra), s.extra+load.Extra
	}
	s.overrun, s.suspended = max(0, w.MachineLoads[0].LastFailure-m.Slowed-m.SlowedFor), w.everSuspended(sound)
	return s
}

// BenchmarkStall measures how machines recover. A provider's challenges come to 0.56 a second.
func BenchmarkStall(b *testing.B) {
	for _, c := range []struct {
		providers    int
		room, slowed float64
		length       time.Duration
	}{
		{1000, 6000, 0, 25 * time.Second}, {1000, 6000, 400, 25 * time.Second}, {1000, 6000, 0, 5 * time.Second}, {1000, 6000, 0, 2 * time.Minute},
		{1000, 1500, 0, 25 * time.Second}, {100, 600, 0, 25 * time.Second}, {20, 120, 0, 25 * time.Second}, {2, 80, 0, 25 * time.Second},
	} {
		b.Run(fmt.Sprintf("%d-providers-room-%v-then-%v-for-%v", c.providers, c.room, c.slowed, c.length), func(b *testing.B) {
			s := stallMachine(*seed, c.providers, Machine{Room: c.room, SlowedRoom: c.slowed, SlowedFor: c.length}, Attack{False: true})
			b.ReportMetric(s.overrun.Seconds(), "overrun-s")
			b.ReportMetric(float64(s.suspended), "suspended")
			b.ReportMetric(float64(s.peak), "peak-extra/s")
			b.ReportMetric(float64(s.extra), "extra")
		})
	}
}
