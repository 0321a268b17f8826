package inspectsim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
)

// Year is what befell some honest providers of one kind in a year.
type Year struct {
	Providers, Convicted, Stops int
	// Awake counts the epochs that auditors passed, and Unlisted those of them that the inspections failed.
	// Cut sums up the percent of pay that the inspections took in each.
	Awake, Unlisted, Cut int
	// Sent is what the tests cost their uplinks, in bytes.
	Sent uint64
}

// Add enters another group's year.
func (y *Year) Add(other Year) {
	*y = Year{
		y.Providers + other.Providers, y.Convicted + other.Convicted, y.Stops + other.Stops,
		y.Awake + other.Awake, y.Unlisted + other.Unlisted, y.Cut + other.Cut, y.Sent + other.Sent,
	}
}

// Listed returns the share of their waking time for which they were listed.
func (y Year) Listed() float64 { return 1 - float64(y.Unlisted)/float64(y.Awake) }

// Pay returns the share of their pay that the inspections left them.
func (y Year) Pay() float64 { return 1 - float64(y.Cut)/float64(y.Awake)/100 }

// MonthlyBytes returns what the tests cost one of them in a month.
func (y Year) MonthlyBytes() float64 { return float64(y.Sent) / float64(y.Providers) / 12 }

// LiveAYear simulates a mesh with so many honest providers of each of HonestKinds, and returns the year of each kind.
func LiveAYear(layout Layout, each int, seed uint64) []Year {
	random := rand.New(rand.NewPCG(seed, 1))
	models := make([]model, each*len(HonestKinds))
	for i := range models {
		models[i] = newHonest(HonestKinds[i/each], random)
	}
	w := newWorld(layout, models, random)
	for range 365 * day / layout.Epoch {
		w.runEpoch()
	}
	years := make([]Year, len(HonestKinds))
	for i, l := range w.lives {
		year := Year{Providers: 1, Stops: l.stops, Awake: l.awake, Unlisted: l.unlisted, Cut: l.cut, Sent: l.sent}
		if l.Conviction != nil {
			year.Convicted = 1
		}
		years[i/each].Add(year)
	}
	return years
}

// A Crowd is a mesh in which some providers begin to cheat within one epoch.
type Crowd struct {
	Layout
	// There are Each of every kind of Cheats, beside so many Honest ones.
	Cheats       []Cheat
	Each, Honest int
	// Troubled gives the honest ones an ordinary volunteer's troubles, and a fifth of them sleep. That needs hourly epochs.
	Troubled bool
	// Longest is for how long the cheats are followed.
	Longest time.Duration
}

// Caught is what befell the providers that cheat in one way.
type Caught struct {
	// Times has, in rising order, how long each had cheated when a verdict took all its pay. It is Never for the others.
	Times []time.Duration
	// Pay is their share of honest pay in the last epoch that was simulated.
	Pay float64
}

// Never is the time of a cheat that was not caught.
const Never = time.Duration(1<<63 - 1)

// Within returns the share that was caught in a time.
func (c Caught) Within(limit time.Duration) float64 {
	n, _ := slices.BinarySearch(c.Times, limit+1)
	return float64(n) / float64(len(c.Times))
}

// hunt runs until all cheats are caught. They are the first of its lives, and begin at the times that from gives.
func (c Crowd) hunt(random *rand.Rand, from func() time.Duration) (w *world, cheats []*life) {
	var models []model
	for i := range c.Each * len(c.Cheats) {
		models = append(models, cheating{c.Cheats[i/c.Each], from()})
	}
	for i := range c.Honest {
		switch {
		case !c.Troubled:
			models = append(models, faultless)
		case i%5 == 0:
			models = append(models, newHonest(sleeper, random))
		default:
			models = append(models, newHonest(ordinary, random))
		}
	}
	w = newWorld(c.Layout, models, random)
	cheats = w.lives[:c.Each*len(c.Cheats)]
	for end := from() + c.Longest; w.now < end && slices.ContainsFunc(cheats, func(l *life) bool { return l.caught == 0 }); {
		w.runEpoch()
	}
	return w, cheats
}

// Catch simulates the crowd, and returns what befell each kind of cheat. They begin after three epochs.
func (c Crowd) Catch(seed uint64) []Caught {
	random := rand.New(rand.NewPCG(seed, 2))
	w, cheats := c.hunt(random, func() time.Duration { return 3*c.Epoch + time.Duration(random.Int64N(int64(c.Epoch))) })
	all := make([]Caught, len(c.Cheats))
	for i, l := range cheats {
		caught, took := &all[i/c.Each], Never
		if l.caught > 0 {
			took = time.Duration(l.caught)*c.Epoch + w.verdictLag() - l.model.(cheating).from
		}
		if caught.Times = append(caught.Times, took); !unlists(l.adopted) {
			caught.Pay += float64(100-l.adopted.CutPercent) / 100 / float64(c.Each)
		}
	}
	for _, caught := range all {
		slices.Sort(caught.Times)
	}
	return all
}

// PayUnderNewKeys returns for each kind of cheat the pay of one which cheats from its first epoch, leaves
// when a verdict fails it and returns under a new key, as a share of honest pay for those epochs.
func (c Crowd) PayUnderNewKeys(seed uint64) []float64 {
	w, cheats := c.hunt(rand.New(rand.NewPCG(seed, 3)), func() time.Duration { return 0 })
	paid, served := make([]float64, len(c.Cheats)), make([]float64, len(c.Cheats))
	for i, l := range cheats {
		left := cmp.Or(l.caught, w.epoch+1)
		w.rule.Decide(&l.Record, rule.Circumstances{Now: w.clock().Add(2 * day), Retired: true})
		if served[i/c.Each] += float64(left); l.Conviction != nil {
			paid[i/c.Each] += float64(l.Conviction.LastPassed)
		} else {
			paid[i/c.Each] += float64(left - 1)
		}
	}
	for i := range paid {
		paid[i] /= served[i]
	}
	return paid
}
