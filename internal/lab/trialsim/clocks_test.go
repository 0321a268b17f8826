package trialsim

import (
	"fmt"
	"testing"
	"time"
)

const boundary = 30 * time.Second

// BenchmarkBoundary measures how long providers stay listed that die shortly before or after an epoch begins.
// A hush of 7 s is the usual one, and the longest pause for slow scoring.
func BenchmarkBoundary(b *testing.B) {
	for _, hush := range []time.Duration{0, 2 * time.Second, 7 * time.Second} {
		b.Run(fmt.Sprint("hush-", hush), func(b *testing.B) {
			s := newScene(*seed, *auditors, Attack{})
			s.NextEpoch, s.Hush = boundary, hush
			before := s.add(400, Provider{Drop: 1, From: boundary - 8*time.Second}, 8*time.Second)
			after := s.add(400, Provider{Drop: 1, From: boundary}, 8*time.Second)
			s.add(3000, Provider{}, 0)
			w := New(s.Config)
			w.Run(boundary + time.Minute)
			report(b, "before", w.times(before, true))
			report(b, "after", w.times(after, true))
		})
	}
}

// withWrongClocks returns how long dead providers stay listed, and how many sound ones are suspended.
// The liars cover for the former and slander the latter.
func withWrongClocks(seed uint64, liars, skewed int, skew time.Duration, deaths int) (listed [3]time.Duration, wronged int) {
	s := newScene(seed, 300, Attack{})
	s.Liars, s.Skewed, s.Skew = liars, skewed, skew
	dead := s.add(deaths, Provider{Drop: 1, From: 5 * time.Second}, 30*time.Second)
	sound := s.add(2000, Provider{}, 0)
	w := New(s.Config)
	w.Run(100 * time.Second)
	return w.times(dead, true), w.everSuspended(sound)
}

func TestWrongClocksOnlyDelayASuspension(t *testing.T) {
	if listed, wronged := withWrongClocks(1, 99, 201, 30*time.Second, 50); listed[2] > 45*time.Second || wronged > 0 {
		t.Errorf("the dead stayed listed for %v, and %d sound providers were suspended", listed, wronged)
	}
}

// BenchmarkClocks measures how long dead providers stay listed while honest auditors' clocks are wrong.
func BenchmarkClocks(b *testing.B) {
	for _, c := range []struct{ liars, skewed int }{{0, 99}, {0, 300}, {99, 20}, {99, 201}} {
		b.Run(fmt.Sprintf("%d-liars-%d-wrong", c.liars, c.skewed), func(b *testing.B) {
			for _, skew := range []time.Duration{time.Second, 5 * time.Second, 30 * time.Second} {
				listed, wronged := withWrongClocks(*seed, c.liars, c.skewed, skew, 300)
				b.Logf("by up to %3v: %v; %d sound providers suspended", skew, listed, wronged)
			}
		})
	}
}
