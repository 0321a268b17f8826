package bulletinsim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/suspend"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var storms = flag.Int("storms", 60, "seeds in TestOnlyTheAccusedAreEverListedAndBulletinsResumeAfterAnyStorm")

var dead, later = span(firstDead, 30), span(30, 35)

// expect checks the newest bulletin of every honest auditor that runs and has a seat.
func expect(tb testing.TB, w *World, providers []mesh.ProviderID, want bulletin.Reason) {
	tb.Helper()
	for _, a := range w.Honest {
		if a.Machine == nil || !slices.Contains(w.roster, a.ID) {
			continue
		}
		if a.Newest == nil {
			tb.Fatalf("at %v, auditor %d has no bulletin: %+v", w.Now(), a.ID, a.Machine.Status())
		}
		for _, p := range providers {
			if got := a.Newest.List.Reason(p); got != want {
				tb.Fatalf("at %v, auditor %d has provider %d as %v, want %v: %+v", w.Now(), a.ID, p, got, want, a.Machine.Status())
			}
		}
	}
}

// always fails the test if any bulletin from now on, a liar's included, gives one of the providers another reason.
func always(t *testing.T, w *World, providers []mesh.ProviderID, want bulletin.Reason) {
	w.Certified = func(_ *Auditor, b *bulletin.Bulletin) {
		for _, p := range providers {
			if got := b.List.Reason(p); got != want {
				t.Fatalf("at %v, a bulletin has provider %d as %v, want %v", w.Now(), p, got, want)
			}
		}
	}
}

func allFind(w *World, providers []mesh.ProviderID, reason bulletin.Reason) {
	for _, a := range w.Honest {
		w.Find(a, entries(providers, reason)...)
	}
}

// settled returns a mesh whose bulletins have listed the dead for a while.
func settled(t *testing.T, cfg Config) *World {
	cfg.Providers = 100
	w := New(cfg)
	t.Cleanup(func() {
		if w.Err != nil {
			t.Error(w.Err)
		}
	})
	allFind(w, dead, bulletin.Down)
	w.Run(20 * time.Second)
	expect(t, w, dead, bulletin.Down)
	return w
}

// expectProgress checks that a new finding is in a bulletin within five seconds.
func expectProgress(t *testing.T, w *World, reason bulletin.Reason) {
	t.Helper()
	allFind(w, later, reason)
	w.Run(5 * time.Second)
	expect(t, w, later, reason)
}

// emptying liars propose the list of before the first bulletin.
var emptying = Attack{Propose: true, Lag: time.Hour}

func TestOnlyTheAccusedAreEverListedAndBulletinsResumeAfterAnyStorm(t *testing.T) {
	for seed := range uint64(*storms) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n, attack := []int{1, 2, 4, 5, 7, 10, 13}[seed%7], attacks[seed%uint64(len(attacks))].Attack
			attack.Slander, attack.Flood = perfect, attack.Flood/50
			w := New(Config{Seed: seed, Auditors: n, Spare: 1, Providers: 100, Liars: mesh.Faulty(n), Attack: attack})
			always(t, w, perfect, bulletin.Unlisted)
			divide(w)
			for range 40 {
				disturb(w)
				w.Run(time.Duration(w.rand.Int64N(int64(4 * time.Second))))
			}
			w.Loss = 0
			for _, a := range w.Honest {
				if a.Skew = 0; a.Machine == nil {
					w.Start(a)
				}
				if a.side != 0 {
					w.Move(0, a)
				}
			}
			w.NextVerdict(w.Roster(), time.Second) // a quorum's clocks may have been ahead
			allFind(w, dead, bulletin.Down)
			allFind(w, later, bulletin.Unlisted)
			w.Run(time.Minute)
			expect(t, w, dead, bulletin.Down)
			expect(t, w, later, bulletin.Unlisted)
			if expectProgress(t, w, bulletin.Flaky); w.Err != nil {
				t.Error(w.Err)
			}
		})
	}
}

func disturb(w *World) {
	switch a := w.Honest[w.rand.IntN(len(w.Honest))]; w.rand.IntN(8) {
	case 0, 1:
		if a.Machine == nil {
			w.Start(a)
		} else {
			w.Stop(a)
		}
	case 2:
		w.Move(w.rand.IntN(2), a)
	case 3:
		a.Skew = []time.Duration{time.Second, time.Minute, time.Hour}[w.rand.IntN(3)] * time.Duration(w.rand.IntN(7)-3)
	case 4:
		w.Loss = []float64{0, 0.05, 0.5}[w.rand.IntN(3)]
	case 5:
		roster := w.Roster()[:w.Liars]
		for _, b := range w.Honest {
			if b != a {
				roster = append(roster, b.ID)
			}
		}
		w.NextVerdict(roster, 3*time.Second)
	default:
		allFind(w, []mesh.ProviderID{mesh.ProviderID(firstDead + w.rand.IntN(10))}, bulletin.Reason(w.rand.IntN(4)))
	}
}

func TestLiarsAndFiftyHonestAuditorsOnBadRoutesSuspendNobody(t *testing.T) {
	w := New(Config{Auditors: 300, Providers: 100, Liars: 99, Attack: Attack{Slander: perfect, Propose: true}})
	always(t, w, perfect, bulletin.Unlisted)
	divide(w)
	w.Run(12 * time.Second)
	expect(t, w, perfect, bulletin.Unlisted)

	w.Certified = nil
	w.Find(w.Honest[50], entries(perfect, bulletin.Down)...)
	w.Run(5 * time.Second)
	expect(t, w, perfect, bulletin.Down)
}

