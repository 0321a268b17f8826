package trialsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

const ofEachKind = 4

// hound runs 300 auditors, of which some raise false alarms about a few of each kind of provider.
// It returns how many challenges each kind failed, and how many providers were suspended.
func hound(liars int, every, length time.Duration, kinds ...Provider) (failed map[Provider]int, suspended int) {
	s := newScene(1, 300, Attack{Hound: every})
	s.Liars = liars
	var ids []int
	for _, p := range kinds {
		ids = append(ids, s.add(ofEachKind, p, 0)...)
	}
	s.add(500, Provider{}, 0)
	w := New(s.Config)
	w.Run(length)
	failed = map[Provider]int{}
	for _, id := range ids {
		if count := w.Loads[id].FailedChallenges; count > 0 {
			failed[w.Providers[id]] += count
		}
	}
	return failed, w.everSuspended(ids)
}

func TestOneLiarsAlarmsMakeAThinProviderFailNoChallenge(t *testing.T) {
	failed, suspended := hound(1, time.Minute, 8*time.Minute, Provider{Room: 8}, Provider{Room: 10, Refuses: true}, Provider{Room: 3, Stock: true})
	if len(failed) > 0 || suspended > 0 {
		t.Errorf("failed challenges: %+v; suspended providers: %d", failed, suspended)
	}
}

// A verdict fails a provider at about 6% of its 3,000 challenges.
func TestOneLiarOverloadsAVeryThinProviderOnlyOnce(t *testing.T) {
	kinds := []Provider{{Room: 6}, {Room: 5, Refuses: true}}
	first, _ := hound(1, time.Minute, 6*time.Minute, kinds...) // the liar is heard again after that
	all, _ := hound(1, time.Minute, 30*time.Minute, kinds...)
	for _, kind := range kinds {
		if all[kind] > first[kind] || first[kind]/ofEachKind > 3000*2/100 {
			t.Errorf("%d of %+v failed %d challenges in the first trial, and %d in all", ofEachKind, kind, first[kind], all[kind])
		}
	}
}

func TestAThirdOfTheAuditorsCannotOverloadAProviderWithTheStatedRoom(t *testing.T) {
	for _, every := range []time.Duration{20 * time.Second, 2 * time.Minute} {
		failed, suspended := hound(99, every, 3*time.Minute, Provider{Room: 15}, Provider{Room: 15, Refuses: true}, Provider{Room: 4, Stock: true})
		if len(failed) > 0 || suspended > 0 {
			t.Errorf("alarms every %v: failed challenges: %+v; suspended providers: %d", every, failed, suspended)
		}
	}
}

func TestManyLiarsCannotOverloadAVeryThinProviderThatStatesARate(t *testing.T) {
	if failed, suspended := hound(99, 20*time.Second, 3*time.Minute, Provider{Room: 5, Rate: 3}); len(failed) > 0 || suspended > 0 {
		t.Errorf("failed challenges: %+v; suspended providers: %d", failed, suspended)
	}
}

// Known issue (harm): Several lying auditors' trials can fail a provider on a line of under 0.4 Mbit/s that the archive lists from its record.
// One that joins by invitation begins at the lowest rate of trials, and is safe.
// To avoid it: Invite it, or run `archive edit-provider NAME --trial-rate 3` when you add it.
func TestKnownBugManyLiarsOverloadAVeryThinProviderUntilItsRateIsInForce(t *testing.T) {
	failed, _ := hound(99, 20*time.Second, time.Minute, Provider{Room: 5})
	knownbug.Expect(t, len(failed) > 0, "failed challenges: %+v", failed)
}

// Whether a provider is hounded, dies, returns or drops reads, trials keep to its rate, and still find what is wrong with it.
func TestTrialsKeepToAStatedRate(t *testing.T) {
	const rate, span = 3, 20 * time.Second
	s := newScene(1, 100, Attack{Hound: span})
	sound := s.add(ofEachKind, Provider{Rate: rate, Room: 5}, 0)
	dead := s.add(ofEachKind, Provider{Rate: rate, Drop: 1, For: 3 * time.Minute}, span)
	dropping := s.add(ofEachKind, Provider{Rate: rate, Drop: 0.5}, span)
	s.add(300, Provider{}, 0)
	w := New(s.Config)
	for w.Now < 15*time.Minute {
		w.Run(span)
		for _, id := range slices.Concat(sound, dead, dropping) {
			if reads := w.Loads[id].TrialReads; reads > rate*int(span.Seconds()) {
				t.Fatalf("%+v got %d trial reads in the %v before %v", w.Providers[id], reads, span, w.Now)
			}
			w.Loads[id].TrialReads = 0
		}
	}
	gone, back := w.times(dead, true), w.times(dead, false)
	if gone[2] > 90*time.Second || back[2] > 90*time.Second || w.everSuspended(dropping) < ofEachKind || w.everSuspended(sound) > 0 {
		t.Errorf("the dead were suspended in %v and back in %v; %d dropping and %d sound ones were suspended", gone, back, w.everSuspended(dropping), w.everSuspended(sound))
	}
}

