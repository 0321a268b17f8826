package inspectsim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
)

// Year is what befell some honest providers in a year.
type Year struct {
	Providers, Convicted, Stops int
	// Awake counts the epochs that auditors passed, and Unlisted those of them that the inspections failed.
	Awake, Unlisted int
	// Sent is what the tests cost their uplinks, in bytes.
	Sent uint64
}

// Add enters another group's year.
func (y *Year) Add(other Year) {
	*y = Year{y.Providers + other.Providers, y.Convicted + other.Convicted, y.Stops + other.Stops, y.Awake + other.Awake, y.Unlisted + other.Unlisted, y.Sent + other.Sent}
}

// Listed returns the share of their waking time for which they were listed.
func (y Year) Listed() float64 { return 1 - float64(y.Unlisted)/float64(y.Awake) }

// MonthlyBytes returns what the tests cost one of them in a month.
func (y Year) MonthlyBytes() float64 { return float64(y.Sent) / float64(y.Providers) / 12 }

// LiveAYear simulates one honest provider.
func LiveAYear(kind Honest, seed uint64) Year {
	random := rand.New(rand.NewPCG(seed, 1))
	l := newLife(newHonest(kind, random), random)
	for range 365 * 24 {
		l.runEpoch()
	}
	year := Year{Providers: 1, Stops: l.stops, Awake: l.awake, Unlisted: l.unlisted, Sent: l.sent}
	if l.record.Conviction != nil {
		year.Convicted = 1
	}
	return year
}

// Caught is what befell many providers that cheat in one way.
type Caught struct {
	// Times has, in rising order, how long each had cheated when a verdict failed it.
	Times []time.Duration
	// Pay is that of one which cheats from its first epoch, leaves when a verdict fails it and returns
	// under a new key, as a share of honest pay for those epochs.
	Pay float64
}

// Within returns the share that was caught in a time.
func (c Caught) Within(limit time.Duration) float64 {
	n, _ := slices.BinarySearch(c.Times, limit+1)
	return float64(n) / float64(len(c.Times))
}

// longestHunt bounds the epochs for which a cheat is followed.
const longestHunt = 100

// Catch simulates so many providers that begin to cheat at a random moment, and as many newcomers.
func Catch(cheat Cheat, providers int, seed uint64) (caught Caught) {
	random := rand.New(rand.NewPCG(seed, 2))
	hunt := func(from time.Duration) *life {
		l := newLife(cheating{cheat, from}, random)
		for !l.runEpoch() && l.epoch < longestHunt {
		}
		return l
	}
	var paid, served float64
	for range providers {
		from := 3*time.Hour + time.Duration(random.Int64N(int64(time.Hour)))
		caught.Times = append(caught.Times, time.Duration(hunt(from).epoch)*time.Hour+verdictLag-from)

		l := hunt(0)
		l.rule.Decide(&l.record, rule.Circumstances{Now: time.Time{}.Add(l.now + 2*day), Retired: true})
		if served += float64(l.epoch); l.record.Conviction != nil {
			paid += float64(l.record.Conviction.LastPassed)
		} else {
			paid += float64(l.epoch - 1)
		}
	}
	slices.Sort(caught.Times)
	caught.Pay = paid / served
	return caught
}