func TestEachReasonIsListedAndLiftedOnAnyRoster(t *testing.T) {
	for _, n := range []int{1, 2, 3, 4, 6, 10} {
		w := settled(t, Config{Auditors: n, Liars: mesh.Faulty(n), Attack: Attack{Silent: true}})
		for _, reason := range []bulletin.Reason{bulletin.Flaky, bulletin.Down, bulletin.Answering, bulletin.Unlisted, bulletin.Down, bulletin.Unlisted} {
			allFind(w, later, reason)
			w.Run(8 * time.Second)
			expect(t, w, later, reason)
		}
	}
}

func TestLiarsKeepNobodySuspendedHoweverManyAuditorsAreMissing(t *testing.T) {
	w := settled(t, Config{Auditors: 13, Liars: 3, Attack: Attack{Slander: dead, Propose: true}})
	allFind(w, dead, bulletin.Unlisted)
	for _, a := range w.Honest[6:] { // the liars are now needed for a quorum
		w.Stop(a)
	}
	w.Run(15 * time.Second)
	always(t, w, dead, bulletin.Unlisted)
	w.Run(2 * time.Minute)
}

func TestACalmMeshSignsOneOrTwoBulletinsAMinute(t *testing.T) {
	w := settled(t, Config{Auditors: 10})
	s := watch(w)
	for range 600 {
		w.Run(time.Second)
		if age := w.Wall().Sub(w.Honest[0].Newest.Head.Time()); age > bulletin.Heartbeat+time.Second {
			t.Fatalf("the newest bulletin is %v old", age)
		}
	}
	if s.bulletins > 20 {
		t.Errorf("%d bulletins in ten minutes", s.bulletins)
	}
}

// restart has an auditor find the dead again after a trial's time.
func restart(w *World, a *Auditor) {
	w.Start(a)
	w.At(w.Now()+10*time.Second+time.Duration(w.rand.Int64N(int64(trialTime))), func() { w.Find(a, entries(dead, bulletin.Down)...) })
}

func TestRestartsDoNotEmptyTheList(t *testing.T) {
	t.Run("three at a time, beside f liars", func(t *testing.T) {
		w := settled(t, Config{Auditors: 13, Liars: 4, Attack: emptying})
		always(t, w, dead, bulletin.Down)
		for group := range slices.Chunk(w.Honest, 3) {
			for _, a := range group {
				w.Stop(a)
			}
			w.Run(10 * time.Second)
			for _, a := range group {
				restart(w, a)
			}
			w.Run(suspend.Warmup)
		}
		expectProgress(t, w, bulletin.Down)
	})
	t.Run("all at once, and one disk has a bulletin", func(t *testing.T) {
		w := settled(t, Config{Auditors: 13, Liars: 4, Attack: emptying})
		always(t, w, dead, bulletin.Down)
		saved := w.Honest[0].Newest
		for _, a := range w.Honest {
			w.Stop(a)
		}
		for _, a := range w.Honest {
			restart(w, a)
		}
		if err := w.Restore(w.Honest[3], saved); err != nil {
			t.Fatal(err)
		}
		w.Run(suspend.Warmup)
		expectProgress(t, w, bulletin.Down)
	})
}

func TestASplitKeepsTheListAndLeavesNoBacklog(t *testing.T) {
	w := settled(t, Config{Auditors: 12})
	always(t, w, dead, bulletin.Down)
	w.Move(1, w.Honest[:6]...)
	allFind(w, later, bulletin.Down)
	w.Run(time.Hour)
	expect(t, w, later, bulletin.Unlisted)
	w.Move(0, w.Honest[:6]...)
	w.Run(2 * time.Second)
	expect(t, w, later, bulletin.Down)
}

func TestTheListOutlastsAChangeOfRoster(t *testing.T) {
	w := settled(t, Config{Auditors: 10, Spare: 3, Liars: 3, Attack: emptying})
	for _, a := range w.Honest[7:] {
		w.Stop(a)
		restart(w, a)
	}
	always(t, w, dead, bulletin.Down)
	w.NextVerdict([]mesh.AuditorID{0, 1, 2, 5, 6, 7, 8, 9, 10, 11, 12}, 2*time.Second)
	w.Run(time.Minute)
	expectProgress(t, w, bulletin.Down)
}

func TestWrongClocksNeitherStopBulletinsNorDateThemAhead(t *testing.T) {
	w := settled(t, Config{Auditors: 13, Liars: 4, Attack: Attack{Silent: true}})
	for i, skew := range []time.Duration{-time.Hour, -3 * time.Second, 3 * time.Second, 24 * time.Hour} {
		w.Honest[i].Skew = skew
	}
	misled := settled(t, Config{Auditors: 13, Liars: 4, Attack: Attack{Mislead: true, Propose: true}})
	for _, w := range []*World{w, misled} {
		w.Certified = func(_ *Auditor, b *bulletin.Bulletin) {
			if lead := b.Head.Time().Sub(w.Wall()); lead > time.Second {
				t.Fatalf("a bulletin is dated %v ahead", lead)
			}
		}
		w.Run(time.Minute)
		expectProgress(t, w, bulletin.Down)
	}
}

func TestAProviderThatRecoveredDuringASplitIsInNoLaterBulletin(t *testing.T) {
	for seed := range uint64(10) {
		w := settled(t, Config{Seed: seed, Auditors: 13, Liars: 4, Attack: Attack{Slander: dead, Propose: true}})
		for side, group := range slices.Collect(slices.Chunk(w.Honest, 3)) {
			w.Move(side, group...)
		}
		w.Run(time.Minute)
		allFind(w, dead, bulletin.Unlisted)
		w.Run(time.Minute)
		always(t, w, dead, bulletin.Unlisted)
		w.Move(0, w.Honest[3:]...)
		w.Run(5 * time.Second)
		expect(t, w, dead, bulletin.Unlisted)
	}
}