// thinProviders are those of BenchmarkThin. Their challenges come to 0.8 a second.
var thinProviders = []Provider{{Room: 3}, {Room: 6}, {Room: 8}, {Room: 10}, {Room: 15}, {Room: 5, Refuses: true}, {Room: 15, Refuses: true}, {Room: 3, Stock: true}, {Room: 5, Stock: true, Refuses: true}}

// BenchmarkThin measures the challenges that sound providers with little room fail while liars hound them.
func BenchmarkThin(b *testing.B) {
	f := (*auditors - 1) / 3
	for _, c := range []struct {
		liars         int
		every, length time.Duration
	}{{1, time.Minute, time.Hour}, {f, 20 * time.Second, 20 * time.Minute}, {f, 3 * time.Minute, 20 * time.Minute}} {
		b.Run(fmt.Sprintf("%d-liars-every-%v-for-%v", c.liars, c.every, c.length), func(b *testing.B) {
			s, groups := newScene(*seed, *auditors, Attack{Hound: c.every}), map[Provider][]int{}
			s.Liars = c.liars
			for _, p := range thinProviders {
				groups[p] = s.add(10, p, 0)
			}
			s.add(1000, Provider{}, 0)
			w := New(s.Config)
			w.Run(c.length)
			for _, p := range thinProviders {
				total, worst := 0, 0
				for _, id := range groups[p] {
					total += w.Loads[id].FailedChallenges
					worst = max(worst, w.Loads[id].FailedChallenges)
				}
				b.Logf("room %2v, stock %5v, refuses %5v: %5.1f failed on average, %d at worst; %d suspended",
					p.Room, p.Stock, p.Refuses, float64(total)/float64(len(groups[p])), worst, w.everSuspended(groups[p]))
			}
		})
	}
}

// Each kind loses about 20 reads. A few auditors read before an alarm is taken back, and rarely crowd out a challenge.
func TestALostReadOverloadsNoThinProvider(t *testing.T) {
	s := newScene(1, 300, Attack{})
	s.Liars = 0
	groups := map[Provider][]int{}
	for _, p := range []Provider{{Room: 4}, {Room: 6}, {Room: 5, Refuses: true}} {
		p.Drop = 0.002
		groups[p] = s.add(40, p, 0)
	}
	s.add(1000, Provider{}, 0)
	w := New(s.Config)
	w.Run(5 * time.Minute)
	for p, ids := range groups {
		failed := 0
		for _, id := range ids {
			failed += w.Loads[id].FailedChallenges
		}
		if suspended := w.everSuspended(ids); failed > 2 || suspended > 0 {
			t.Errorf("%+v: overload failed %d challenges and suspended %d providers", p, failed, suspended)
		}
	}
}

// The trial for the outage overloads the provider for a moment. Its drops must not begin a long trial for dropping.
func TestATrialsOwnDropsBeginNoFurtherTrial(t *testing.T) {
	for seed := range uint64(5) {
		first, later := blip(seed, 32, time.Minute, []Provider{{Room: 5}, {Room: 8, Refuses: true}})
		if failed := first[0] + first[1] + later[0] + later[1]; failed > 2*2*ofEachKind {
			t.Errorf("seed %d: they failed %d challenges, which is over two each", seed, failed)
		}
	}
}

// BenchmarkBlip measures the challenges that thin daemons fail after an outage of 4 s, with no liars.
// Each cell is a daemon's mean in the first 5 minutes, and in the next 10.
func BenchmarkBlip(b *testing.B) {
	kinds := []Provider{{Room: 3}, {Room: 5}, {Room: 8}, {Room: 15}, {Room: 3, Refuses: true}, {Room: 5, Refuses: true}, {Room: 8, Refuses: true}, {Room: 15, Refuses: true}}
	for _, n := range []int{4, 7, 16, 32, 64, 100, 300} {
		first, later := blip(*seed, n, 10*time.Minute, kinds)
		line := ""
		for i := range kinds {
			line += fmt.Sprintf(" %4d+%-4d", first[i]/ofEachKind, later[i]/ofEachKind)
		}
		b.Logf("%3d auditors:%s", n, line)
	}
}

// blip has a few of each kind of provider go silent for 4 s. It returns how many challenges
// each kind fails for overload in the first 5 minutes, and in some more time.
func blip(seed uint64, auditors int, more time.Duration, kinds []Provider) (first, later []int) {
	s := newScene(seed, auditors, Attack{})
	s.Liars = 0
	for _, p := range kinds {
		p.Drop, p.From, p.For = 1, 10*time.Second, 4*time.Second
		s.add(ofEachKind, p, 10*time.Second)
	}
	s.add(max(50, 3*auditors), Provider{}, 0)
	w := New(s.Config)
	run := func(d time.Duration) []int {
		w.Run(d)
		failed := make([]int, len(kinds))
		for id := range len(kinds) * ofEachKind {
			failed[id/ofEachKind] += w.Loads[id].FailedChallenges
			w.Loads[id].FailedChallenges = 0
		}
		return failed
	}
	return run(5 * time.Minute), run(more)
}
