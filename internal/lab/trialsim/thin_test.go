package trialsim

import (
	"fmt"
	"testing"
	"time"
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

// This test is expected to fail, and is skipped when it does. See journal/sampled-trials.md.
//
// Known issue (harm): Several lying auditors together can keep a trial going whose reads make a provider on a very thin line fail challenges, and so the verdict.
// One liar, or one lost read, can make a daemon with room for under 8 reads a second fail 1 to 2% of an epoch's challenges and be suspended for a while, once in six epochs.
// To avoid it: Leave a daemon room for 15 reads a second, which is 0.4 Mbit/s, and a stock server for 4, which is 8 requests and 0.7 Mbit/s.
func TestKnownBugManyLiarsTrialsOverloadAVeryThinProvider(t *testing.T) {
	if failed, _ := hound(99, 20*time.Second, time.Minute, Provider{Room: 5}); len(failed) == 0 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: trials made challenges fail")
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
